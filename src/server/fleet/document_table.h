// One server's copy of the replicated documents. See journal/replicated-documents.md.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/error.h"

namespace haul::fleet {

inline constexpr std::size_t kMaxDocumentKeySize = 256;
inline constexpr std::size_t kMaxDocumentContentSize = kMebibyte;
// Of all documents together, as Document::get_size() counts them. Suspensions may raise it to
// twice this, so that other documents never keep one out. Local documents do not count.
inline constexpr std::size_t kMaxDocumentTableSize = 2 * kGibibyte;
// The unit of comparison between servers, and of storage. Part of both formats.
inline constexpr std::size_t kBucketCount = 256;
using BucketIndex = std::uint8_t;

struct Document {
  static constexpr std::size_t kOverheadSize = 192;

  std::string key;  // "KIND/NAME".
  std::uint64_t version = 0;
  Buffer content;
  // Every server then deletes it; 0 for never. Equal in all versions, or an older one could return.
  std::int64_t expiry_unix_seconds = 0;

  // Approximates its memory in a table.
  [[nodiscard]] std::size_t get_size() const { return kOverheadSize + key.size() + content.size(); }

  [[nodiscard]] bool is_expired(std::int64_t unix_seconds) const {
    return expiry_unix_seconds != 0 && expiry_unix_seconds <= unix_seconds;
  }

  HAUL_FIELDS(key, version, content, expiry_unix_seconds)
  bool operator==(const Document&) const = default;
};
using DocumentPtr = std::shared_ptr<const Document>;

// Orders the documents with one key. The hash decides between concurrent writes of one version.
struct Revision {
  std::uint64_t version = 0;
  std::uint64_t hash = 0;

  HAUL_FIELDS(version, hash)
  auto operator<=>(const Revision&) const = default;
};

// Keeps the highest revision of each key, so tables converge in whatever order documents arrive.
class DocumentTable {
 public:
  struct Entry {
    DocumentPtr document;
    Revision revision;
  };
  struct Bucket {
    std::map<std::string_view, Entry> entries;  // Each key refers to its own document.
    std::uint64_t digest = 0;                   // The XOR of the replicated revisions' hashes.
  };

  DocumentTable() = default;
  explicit DocumentTable(std::size_t max_size) : max_size_(max_size) {}

  static BucketIndex compute_bucket_index(std::string_view key);

  // Returns whether the table changed. Fails with kLimitExceeded.
  Expected<bool> merge_document(const DocumentPtr& document);
  // Deletes the documents that have expired at `unix_seconds`, and ignores them in later merges.
  // Returns the buckets that changed.
  std::vector<BucketIndex> expire_documents(std::int64_t unix_seconds);
  [[nodiscard]] std::size_t get_size() const { return size_; }
  // Null if absent.
  [[nodiscard]] DocumentPtr find_document(std::string_view key) const;
  // Without the local documents; see is_local_document().
  [[nodiscard]] std::vector<Entry> list_entries(BucketIndex index,
                                                std::string_view key_prefix) const;
  // In no particular order.
  [[nodiscard]] std::vector<DocumentPtr> list_documents(std::string_view key_prefix) const;
  [[nodiscard]] const std::array<Bucket, kBucketCount>& get_buckets() const { return buckets_; }
  // Equal for equal tables.
  [[nodiscard]] std::uint64_t compute_digest() const;
  // Equal for tables with the same suspensions.
  [[nodiscard]] std::uint64_t get_access_digest() const { return access_digest_; }

 private:
  std::array<Bucket, kBucketCount> buckets_;
  std::size_t size_ = 0;
  std::uint64_t access_digest_ = 0;  // Its documents never expire.
  std::int64_t unix_seconds_ = 0;
  std::size_t max_size_ = kMaxDocumentTableSize;
};

// Immutable, so another thread may write it.
using BucketSnapshots = std::map<BucketIndex, std::vector<DocumentPtr>>;

}  // namespace haul::fleet
