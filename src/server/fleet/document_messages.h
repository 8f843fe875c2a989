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
  HAUL_FIELDS(table_digest, sender)
};

// The reply has the `documents` of these buckets that are absent from `known` or supersede it.
// Without `buckets`, it has `access_digest`, and also `bucket_digests` if `key_prefix` is set.
// Release 0.2.0 omits both.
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

using DocumentRequest =
    std::variant<CompareRequest, FetchRequest, StoreRequest, UnknownAlternative>;

struct DocumentReply {
  std::vector<std::uint64_t> bucket_digests;
  std::vector<Document> documents;
  std::optional<BucketIndex> truncated_bucket;  // It and higher buckets have more documents.
  std::optional<std::uint64_t> access_digest;
  HAUL_FIELDS(bucket_digests, documents, truncated_bucket, access_digest)
};

}  // namespace haul::fleet
