#include "truck/control/spool_lister.h"

#include "base/backoff.h"
#include "base/tagged_codec.h"
#include "upload/compression/zstd_codec.h"

namespace haul::control {
namespace {

using upload::SpoolEntry;

constexpr ExponentialBackoff kResendBackoff{.first_delay = 15s, .max_delay = 24h};
// On an unmetered link, a listing still costs the servers a write.
constexpr std::int64_t kMaxBytesPerSecond = 200;

SpoolEntry make_entry(const SpoolFileView& file) {
  constexpr std::array kStateNames{"queued", "uploading", "on_request", "open", "failed", "open"};
  return {file.path, file.size, Duration(file.modification_time_ns) / 1s,
          kStateNames.at(static_cast<std::size_t>(file.status))};
}

void truncate_listing(upload::SpoolListing& listing, std::size_t entry_count) {
  std::vector<SpoolEntry>& entries = listing.entries;
  if (entries.size() <= entry_count) return;
  std::ranges::nth_element(entries, entries.begin() + static_cast<std::ptrdiff_t>(entry_count),
                           std::greater(), [](const SpoolEntry& entry) {
                             return std::pair(entry.state == "on_request",
                                              entry.modification_unix_seconds);
                           });
  listing.omitted_count += entries.size() - entry_count;
  entries.resize(entry_count);
}

Buffer encode_listing(const SpoolWalker& walker, std::uint64_t order_version) {
  upload::SpoolListing listing{.order_version = order_version};
  walker([&](const SpoolFileView& file) {
    listing.entries.push_back(make_entry(file));
    if (listing.entries.size() == kMaxListedFileCount * 3 / 2)
      truncate_listing(listing, kMaxListedFileCount);
  });
  for (std::size_t count = kMaxListedFileCount;; count = listing.entries.size() / 2) {
    truncate_listing(listing, count);
    std::ranges::sort(listing.entries, {}, &SpoolEntry::name);
    const Buffer encoded = encode_tagged(listing);
    if (encoded.size() > upload::kMaxListingSize) continue;
    Buffer frame = upload::compress_document(encoded);
    if (frame.size() <= upload::kMaxTruckDocumentSize) return frame;
  }
}

}  // namespace

void SpoolLister::handle_order(std::uint64_t version) {
  is_due_ |= version > order_version_;
  order_version_ = std::max(order_version_, version);
}

void SpoolLister::handle_receipt(std::uint64_t version) {
  if (version == unconfirmed_version_) unconfirmed_version_ = unconfirmed_count_ = 0;
}

std::optional<upload::TruckDocument> SpoolLister::poll_listing(TimePoint now,
                                                               const SpoolWalker& walker,
                                                               std::uint64_t hash, bool is_metered,
                                                               std::uint64_t version) {
  const bool is_confirmed = unconfirmed_version_ == 0;
  if (!is_due_ && (is_confirmed ? now < change_time_ || !limiter_.may_send(now, is_metered)
                                : now < resend_time_)) {
    return std::nullopt;
  }
  if (std::exchange(spool_hash_, hash) == hash && !is_due_ && is_confirmed) return std::nullopt;
  Buffer content = encode_listing(walker, order_version_);
  limiter_.record_update(now, is_metered, std::ssize(content));
  is_due_ = false;
  unconfirmed_version_ = version;
  change_time_ = now + 1s * (std::ssize(content) / kMaxBytesPerSecond);
  resend_time_ = change_time_ + kResendBackoff.get_delay(unconfirmed_count_++);
  return upload::TruckDocument{{upload::DocumentKind::kSpoolListing, version}, std::move(content)};
}

}  // namespace haul::control
