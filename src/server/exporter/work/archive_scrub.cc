#include "server/exporter/work/archive_scrub.h"

#include <spdlog/spdlog.h>

#include "base/tagged_codec.h"
#include "server/exporter/core/operation.h"
#include "server/exporter/manifest/manifest_check.h"
#include "server/exporter/segment/segment_search.h"
#include "server/exporter/work/object_check.h"
#include "server/exporter/work/version_purge.h"

namespace haul::exporter {
namespace {

constexpr const char* kProgressKey = "export_scrub";
constexpr std::uint32_t kScrubPageSize = 500;
constexpr std::size_t kMaxConcurrentCheckCount = 4;
constexpr Duration kPageInterval = 10ms;
constexpr int kCatalogPageRequestCount = 6;
// After a temporary error, so that an outage does not consume the pass.
constexpr Duration kFailurePause = 10s;
constexpr Duration kScrubRetryInterval = 1s;
constexpr std::size_t kMaxFailedKeyCount = 32;

}  // namespace

ArchiveScrub::ArchiveScrub(const CatalogParts& parts, const ArchiveVerification& verification,
                           TimePoint now)
    : parts_(parts),
      context_(parts.context),
      verification_(verification),
      progress_(decode_tagged<Progress>(Bytes(context_.store.get_metadata(kProgressKey)))
                    .value_or(Progress())) {
  if (progress_.last_pass_unix_seconds == 0) return;
  const std::int64_t age_seconds =
      context_.store.get_unix_seconds() - progress_.last_pass_unix_seconds;
  const Duration interval = context_.config.scrub_interval;
  step_time_ = now + interval - std::clamp<std::int64_t>(age_seconds, 0, interval / 1s) * 1s;
}

bool ArchiveScrub::has_target_changed() const {
  return progress_.was_external != context_.archive.get_external_check().has_value() ||
         progress_.could_evict != context_.may_evict();
}

TimePoint ArchiveScrub::get_step_time() const {
  const bool has_records = page_ && !page_->records.empty();
  return running_count_ < (has_records ? kMaxConcurrentCheckCount : 1) ? step_time_ : kNever;
}

TimePoint ArchiveScrub::get_retry_time() const {
  const bool has_work = !progress_.failed_keys.empty() || !failure_.empty();
  return has_work && running_count_ == 0 && !progress_.is_requeueing ? retry_time_ : kNever;
}

TimePoint ArchiveScrub::get_next_deadline() const {
  if (context_.is_export_paused() || verification_.is_advancing()) return kNever;
  if (has_target_changed()) return running_count_ == 0 ? TimePoint{} : kNever;
  return std::min(get_step_time(), get_retry_time());
}

void ArchiveScrub::process(TimePoint now) {
  while (get_next_deadline() <= now) {
    if (has_target_changed()) {
      progress_ = {.was_external = context_.archive.get_external_check().has_value(),
                   .could_evict = context_.may_evict(),
                   .is_requeueing = context_.may_evict()};
      page_.reset();
      step_time_ = now;
      save_progress();
    } else if (get_retry_time() <= now) {
      retry_record(now);
    } else if (!page_) {
      read_page();
    } else if (page_->records.empty()) {
      finish_page(now);
    } else {
      scrub_record(page_->records.back(), progress_.source, now);
      page_->records.pop_back();
    }
  }
}

void ArchiveScrub::retry_record(TimePoint now) {
  retry_time_ = now + kScrubRetryInterval;
  if (progress_.failed_keys.empty()) {
    failure_.clear();
    return save_progress();
  }
  const upload::VersionKey key = progress_.failed_keys.front();
  progress_.failed_keys.erase(progress_.failed_keys.begin());
  retried_key_ = key;
  ++running_count_;
  context_.store.find_record(
      key, context_.defer_callback([this, key](const Expected<storage::UploadRecord>& record) {
        --running_count_;
        if (!record) return record_failure(key, record.error());
        if (!is_in_archive(record->state)) return retry_cataloged_record(key);
        for (const Source source : {Source::kIndex, Source::kNewTombstones})
          scrub_record(*record, source, context_.jobs.get_time());
      }));
}

void ArchiveScrub::retry_cataloged_record(const upload::VersionKey& key) {
  const std::optional<storage::AgedRoot> root = context_.store.find_catalog_root(key.truck);
  if (!root) return;
  ++running_count_;
  find_segment_entries(
      parts_.segments, *root, {key},
      context_.defer_callback([this, key](const Expected<catalog::CatalogedVersions>& found) {
        --running_count_;
        if (!found) return record_failure(key, found.error());
        if (const auto& version = found->front())
          scrub_record({key, version->state}, Source::kCatalog, context_.jobs.get_time());
      }));
}

// An outage does not consume the pass, and one unreadable object does not stop it.
void ArchiveScrub::pause_during_outage() {
  ++running_count_;
  check_existence(*context_.target, kOwnerKey,
                  context_.defer_callback([this](const Expected<bool>& exists) {
                    --running_count_;
                    if (exists) return;
                    retry_time_ = context_.jobs.get_time() + kFailurePause;
                    step_time_ = std::max(step_time_, retry_time_);
                  }));
}

void ArchiveScrub::record_failure(const upload::VersionKey& key, const Error& error) {
  failure_ = fmt::format("the archive scrub cannot check {}: {}", storage::describe_upload(key),
                         error.message);
  spdlog::warn("{}", failure_);
  retry_time_ = context_.jobs.get_time() + kFailurePause;
  if (error.is_temporary() && key == retried_key_) {
    pause_during_outage();
  } else if (error.is_temporary()) {
    step_time_ = std::max(step_time_, retry_time_);
  }
  std::vector<upload::VersionKey>& keys = progress_.failed_keys;
  if (keys.size() < kMaxFailedKeyCount && std::ranges::count(keys, key) == 0) keys.push_back(key);
  // The next pass repeats the purges that cannot be retried.
  if (keys.size() == kMaxFailedKeyCount) progress_.next_purged_sequence = progress_.purged_sequence;
}

void ArchiveScrub::read_page() {
  progress_.last_pass_unix_seconds = 0;
  ++running_count_;
  const auto callback = context_.defer_callback(std::bind_front(&ArchiveScrub::handle_page, this));
  if (progress_.source != Source::kCatalog) {
    const std::uint64_t sequence =
        progress_.source == Source::kNewTombstones ? progress_.purged_sequence : 0;
    return context_.store.scan_records(
        {.after = progress_.after, .changed_after = sequence, .limit = kScrubPageSize}, callback);
  }
  if (!progress_.after) {
    catalog_failure_.clear();
    parts_.segments.clear_cache();
  }
  read_catalog_page(
      parts_, progress_.after, storage::kMaxPageSize, [this, callback](Expected<CatalogPage> page) {
        if (page && page->defect) {
          catalog_failure_ = fmt::format("the archive scrub fails: {}", page->defect->message);
          spdlog::error("{}", catalog_failure_);
        }
        if (!page) return callback(Expected<storage::ScanPage>(make_unexpected(page.error())));
        omit_listed_records(context_, std::move(page->page.records),
                            [callback, next = page->page.next](
                                Expected<std::vector<storage::UploadRecord>> records) {
                              callback(records.map([&](auto& unlisted) {
                                return storage::ScanPage{std::move(unlisted), next};
                              }));
                            });
      });
}

void ArchiveScrub::handle_page(Expected<storage::ScanPage> page) {
  --running_count_;
  step_time_ = context_.jobs.get_time() + (page ? kPageInterval : kFailurePause);
  // Its blocks and its listing.
  if (progress_.source == Source::kCatalog)
    step_time_ += kCatalogPageRequestCount * context_.config.get_scrub_request_time();
  if (!page) {
    page_failure_ = "the archive scrub cannot read its records: " + page.error().message;
    return spdlog::warn("{}", page_failure_);
  }
  page_failure_.clear();
  page_ = std::move(*page);
  std::ranges::reverse(page_->records);
}

void ArchiveScrub::finish_page(TimePoint now) {
  progress_.after = std::exchange(page_, std::nullopt)->next;
  if (progress_.after || std::exchange(progress_.is_requeueing, false)) return save_progress();
  if (progress_.source == Source::kIndex) {
    manifest_checker_.start_pass();
    progress_.source = Source::kNewTombstones;
    progress_.next_purged_sequence = context_.store.get_change_sequence();
  } else if (progress_.source == Source::kNewTombstones) {
    progress_.source = Source::kCatalog;
    progress_.purged_sequence = progress_.next_purged_sequence;
  } else {
    progress_.source = Source::kIndex;
    progress_.last_pass_unix_seconds = std::max<std::int64_t>(context_.store.get_unix_seconds(), 1);
    step_time_ = now + context_.config.scrub_interval;
  }
  save_progress();
}

// If the write fails, a restart only repeats part of a pass.
void ArchiveScrub::save_progress() {
  if (context_.store.is_disk_full()) return;
  context_.store.put_metadata(kProgressKey, encode_tagged(progress_), [](const Expected<>&) {});
}

template <typename Value>
Callback<Value> ArchiveScrub::track_request(const upload::VersionKey& key) {
  ++running_count_;
  return context_.defer_callback([this, key](const Expected<Value>& result) {
    --running_count_;
    if (!result && result.error().cause != ErrorCause::kDamaged)
      record_failure(key, result.error());
  });
}

void ArchiveScrub::scrub_record(const storage::UploadRecord& record, Source source, TimePoint now) {
  const storage::UploadState& state = record.state;
  if (source == Source::kNewTombstones && !state.is_removed()) return;
  if (context_.may_evict() && record.copy.get_stored_size() > 0 && !state.exports.empty()) {
    context_.store.mark_unprocessed(record.key, track_request<void>(record.key));
  }
  if (progress_.is_requeueing || !is_in_archive(state)) return;
  // A target that is not external may be this server's alone.
  const bool is_first_replica = context_.coordinator.get_replica_rank(record.key.truck) <= 0U;
  if (!is_first_replica && context_.archive.get_external_check()) return;
  if (source == Source::kIndex && context_.archive.get_external_check())
    scrub_manifest(record, now);
  if (state.is_removed()) {
    if (source != Source::kNewTombstones || state.kept_attempt >= state.removed_attempt) return;
    // A later pass repeats this one's purges.
    if (!context_.archive.is_index_complete()) {
      progress_.next_purged_sequence = progress_.purged_sequence;
      return;
    }
    charge_request(0, now);
    return purge_version(context_, parts_.manifests, record.key, state.seal,
                         track_request<std::vector<std::string>>(record.key));
  }
  if (!context_.archive.get_external_check()) return;
  for (const storage::ExportRecord& object : list_needed_objects(state)) {
    check_object(record.key, object, now);
  }
}

void ArchiveScrub::scrub_manifest(const storage::UploadRecord& record, TimePoint now) {
  if (manifest_checker_.is_checked({record.key, record.state})) return;
  charge_request(0, now);
  manifest_checker_.check_manifest(
      {record.key, record.state}, [this, callback = track_request<std::uint64_t>(record.key)](
                                      const Expected<std::uint64_t>& read_size) {
        step_time_ += context_.config.compute_scrub_read_time(read_size.value_or(0));
        callback(read_size);
      });
}

void ArchiveScrub::check_object(const upload::VersionKey& key, const storage::ExportRecord& object,
                                TimePoint now) {
  ++context_.statistics.scrubbed_object_count;
  // A migrated record has no tag until its object was read.
  const bool is_read = !context_.target->has_reliable_tags() || object.tag.empty() ||
                       object.status != storage::ObjectStatus::kVerified;
  charge_request(is_read ? object.size : 0, now);
  const auto handle_result = [this, object, is_read, callback = track_request<void>(key)](
                                 const Expected<storage::ExportRecord>& current) {
    const bool has_changed =
        current ? current->tag != object.tag : current.error().cause == ErrorCause::kDamaged;
    if (has_changed && !is_read) charge_request(object.size, context_.jobs.get_time());
    callback(get_outcome(current));
  };
  check_recorded_object(context_, key, object, CheckDepth::kTag,
                        context_.defer_callback(handle_result));
}

void ArchiveScrub::charge_request(std::uint64_t byte_count, TimePoint now) {
  const ExportConfig& config = context_.config;
  step_time_ = std::max(step_time_, now) + std::max(config.get_scrub_request_time(),
                                                    config.compute_scrub_read_time(byte_count));
}

}  // namespace haul::exporter
