#include "server/fleet/truck_snapshot.h"

#include "base/tagged_codec.h"

namespace haul::fleet {
namespace {

constexpr std::uint8_t kFormatVersion = 2;

// The positional encoding of base/codec.h, so these structures never change.
namespace format_1 {

struct Link {
  std::string name;
  std::string state;
  std::uint64_t sent_bytes = 0;
  HAUL_FIELDS(name, state, sent_bytes)
};

struct Fallback {
  std::string cause;
  std::uint64_t count = 0;
  HAUL_FIELDS(cause, count)
};

struct Truck {
  std::string name;
  std::int64_t last_contact_time = 0;
  std::int64_t report_time_ms = 0;
  std::uint32_t connection_count = 0;
  std::uint64_t backlog_file_count = 0;
  std::uint64_t backlog_bytes = 0;
  std::uint64_t spool_used_bytes = 0;
  std::uint64_t spool_capacity_bytes = 0;
  std::vector<Link> links;
  std::vector<Fallback> fallbacks;
  HAUL_FIELDS(name, last_contact_time, report_time_ms, connection_count, backlog_file_count,
              backlog_bytes, spool_used_bytes, spool_capacity_bytes, links, fallbacks)
};

std::optional<TruckSnapshot> decode_snapshot(Bytes body) {
  const auto trucks = decode<std::vector<Truck>>(body);
  if (!trucks) return std::nullopt;
  TruckSnapshot snapshot;
  for (const Truck& truck : *trucks) {
    upload::TruckReport report{.backlog_file_count = truck.backlog_file_count,
                               .backlog_bytes = truck.backlog_bytes,
                               .spool_used_bytes = truck.spool_used_bytes,
                               .spool_capacity_bytes = truck.spool_capacity_bytes};
    for (const Link& link : truck.links) {
      report.links.push_back(
          {.name = link.name, .state = link.state, .sent_bytes = link.sent_bytes});
    }
    for (const auto& [cause, count] : truck.fallbacks) report.fallbacks.push_back({cause, count});
    snapshot.trucks.push_back({truck.name, truck.last_contact_time, truck.report_time_ms,
                               truck.connection_count, std::move(report)});
  }
  return snapshot;
}

}  // namespace format_1
}  // namespace

Buffer encode_truck_snapshot(const TruckSnapshot& snapshot) {
  Buffer content{kFormatVersion};
  append_tagged(content, snapshot);
  return content;
}

std::optional<TruckSnapshot> decode_truck_snapshot(Bytes content) {
  if (content.empty()) return std::nullopt;
  if (content.front() == 1) return format_1::decode_snapshot(content.subspan(1));
  if (content.front() != kFormatVersion) return std::nullopt;
  return decode_tagged<TruckSnapshot>(content.subspan(1));
}

}  // namespace haul::fleet
