#include "truck/control/spool_lister.h"

#include "base/backoff.h"
#include "base/tagged_codec.h"
#include "upload/compression/zstd_codec.h"

namespace haul::control {
namespace {

constexpr ExponentialBackoff kResendBackoff{.first_delay = 15s, .max_delay = 24h};
// On an unmetered link, a listing still costs the servers a write.
constexpr std::int64_t kMaxBytesPerSecond = 200;

// A quarter of the memory of a SpoolEntry.
struct Candidate {
  const std::string* path = nullptr;
  std::uint64_t size = 0;
  std::int64_t modification_time_ns = 0;
  FileStatus status{};
  bool has_writer = false;
  std::uint32_t recording_seconds = 0;
};

std::uint32_t compute_recording_seconds(const SpoolFileView& file) {
  if (file.recording_start_ns == 0) return 0;
  return std::clamp<std::int64_t>(
      Duration(file.modification_time_ns) / 1s - Duration(file.recording_start_ns) / 1s, 1,
      UINT32_MAX);
}

upload::SpoolEntry make_entry(const Candidate& file) {
  constexpr std::array kStateNames{"queued", "uploading", "on_request", "open", "failed", "open"};
  return {
      *file.path, file.size, Duration(file.modification_time_ns) / 1s,
      kStateNames.at(static_cast<std::size_t>(file.has_writer ? FileStatus::kOpen : file.status)),
      file.recording_seconds};
}

void keep_first_candidates(std::vector<Candidate>& files, std::size_t count) {
  if (files.size() <= count) return;
  std::ranges::nth_element(files, files.begin() + static_cast<std::ptrdiff_t>(count),
                           std::greater(), [](const Candidate& file) {
                             return std::pair(file.status == FileStatus::kOnRequest,
                                              file.modification_time_ns);
                           });
  files.resize(count);
}

Buffer encode_listing(const SpoolWalker& walker, std::uint64_t order_version) {
  std::vector<Candidate> files;
  std::uint64_t file_count = 0;
  walker([&](const SpoolFileView& file) {
    ++file_count;
    files.push_back({&file.path, file.size, file.modification_time_ns, file.status, file.has_writer,
                     compute_recording_seconds(file)});
    if (files.size() == kMaxListedFileCount * 3 / 2)
      keep_first_candidates(files, kMaxListedFileCount);
  });
  for (std::size_t count = kMaxListedFileCount;; count = files.size() / 2) {
    keep_first_candidates(files, count);
    std::ranges::sort(files, {},
                      [](const Candidate& file) -> const std::string& { return *file.path; });
    Buffer encoded = encode_tagged(upload::SpoolListing{.omitted_count = file_count - files.size(),
                                                        .order_version = order_version});
    // In the tagged encoding, concatenated messages join their repeated fields.
    for (auto file = files.begin();
         file != files.end() && encoded.size() <= upload::kMaxListingSize; ++file) {
      std::ranges::copy(encode_tagged(upload::SpoolListing{{make_entry(*file)}}),
                        std::back_inserter(encoded));
    }
    if (encoded.size() > upload::kMaxListingSize) continue;
    Buffer frame = upload::compress_document(encoded);
    if (frame.size() <= upload::kMaxTruckDocumentSize) return frame;
  }
}

}  // namespace

void SpoolLister::handle_order(std::uint64_t version) {
  // A lower one is from a server that lags, or from restored servers, which may repeat it at each
  // connection.
  is_due_ |= version > order_version_ ||
             (version < order_version_ && std::exchange(lower_order_version_, version) != version);
  order_version_ = std::max(order_version_, version);
}

void SpoolLister::handle_receipt(std::uint64_t version) {
  if (version == unconfirmed_version_) unconfirmed_version_ = unconfirmed_count_ = 0;
}

std::optional<upload::TruckDocument> SpoolLister::poll_listing(TimePoint now,
                                                               const SpoolWalker& walker,
                                                               std::uint64_t hash, bool is_metered,
                                                               std::uint64_t version,
                                                               bool has_udp_headers) {
  const bool is_confirmed = unconfirmed_version_ == 0;
  if (!is_due_ && (is_confirmed ? now < change_time_ || !limiter_.may_send(now, is_metered)
                                : now < resend_time_)) {
    return std::nullopt;
  }
  if (std::exchange(spool_hash_, hash) == hash && !is_due_ && is_confirmed) return std::nullopt;
  Buffer content = encode_listing(walker, order_version_);
  limiter_.record_update(now, is_metered, std::ssize(content), has_udp_headers);
  is_due_ = false;
  unconfirmed_version_ = version;
  change_time_ = now + 1s * (std::ssize(content) / kMaxBytesPerSecond);
  resend_time_ = change_time_ + kResendBackoff.get_delay(unconfirmed_count_++);
  return upload::TruckDocument{{upload::DocumentKind::kSpoolListing, version}, std::move(content)};
}

}  // namespace haul::control
