#include "server/exporter/manifest/superseded_versions.h"

#include <absl/strings/numbers.h>

namespace haul::exporter {
namespace {

std::string hash_version_key(const upload::VersionKey& key) {
  return to_hex(compute_sha256(encode(key)));
}

std::int64_t find_last_completion_seconds(const storage::UploadState& state) {
  std::int64_t unix_seconds = 0;
  for (const storage::Completion& completion : state.completions) {
    unix_seconds = std::max(unix_seconds, completion.unix_seconds);
  }
  return unix_seconds;
}

}  // namespace

std::string make_superseded_key(const KeyLayout& layout, const catalog::Version& version) {
  return fmt::format("{}{}-{}", layout.get_superseded_prefix(), hash_version_key(version.key),
                     find_last_completion_seconds(version.state));
}

void SupersededVersions::add_marker(std::string_view key) {
  const std::string name(key.substr(key.rfind('/') + 1));
  const std::size_t separator_index = name.find('-');
  std::int64_t unix_seconds = 0;
  if (!absl::SimpleAtoi(name.substr(separator_index + 1), &unix_seconds)) return;
  std::int64_t& highest_seconds = completion_unix_seconds_[name.substr(0, separator_index)];
  highest_seconds = std::max(highest_seconds, unix_seconds);
}

bool SupersededVersions::contains(const catalog::Version& version) const {
  if (completion_unix_seconds_.empty()) return false;
  const auto marker = completion_unix_seconds_.find(hash_version_key(version.key));
  return marker != completion_unix_seconds_.end() &&
         find_last_completion_seconds(version.state) <= marker->second;
}

}  // namespace haul::exporter
