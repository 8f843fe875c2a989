#include "admin/client/bulk_download.h"

#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <mutex>
#include <set>
#include <utility>

#include "admin/client/client_pool.h"
#include "admin/client/download.h"
#include "admin/client/latest_versions.h"
#include "admin/client/output_directory.h"
#include "admin/client/output_paths.h"
#include "admin/client/truck_pages.h"
#include "base/file.h"
#include "base/plural.h"
#include "base/tagged_codec.h"
#include "base/text.h"
#include "base/time.h"

namespace haul::admin {
namespace {

using catalog::CatalogEntry;
using Clock = std::chrono::steady_clock;

constexpr std::size_t kConnectionCount = 16;
// Each request waits for a sync of the server's access log, which concurrent ones share.
constexpr std::size_t kSmallFileConnectionCount = 64;
constexpr std::uint64_t kSmallFileSize = 4 * kMebibyte;
// Of the names whose latest versions one connection determines in sequence.
constexpr std::size_t kMinNameBatchSize = 16;
constexpr std::size_t kMaxNameBatchSize = 500;
constexpr std::size_t kMaxVersionCount = 5'000'000;
constexpr std::size_t kMaxNamedTruckCount = 20;
// So many temporary failures in a row mean that the server is down.
constexpr std::size_t kMaxConsecutiveFailureCount = 2 * kConnectionCount;
constexpr Duration kTerminalProgressInterval = 200ms;
constexpr Duration kLogProgressInterval = 10s;

struct Selection {
  std::vector<CatalogEntry> entries;
  std::set<std::string> empty_trucks;  // Without an entry.
};

// `total_count` is shared by the trucks.
Expected<std::vector<CatalogEntry>> list_truck_entries(Client& client, ListRequest request,
                                                       std::atomic<std::size_t>& total_count) {
  std::vector<CatalogEntry> entries;
  do {
    Expected<catalog::ListPage> page = client.list_uploads(request);
    HAUL_TRY(page);
    total_count += page->entries.size();
    if (total_count > kMaxVersionCount) {
      return make_error(ErrorCause::kLimitExceeded,
                        "more than {} versions match; narrow the selection", kMaxVersionCount);
    }
    std::ranges::move(page->entries, std::back_inserter(entries));
    request.query.after = page->next;
  } while (request.query.after);
  return entries;
}

Expected<Selection> select_entries(Client& client, const BulkDownload& download) {
  const std::set<std::string> unique_trucks(download.trucks.begin(), download.trucks.end());
  const std::vector<std::string> trucks(unique_trucks.begin(), unique_trucks.end());
  std::vector<Expected<std::vector<CatalogEntry>>> lists(trucks.size());
  std::atomic<std::size_t> total_count = 0;
  std::atomic<bool> has_failed = false;
  ClientPool(client, kConnectionCount)
      .run_jobs(trucks.size(), [&](Client& worker, std::size_t index) {
        if (has_failed) return;
        ListRequest request = download.selection;
        request.query.truck = trucks[index];
        lists[index] = list_truck_entries(worker, std::move(request), total_count);
        if (!lists[index]) has_failed = true;
      });
  Selection selection;
  std::size_t skipped_count = 0;
  for (std::size_t index = 0; index < trucks.size(); ++index) {
    HAUL_TRY(lists[index]);
    std::vector<CatalogEntry> entries = std::move(*lists[index]);
    skipped_count += std::erase_if(entries, [&](const CatalogEntry& entry) {
      return entry.is_replicated && !entry.is_complete() && !download.allow_partial;
    });
    if (entries.empty()) selection.empty_trucks.insert(trucks[index]);
    std::ranges::move(entries, std::back_inserter(selection.entries));
  }
  if (skipped_count > 0) {
    fmt::print(stderr, "skipping {}; --partial writes the committed bytes\n",
               format_noun_count(skipped_count, "incomplete version"));
  }
  return selection;
}

std::string format_truck_names(const std::set<std::string>& trucks) {
  const std::size_t count = std::min(trucks.size(), kMaxNamedTruckCount);
  const std::string text = fmt::format(
      "{:?}", fmt::join(trucks.begin(),
                        std::next(trucks.begin(), static_cast<std::ptrdiff_t>(count)), ", "));
  return count == trucks.size() ? text : fmt::format("{} and {} more", text, trucks.size() - count);
}

// A truck is unknown if it has neither a report nor a version. Reports end after 90 days.
Expected<> check_truck_names(Client& client, std::set<std::string> trucks) {
  const auto reported_trucks = fetch_blocking_causes(client, trucks);
  for (auto truck = trucks.begin(); truck != trucks.end();) {
    bool is_known = reported_trucks && reported_trucks->contains(*truck);
    if (!is_known) {
      const auto page = client.list_versions({.truck = *truck, .limit = 1});
      HAUL_TRY(page);
      is_known = !page->entries.empty() || page->next;
    }
    truck = is_known ? trucks.erase(truck) : std::next(truck);
  }
  if (trucks.empty()) return {};
  HAUL_TRY(reported_trucks);
  return make_error(
      ErrorCause::kNotFound,
      "no server knows the truck {}; check --truck, and select file names with --prefix",
      format_truck_names(trucks));
}

// A time range may omit the latest version of a name.
Expected<std::set<std::size_t>> select_latest_versions(ClientPool& clients,
                                                       const ListRequest& request,
                                                       const std::vector<CatalogEntry>& entries) {
  std::set<std::size_t> indexes = find_latest_versions(entries);
  if (!request.since && !request.until) return indexes;
  const std::size_t batch_size =
      std::clamp(indexes.size() / kSmallFileConnectionCount, kMinNameBatchSize, kMaxNameBatchSize);
  std::vector<std::vector<const CatalogEntry*>> batches;
  for (const std::size_t index : indexes) {
    if (batches.empty() || batches.back().size() == batch_size ||
        batches.back().back()->key.truck != entries[index].key.truck)
      batches.emplace_back();
    batches.back().push_back(&entries[index]);
  }
  std::vector<Expected<std::vector<bool>>> results(batches.size());
  std::atomic<bool> has_failed = false;
  clients.run_jobs(batches.size(), [&](Client& worker, std::size_t index) {
    if (has_failed) return;
    results[index] = check_latest_versions({std::bind_front(&Client::list_versions, &worker),
                                            std::bind_front(&Client::find_version, &worker)},
                                           batches[index]);
    if (!results[index]) has_failed = true;
  });
  for (std::size_t batch_index = 0; batch_index < batches.size(); ++batch_index) {
    const Expected<std::vector<bool>>& is_latest = results[batch_index];
    HAUL_TRY(is_latest);
    for (std::size_t index = 0; index < is_latest->size(); ++index) {
      if (!(*is_latest)[index]) indexes.erase(batches[batch_index][index] - entries.data());
    }
  }
  return indexes;
}

class Downloader {
 public:
  Downloader(OutputDirectory& directory, const std::vector<CatalogEntry>& entries)
      : directory_(directory), total_count_(entries.size()) {
    for (const CatalogEntry& entry : entries) total_bytes_ += entry.committed_offset;
  }

  // Thread-safe.
  void download_entry(Client& client, const CatalogEntry& entry, std::string path) {
    if (consecutive_failure_count_ >= kMaxConsecutiveFailureCount) return;
    const Expected<Sha256Digest> digest = write_file(client, entry, path);
    const std::lock_guard lock(mutex_);
    if (digest) {
      consecutive_failure_count_ = 0;
      digests_[path] = *digest;
      return;
    }
    fmt::print(stderr, "{}cannot download {:?}: {}\n", get_line_start(), path,
               escape_unprintable(digest.error().message));
    const bool is_temporary = digest.error().is_temporary();
    consecutive_failure_count_ += is_temporary ? 1 : 0;
    has_permanent_failure_ |= !is_temporary;
  }

  Expected<> finish(const OutputWriter& write) const {
    fmt::print(stderr, "{}", get_line_start());
    HAUL_TRY(directory_.finish(digests_));
    HAUL_TRY(write(describe_progress() + '\n'));
    if (digests_.size() == total_count_) return {};
    return make_error(has_permanent_failure_ ? ErrorCause::kFailed : ErrorCause::kUnavailable,
                      "{} of {} files are missing; the same command resumes",
                      total_count_ - digests_.size(), total_count_);
  }

 private:
  // Sets `path` to the one that the file has.
  Expected<Sha256Digest> write_file(Client& client, const CatalogEntry& entry, std::string& path) {
    if (!entry.is_replicated)
      return make_error(ErrorCause::kUnavailable, "only one server has its bytes now");
    const std::string portable_path = make_portable_path(path, entry);
    for (const std::string& earlier_path : {path, portable_path}) {
      if (!entry.is_complete() ||
          !directory_.has_file(earlier_path, entry.size, entry.sha256.value()))
        continue;
      path = earlier_path;
      add_progress(entry.size);
      return *entry.sha256;
    }
    const std::string name = to_hex(compute_sha256(encode_tagged(entry.key)));
    // No hash would reveal a wrong prefix of an incomplete version.
    if (!entry.is_complete()) directory_.remove_partial_file(name);
    Expected<OutputDirectory::File> file = directory_.open_partial_file(name);
    HAUL_TRY(file);
    const std::uint64_t resumed_size = file->hash.byte_count;
    const Expected<> result = download_remainder(
        client, entry, file->hash,
        [&](Bytes bytes) -> Expected<> {
          if (!write_all(file->descriptor, bytes)) {
            return make_system_error(errno == ENOSPC ? ErrorCause::kNoSpace : ErrorCause::kFailed,
                                     "the write failed");
          }
          add_progress(bytes.size());
          return {};
        },
        total_count_ < kConnectionCount ? kConcurrentRangeCount : 1);
    if (!result && (!result.error().is_temporary() || file->hash.byte_count == 0)) {
      directory_.remove_partial_file(name);
      // A power loss may have damaged the bytes of the earlier run.
      if (resumed_size > 0 && result.error().cause == ErrorCause::kDamaged)
        return write_file(client, entry, path);
    }
    HAUL_TRY(result);
    add_progress(resumed_size);
    if (entry.modification_time_ns > 0) {
      const timespec time = absl::ToTimespec(absl::FromUnixNanos(entry.modification_time_ns));
      ::futimens(file->descriptor.get(), std::array{time, time}.data());
    }
    const Sha256Digest digest = file->hash.compute_digest();
    Expected<> publication =
        directory_.publish_file(name, path, digest, !entry.is_complete(), /*has_upload_id=*/false);
    if (!publication && publication.error().cause == ErrorCause::kInvalidArgument) {
      path = portable_path;
      publication =
          directory_.publish_file(name, path, digest, !entry.is_complete(), /*has_upload_id=*/true);
    }
    return publication.map([&] { return digest; });
  }

  void add_progress(std::uint64_t byte_count) {
    const std::lock_guard lock(mutex_);
    written_bytes_ = std::min(written_bytes_ + byte_count, total_bytes_);
    if (Clock::now() - progress_time_ <
        (is_terminal_ ? kTerminalProgressInterval : kLogProgressInterval))
      return;
    progress_time_ = Clock::now();
    fmt::print(stderr, "{}{}{}", get_line_start(), describe_progress(), is_terminal_ ? "" : "\n");
  }

  [[nodiscard]] std::string describe_progress() const {
    return fmt::format("{} of {} files, {} of {}", digests_.size(), total_count_,
                       format_byte_count(static_cast<double>(written_bytes_)),
                       format_byte_count(static_cast<double>(total_bytes_)));
  }

  // Erases the progress line.
  [[nodiscard]] std::string_view get_line_start() const { return is_terminal_ ? "\r\x1b[K" : ""; }

  OutputDirectory& directory_;
  const bool is_terminal_ = ::isatty(STDERR_FILENO) == 1;
  const std::size_t total_count_;
  std::uint64_t total_bytes_ = 0;
  std::atomic<std::size_t> consecutive_failure_count_ = 0;
  std::mutex mutex_;
  std::map<std::string, Sha256Digest> digests_;  // By path.
  std::uint64_t written_bytes_ = 0;
  bool has_permanent_failure_ = false;
  Clock::time_point progress_time_ = Clock::now();
};

}  // namespace

Expected<> download_versions(Client& client, const BulkDownload& download,
                             const OutputWriter& write) {
  const Expected<Selection> selection = select_entries(client, download);
  HAUL_TRY(selection);
  const auto& entries = selection->entries;
  Expected<> name_check;
  if (!download.is_group) name_check = check_truck_names(client, selection->empty_trucks);
  if (entries.empty()) {
    HAUL_TRY(name_check);
    return make_error(ErrorCause::kNotFound,
                      "no saved file matches; `haul request` fetches those that are on a truck");
  }
  if (!selection->empty_trucks.empty())
    fmt::print(stderr, "warning: no saved file of {} matches\n",
               format_truck_names(selection->empty_trucks));
  const auto large_count = std::ranges::count_if(
      entries, [](const CatalogEntry& entry) { return entry.committed_offset > kSmallFileSize; });
  // Each large file holds two ranges in memory.
  ClientPool clients(client, std::cmp_less(large_count, kConnectionCount)
                                 ? kSmallFileConnectionCount
                                 : kConnectionCount);
  const auto latest_indexes = select_latest_versions(clients, download.selection, entries);
  HAUL_TRY(latest_indexes);
  const std::vector<std::string> paths = assign_output_paths(entries, *latest_indexes);
  Expected<OutputDirectory> directory = OutputDirectory::open(download.output_directory);
  HAUL_TRY(directory);
  Downloader downloader(*directory, entries);
  clients.run_jobs(paths.size(), [&](Client& worker, std::size_t index) {
    downloader.download_entry(worker, entries[index], paths[index]);
  });
  HAUL_TRY(downloader.finish(write));
  return name_check;
}

}  // namespace haul::admin
