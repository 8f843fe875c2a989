#include "server/fleet/document_table.h"

#include "base/sha256.h"
#include "server/fleet/revocations.h"

namespace haul::fleet {
namespace {

void visit_entries(const DocumentTable::Bucket& bucket, std::string_view key_prefix,
                   const auto& visit) {
  for (auto entry = bucket.entries.lower_bound(key_prefix);
       entry != bucket.entries.end() && entry->first.starts_with(key_prefix); ++entry) {
    visit(entry->second);
  }
}

}  // namespace

BucketIndex DocumentTable::compute_bucket_index(std::string_view key) {
  return compute_sha256(to_bytes(key)).front();
}

Expected<bool> DocumentTable::merge_document(const DocumentPtr& document) {
  const std::string& key = document->key;
  if (key.size() > kMaxDocumentKeySize || document->content.size() > kMaxDocumentContentSize) {
    return make_error(ErrorCause::kLimitExceeded,
                      "a document has key_size={} and content_size={}; the limits are {} and {}",
                      key.size(), document->content.size(), kMaxDocumentKeySize,
                      kMaxDocumentContentSize);
  }
  if (document->is_expired(unix_seconds_)) return false;
  const Revision revision{document->version,
                          load_big_endian<std::uint64_t>(compute_sha256(encode(*document)).data())};
  Bucket& bucket = buckets_[compute_bucket_index(key)];
  const auto previous = bucket.entries.find(key);
  const bool has_previous = previous != bucket.entries.end();
  if (has_previous && previous->second.revision >= revision) return false;
  if (is_local_document(*document)) {
    if (has_previous) bucket.entries.erase(previous);
    bucket.entries.emplace(key, Entry{document, revision});
    return true;
  }
  const std::size_t new_size =
      size_ + document->get_size() - (has_previous ? previous->second.document->get_size() : 0);
  const bool is_access_document = affects_access(*document);
  const std::size_t max_size = is_access_document ? 2 * max_size_ : max_size_;
  if (new_size > std::max(max_size, size_)) {
    return make_error(ErrorCause::kLimitExceeded,
                      "document {:?} exceeds the limit of {} bytes for all documents", key,
                      max_size);
  }
  if (is_access_document) {
    access_digest_ ^= revision.hash ^ (has_previous ? previous->second.revision.hash : 0);
  }
  if (has_previous) {
    bucket.digest ^= previous->second.revision.hash;
    bucket.entries.erase(previous);
  }
  bucket.digest ^= revision.hash;
  bucket.entries.emplace(key, Entry{document, revision});
  size_ = new_size;
  return true;
}

std::vector<BucketIndex> DocumentTable::expire_documents(std::int64_t unix_seconds) {
  unix_seconds_ = unix_seconds;
  std::vector<BucketIndex> changed_buckets;
  for (std::size_t index = 0; index < kBucketCount; ++index) {
    Bucket& bucket = buckets_[index];
    const std::size_t erased_count = std::erase_if(bucket.entries, [&](const auto& item) {
      const Entry& entry = item.second;
      if (!entry.document->is_expired(unix_seconds)) return false;
      bucket.digest ^= entry.revision.hash;
      size_ -= entry.document->get_size();
      return true;
    });
    if (erased_count > 0) changed_buckets.push_back(index);
  }
  return changed_buckets;
}

DocumentPtr DocumentTable::find_document(std::string_view key) const {
  const auto& entries = buckets_[compute_bucket_index(key)].entries;
  const auto entry = entries.find(key);
  return entry == entries.end() ? nullptr : entry->second.document;
}

std::vector<DocumentTable::Entry> DocumentTable::list_entries(BucketIndex index,
                                                              std::string_view key_prefix) const {
  std::vector<Entry> matches;
  visit_entries(buckets_[index], key_prefix, [&](const Entry& entry) {
    if (!is_local_document(*entry.document)) matches.push_back(entry);
  });
  return matches;
}

std::vector<DocumentPtr> DocumentTable::list_documents(std::string_view key_prefix) const {
  std::vector<DocumentPtr> documents;
  for (const Bucket& bucket : buckets_) {
    visit_entries(bucket, key_prefix,
                  [&](const Entry& entry) { documents.push_back(entry.document); });
  }
  return documents;
}

std::uint64_t DocumentTable::compute_digest() const {
  std::uint64_t digest = 0;
  for (const Bucket& bucket : buckets_) digest ^= bucket.digest;
  return digest;
}

}  // namespace haul::fleet
