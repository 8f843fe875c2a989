// The versioned documents that servers and a truck exchange. See docs/fleet.md.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/tagged_codec.h"
#include "upload/protocol/report_stamp.h"

namespace haul::upload {

inline constexpr std::size_t kMaxDocumentPartSize = 4 * kKibibyte;
inline constexpr std::size_t kMaxTruckDocumentSize = kMebibyte;
inline constexpr std::size_t kMaxConfigurationSize = 32 * kKibibyte;
inline constexpr std::size_t kMaxOpenRequestCount = 64;  // Of one truck.
inline constexpr std::size_t kMaxRequestPatternSize = 1024;
inline constexpr char kLayerSeparator = '\0';  // No TOML text contains it.
// Of a SpoolListing before its compression.
inline constexpr std::size_t kMaxListingEntryCount = 100'000;
inline constexpr std::size_t kMaxListingSize = 16 * kMebibyte;

// The values are sent in messages. A receiver ignores a kind that it does not know.
enum class DocumentKind : std::uint8_t {
  kFleetConfiguration = 1,  // TOML.
  kTruckConfiguration = 2,  // TOML, which overrides the fleet's.
  kCertificate = 3,         // PEM, for the truck's existing key.
  kRequests = 4,            // RequestList. Its version is a hash, and 0 for an empty list.
  kListingOrder = 5,        // Empty. Asks for a new SpoolListing.
  kSpoolListing = 6,        // The only one from a truck: one zstd frame of a SpoolListing.
  // TOML texts in rising precedence, between the fleet's and the truck's. The server decides which
  // version replaces another.
  kGroupConfiguration = 7,
};

constexpr bool is_configuration_kind(DocumentKind kind) {
  return kind == DocumentKind::kFleetConfiguration || kind == DocumentKind::kGroupConfiguration ||
         kind == DocumentKind::kTruckConfiguration;
}

struct DocumentVersion {
  DocumentKind kind{};
  std::uint64_t version = 0;  // 0: none.
  HAUL_FIELDS(kind, version)
  bool operator==(const DocumentVersion&) const = default;
};

using HeldVersions = std::map<DocumentKind, std::uint64_t>;

// From a truck. On this connection, the server then sends every document that supersedes what the
// truck holds, now and after each change.
struct Subscribe {
  std::vector<DocumentVersion> held;
  bool accepts_stamps = false;  // The server may send HighestStamp.
  HAUL_FIELDS(held, accepts_stamps)
};

// The parts of a document follow each other on one connection. An empty document has one.
struct DocumentPart {
  DocumentVersion document;
  std::uint64_t size = 0;
  std::uint64_t offset = 0;
  Buffer bytes;
  ReservedField sequence;
  std::optional<ReportStamp> stamp;  // Only at offset 0.
  // Only in a configuration's last part: it takes effect together with the next configuration.
  bool has_successor = false;
  HAUL_FIELDS(document, size, offset, bytes, sequence, stamp, has_successor)
};

// The server has accepted a document from the truck, which otherwise sends it again later.
struct DocumentReceived {
  DocumentVersion document;
  HAUL_FIELDS(document)
};

struct TruckDocument {
  DocumentVersion id;
  Buffer content;
  std::optional<ReportStamp> stamp;  // Only of a listing.
  // Of a configuration whose rules an agent of release 0.2 would misread; otherwise null.
  std::shared_ptr<const TruckDocument> translation;
  bool operator==(const TruckDocument&) const = default;
};

using TruckDocumentPtr = std::shared_ptr<const TruckDocument>;

struct FileRequest {
  std::uint64_t id = 0;
  std::string pattern;  // As a rule's, relative to the spool.
  // Since 1970. They select the recordings that overlap them; the upper bound is exclusive.
  std::optional<std::int64_t> since_ns;
  std::optional<std::int64_t> until_ns;
  // See widen_for_old_agents().
  std::optional<std::int64_t> exact_until_ns;
  std::optional<std::string> exact_pattern;
  // Excludes a file that has been recorded over since a listing. Agents before 0.3.1 skip it.
  std::optional<std::int64_t> modified_before_ns;

  // Agents of release 0.2 compare `until_ns` with the end of a recording, and do not expand
  // `pattern`. This widens both, and keeps the operator's values in fields that they skip. Fails
  // with kInvalidArgument for an invalid pattern.
  Expected<> widen_for_old_agents();
  [[nodiscard]] const std::string& get_pattern() const {
    return exact_pattern ? *exact_pattern : pattern;
  }
  [[nodiscard]] std::optional<std::int64_t> get_until_ns() const {
    return exact_until_ns ? exact_until_ns : until_ns;
  }

  HAUL_FIELDS(id, pattern, since_ns, until_ns, exact_until_ns, exact_pattern, modified_before_ns)
  bool operator==(const FileRequest&) const = default;
};

// Reported for each request of the truck's RequestList.
struct RequestReport {
  std::uint64_t id = 0;
  std::uint64_t matched_file_count = 0;  // The saved ones included.
  std::uint64_t matched_bytes = 0;
  std::uint64_t saved_file_count = 0;
  bool is_done = false;  // No matching file waits any longer.

  HAUL_FIELDS(id, matched_file_count, matched_bytes, saved_file_count, is_done)
  bool operator==(const RequestReport&) const = default;
};

// Every open request. One that is absent is finished, cancelled or expired; it returns if the
// server had only not yet heard of it.
struct RequestList {
  std::vector<FileRequest> requests;
  // As last reported, for an agent without a record of them. The version does not cover it.
  std::vector<RequestReport> progress;
  HAUL_FIELDS(requests, progress)
};

struct SpoolEntry {
  std::string name;
  std::uint64_t size = 0;
  std::int64_t modification_unix_seconds = 0;
  std::string state;                    // "queued", "uploading", "on_request", "open" or "failed".
  std::uint32_t recording_seconds = 0;  // Before the modification time; 0 if unknown.

  [[nodiscard]] std::int64_t estimate_start_unix_seconds() const;

  HAUL_FIELDS(name, size, modification_unix_seconds, state, recording_seconds)
  bool operator==(const SpoolEntry&) const = default;
};

struct SpoolListing {
  std::vector<SpoolEntry> entries;
  std::uint64_t omitted_count = 0;  // Files beyond the limits.
  std::uint64_t order_version = 0;  // Of the last kListingOrder that the truck had received.
  HAUL_FIELDS(entries, omitted_count, order_version)
};

// True if a truck that holds `held_version` of the same kind needs `document`.
bool supersedes_version(const DocumentVersion& document, std::uint64_t held_version);

// For FileRequest::pattern. Refuses an empty, overlong or absolute pattern, and one with a NUL or a
// ".." component.
Expected<> validate_request_pattern(const std::string& pattern);

std::vector<DocumentPart> split_document(const TruckDocument& document);

// Joins the parts that arrive on one connection.
class DocumentAssembler {
 public:
  // Returns the document with its last part. A part at offset 0 discards an incomplete document.
  // Fails with kProtocolViolation on any other gap, and above kMaxTruckDocumentSize.
  Expected<std::optional<TruckDocument>> add_part(const DocumentPart& part);
  [[nodiscard]] std::size_t get_buffered_size() const { return document_.content.size(); }

 private:
  TruckDocument document_;
};

}  // namespace haul::upload
