#include "server/catalog/archive_register.h"

#include <algorithm>

namespace haul::catalog {
namespace {

ArchiveRegister merge_locations(const ArchiveRegister& left, const ArchiveRegister& right) {
  if (left.generation != right.generation) return left.generation > right.generation ? left : right;
  if (left.location == 0) return right;
  if (right.location == 0) return left;
  if (left.location != right.location) return {.generation = left.generation + 1};
  return {left.generation, left.location, left.is_confirmed || right.is_confirmed,
          std::max(left.round, right.round)};
}

}  // namespace

ArchiveRegister merge_registers(const ArchiveRegister& left, const ArchiveRegister& right) {
  ArchiveRegister merged = merge_locations(left, right);
  merged.has_owner_keys = left.has_owner_keys || right.has_owner_keys;
  return merged;
}

ArchiveRegister advance_register(const ArchiveAnnouncement& own,
                                 std::span<const ArchiveAnnouncement> voters,
                                 std::uint64_t map_version) {
  ArchiveRegister result = own.archive_register;
  if (result.location == 0) {
    const auto agreeing_count = std::ranges::count(voters, own.configured_location,
                                                   &ArchiveAnnouncement::configured_location);
    if (own.configured_location == 0 || 2 * agreeing_count <= std::ssize(voters)) return result;
    result.location = own.configured_location;
    // No member knows of an export elsewhere, so there is nothing to verify.
    result.is_confirmed = result.generation == 0;
    if (result.is_confirmed) result.round.state = RoundState::kPassed;
    return result;
  }
  const auto has_finished = [&](const ArchiveAnnouncement& voter) {
    return voter.archive_register.has_same_round(result) && voter.pass.map_version == map_version;
  };
  if (!result.is_round_running() || !std::ranges::all_of(voters, has_finished)) return result;
  const bool has_defects =
      std::ranges::any_of(voters, [](const auto& voter) { return voter.pass.has_defects; });
  result.round.state = has_defects ? RoundState::kFailed : RoundState::kPassed;
  result.is_confirmed |= !has_defects;
  return result;
}

}  // namespace haul::catalog
