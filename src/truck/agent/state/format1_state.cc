#include "truck/agent/state/format1_state.h"

#include <spdlog/spdlog.h>

#include <limits>

#include "base/path_pattern.h"

namespace haul::agent {
namespace {

constexpr std::size_t kMaxFormat1Size = kMebibyte;

struct Format1Envelope {
  std::uint32_t format_version = 0;
  std::uint64_t sequence = 0;
  Buffer state;
  Sha256Digest checksum{};  // Of the envelope with zeros here.

  HAUL_FIELDS(format_version, sequence, state, checksum)
};

struct Format1LinkUsage {
  std::string link;
  std::int64_t month = 0;
  std::uint64_t byte_count = 0;

  HAUL_FIELDS(link, month, byte_count)
};

struct Format1State {
  bool is_paused = false;
  std::int64_t time_lower_bound = 0;
  std::vector<Format1LinkUsage> link_usage;

  HAUL_FIELDS(is_paused, time_lower_bound, link_usage)
};

std::optional<Format1Envelope> read_envelope(File& file) {
  Buffer content(std::min(file.get_size().value_or(0), kMaxFormat1Size));
  if (!file.read(0, content)) return std::nullopt;
  auto envelope = decode<Format1Envelope>(Bytes(content));
  if (!envelope || envelope->format_version != 1) return std::nullopt;
  const Sha256Digest checksum = std::exchange(envelope->checksum, {});
  return checksum == compute_sha256(encode(*envelope)) ? envelope : std::nullopt;
}

}  // namespace

std::optional<TruckState> read_format1_state(FileSystem& file_system) {
  std::optional<TruckState> truck;
  std::uint64_t sequence = 0;
  for (const std::string name : {"state.0", "state.1"}) {
    const auto file = file_system.open_file(name);
    if (!file) continue;
    // The first complete scan lowers this to the change time of the newest file.
    if (!truck) truck = {.format1_change_time_ns = std::numeric_limits<std::int64_t>::max()};
    const auto envelope = read_envelope(**file);
    const auto state = envelope ? decode<Format1State>(Bytes(envelope->state)) : std::nullopt;
    if (!state) {
      spdlog::warn("ignoring the damaged state file {:?}; link usage may be undercounted", name);
    } else if (envelope->sequence > sequence) {
      sequence = envelope->sequence;
      truck->is_paused = state->is_paused;
      truck->time_lower_bound = state->time_lower_bound;
      truck->link_usage.clear();
      for (const auto& [link, month, byte_count] : state->link_usage) {
        truck->link_usage.push_back({link, month, byte_count});
      }
    }
  }
  return truck;
}

void remove_format1_state(FileSystem& file_system) {
  for (const std::string& name : file_system.list_files().value_or(std::vector<std::string>{})) {
    if (PathPattern("state.[01]{,.??????}").matches_file(name)) {
      std::ignore = file_system.remove_file(name);
    }
  }
}

}  // namespace haul::agent
