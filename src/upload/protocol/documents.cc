#include "upload/protocol/documents.h"

#include <algorithm>
#include <utility>

#include "base/path_pattern.h"
#include "upload/protocol/recording.h"

namespace haul::upload {

using namespace std::string_view_literals;

Expected<> FileRequest::widen_for_old_agents() {
  // The servers do not know the truck's spool_dir, so they could not detect an absolute path.
  if (pattern.starts_with('/') || pattern.size() > kMaxRequestPatternSize)
    return validate_request_pattern(pattern);
  const Expected<PathPattern> parsed_pattern = PathPattern::parse(pattern);
  HAUL_TRY(parsed_pattern);
  std::string glob = parsed_pattern->make_covering_glob();
  if (glob == "*" && pattern.find('{') != std::string::npos) {
    return make_error(ErrorCause::kInvalidArgument,
                      "the alternatives of the pattern {:?} share no start or end, so an agent of "
                      "release 0.2 would send its whole spool; request each separately",
                      pattern);
  }
  if (glob != pattern) exact_pattern = std::exchange(pattern, std::move(glob));
  constexpr std::int64_t kMarginNs = kAssumedRecordingDuration.count();
  exact_until_ns = until_ns;
  if (until_ns) until_ns = std::min(*until_ns, INT64_MAX - kMarginNs) + kMarginNs;
  return validate_request_pattern(pattern);
}

std::int64_t SpoolEntry::estimate_start_unix_seconds() const {
  const std::int64_t duration_seconds =
      recording_seconds != 0 ? recording_seconds : kAssumedRecordingDuration / 1s;
  return std::max(modification_unix_seconds, duration_seconds) - duration_seconds;
}

bool supersedes_version(const DocumentVersion& document, std::uint64_t held_version) {
  const bool is_hash = document.kind == DocumentKind::kRequests ||
                       document.kind == DocumentKind::kGroupConfiguration;
  return is_hash ? document.version != held_version : document.version > held_version;
}

Expected<> validate_request_pattern(const std::string& pattern) {
  if (pattern.empty() || pattern.size() > kMaxRequestPatternSize) {
    return make_error(ErrorCause::kInvalidArgument, "the pattern has {} bytes, expected 1 to {}",
                      pattern.size(), kMaxRequestPatternSize);
  }
  const std::string components = fmt::format("/{}/", pattern);
  for (const std::string_view refused_text : {"//"sv, "/./"sv, "/../"sv, "\0"sv}) {
    if (components.find(refused_text) == std::string::npos) continue;
    return make_error(
        ErrorCause::kInvalidArgument,
        "the pattern must name files relative to the spool directory, as 'camera/*' does, "
        "without NUL or an empty, '.' or '..' component");
  }
  return {};
}

std::vector<DocumentPart> split_document(const TruckDocument& document) {
  std::vector<DocumentPart> parts;
  const std::size_t size = document.content.size();
  for (std::size_t offset = 0; offset < size || parts.empty(); offset += kMaxDocumentPartSize) {
    const Bytes bytes =
        Bytes(document.content).subspan(offset, std::min(size - offset, kMaxDocumentPartSize));
    parts.push_back({document.id, size, offset, {bytes.begin(), bytes.end()}});
  }
  parts.front().stamp = document.stamp;
  return parts;
}

Expected<std::optional<TruckDocument>> DocumentAssembler::add_part(const DocumentPart& part) {
  if (part.offset == 0) document_ = {part.document, {}, part.stamp};
  Buffer& content = document_.content;
  if (part.document != document_.id || part.offset != content.size() ||
      part.size > kMaxTruckDocumentSize || part.offset + part.bytes.size() > part.size) {
    return make_error(ErrorCause::kProtocolViolation,
                      "DocumentPart offset={} length={} size={} does not continue {} bytes of a "
                      "document of at most {}",
                      part.offset, part.bytes.size(), part.size, content.size(),
                      kMaxTruckDocumentSize);
  }
  content.insert(content.end(), part.bytes.begin(), part.bytes.end());
  if (content.size() < part.size) return std::nullopt;
  return std::exchange(document_, {});
}

}  // namespace haul::upload
