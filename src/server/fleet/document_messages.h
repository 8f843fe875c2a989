// What servers exchange to replicate documents, in the tagged encoding.
#pragma once

#include <variant>

#include "base/tagged_codec.h"
#include "server/fleet/document_table.h"

namespace haul::fleet {

// The reply has `bucket_digests` if the recipient's table differs.
struct CompareRequest {
  std::uint64_t table_digest = 0;
  std::string sender;  // If set, a recipient whose table differs also fetches from this server.
  bool needs_voter_digest = false;  // The replies to the other requests always have it.
  HAUL_FIELDS(table_digest, sender, needs_voter_digest)
};

// The reply has the `documents` of these buckets that are absent from `known` or supersede it.
// Without `buckets`, it has `bucket_digests`.
struct FetchRequest {
  struct KnownDocument {
    std::string key;
    Revision revision;
    HAUL_FIELDS(key, revision)
  };
  std::vector<BucketIndex> buckets;
  std::vector<KnownDocument> known;
  // If set, only these keys count, and a recipient that is catching up does not answer.
  std::string key_prefix;
  HAUL_FIELDS(buckets, known, key_prefix)
};

// The reply follows the recipient's sync.
struct StoreRequest {
  std::vector<Document> documents;
  HAUL_FIELDS(documents)
};

// The reply has `access_digest` and `revocation_digest`.
struct RevocationRequest {
  std::string sender;  // If set, its revocations have changed.
  // If set, the reply has the `revocation_page` that starts here.
  std::optional<std::uint64_t> offset;
  std::vector<std::string> lists;  // Signed, from a server that is not in service.
  HAUL_FIELDS(sender, offset, lists)
};

using DocumentRequest =
    std::variant<CompareRequest, FetchRequest, StoreRequest, RevocationRequest, UnknownAlternative>;

struct DocumentReply {
  std::vector<std::uint64_t> bucket_digests;
  std::vector<Document> documents;
  std::optional<BucketIndex> truncated_bucket;  // It and higher buckets have more documents.
  std::uint64_t access_digest = 0;
  std::uint64_t revocation_digest = 0;
  Buffer revocation_page;
  std::uint64_t voter_digest = 0;    // A reply counts for a majority only under the same voters.
  bool is_current = false;           // With `voter_digest`.
  bool is_awaiting_archive = false;  // With `revocation_digest`.
  // Both with `voter_digest`, and of the running process.
  bool has_new_disk = false;
  bool was_current = false;
  bool may_lack_lists = false;  // With `revocation_digest`.
  HAUL_FIELDS(bucket_digests, documents, truncated_bucket, access_digest, revocation_digest,
              revocation_page, voter_digest, is_current, is_awaiting_archive, has_new_disk,
              was_current, may_lack_lists)
};

}  // namespace haul::fleet
