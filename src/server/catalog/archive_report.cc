#include "server/catalog/archive_report.h"

#include <algorithm>

namespace haul::catalog {
namespace {

Expected<LocationHash> find_common_location(const std::vector<MemberReport>& members) {
  HAUL_CHECK(!members.empty());
  const MemberReport& first = members.front();
  for (const auto& [name, report] : members) {
    if (!report) return make_error(ErrorCause::kUnavailable, "server {} does not answer", name);
    if (report->configured_location == 0) {
      return make_error(ErrorCause::kUnavailable, "server {}: {}", name, report->failure);
    }
    if (report->configured_location != first.report.value().configured_location) {
      return make_error(ErrorCause::kUnavailable,
                        "server {} exports to {}, and server {} to {}; restart all servers with "
                        "the same [export] table",
                        first.name, first.report.value().location_name, name,
                        report->location_name);
    }
  }
  return first.report.value().configured_location;
}

}  // namespace

ArchiveRegister merge_reported_registers(const std::vector<MemberReport>& members) {
  ArchiveRegister merged;
  for (const MemberReport& member : members) {
    if (member.report) merged = merge_registers(merged, member.report->archive_register);
  }
  return merged;
}

Expected<ArchiveRegister> plan_move(const std::vector<MemberReport>& members) {
  const Expected<LocationHash> location = find_common_location(members);
  HAUL_TRY(location);
  const ArchiveRegister current = merge_reported_registers(members);
  if (*location == current.location) return current;
  return ArchiveRegister{
      .generation = std::max(current.generation, kImportedLocationGeneration) + 1,
      .location = *location};
}

Expected<ArchiveRegister> plan_verification(const std::vector<MemberReport>& members,
                                            bool accepts_loss) {
  const Expected<LocationHash> location = find_common_location(members);
  HAUL_TRY(location);
  ArchiveRegister next = merge_reported_registers(members);
  if (*location != next.location) {
    return make_error(ErrorCause::kUnavailable,
                      "the servers' export target is not the cluster's archive; correct it, or run "
                      "`haul archive move` first");
  }
  next.round = {.number = next.round.number + 1, .accepts_loss = accepts_loss};
  next.is_confirmed |= accepts_loss;
  return next;
}

}  // namespace haul::catalog
