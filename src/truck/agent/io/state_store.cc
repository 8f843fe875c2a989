#include "truck/agent/io/state_store.h"

#include <spdlog/spdlog.h>

#include "base/file.h"
#include "base/sha256.h"

namespace haul::agent {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
constexpr std::size_t kMaxStateSize = kMebibyte;

struct Envelope {
  std::uint32_t format_version = kFormatVersion;
  std::uint64_t sequence = 0;
  Buffer state;
  Sha256Digest checksum{};  // Of the envelope with zeros here.

  HAUL_FIELDS(format_version, sequence, state, checksum)
};

Sha256Digest compute_checksum(Envelope envelope) {
  envelope.checksum = {};
  return compute_sha256(encode(envelope));
}

// write_file_atomically() leaves its temporary file behind at a power loss.
void delete_temporary_files(const std::filesystem::path& directory) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    if (matches_pattern("state.[01].??????", entry->path())) std::filesystem::remove(*entry, error);
  }
}

}  // namespace

Expected<AgentState> StateStore::load_state() {
  delete_temporary_files(directory_);
  AgentState newest_state;
  for (const std::uint64_t index : {0, 1}) {
    const std::filesystem::path path = get_path(index);
    const Expected<std::string> content = read_file(path, kMaxStateSize);
    if (!content && content.error().cause == ErrorCause::kNotFound) continue;
    const auto envelope = decode<Envelope>(to_bytes(content.value_or("")));
    const bool is_intact = envelope && envelope->checksum == compute_checksum(*envelope);
    if (is_intact && envelope->format_version != kFormatVersion) {
      return make_error(ErrorCause::kInvalidArgument,
                        "{} has format_version={}; this release reads {}", path.string(),
                        envelope->format_version, kFormatVersion);
    }
    const auto state = is_intact ? decode<AgentState>(Bytes(envelope->state)) : std::nullopt;
    if (!state) {
      spdlog::warn("ignoring the damaged state file {:?}; link usage may be undercounted",
                   path.string());
    } else if (envelope->sequence > sequence_) {
      sequence_ = envelope->sequence;
      newest_state = *state;
    }
  }
  return newest_state;
}

Expected<> StateStore::save_state(const AgentState& state) {
  Envelope envelope{.sequence = ++sequence_, .state = encode(state)};
  envelope.checksum = compute_checksum(envelope);
  const Buffer content = encode(envelope);
  HAUL_TRY(write_file_atomically(get_path(0), to_string_view(content)));
  return write_file_atomically(get_path(1), to_string_view(content));
}

std::filesystem::path StateStore::get_path(std::uint64_t index) const {
  return directory_ / fmt::format("state.{}", index);
}

}  // namespace haul::agent
