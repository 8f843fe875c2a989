#include "server/storage/store.h"

#include "server/storage/batch_committer.h"
#include "server/storage/index_purger.h"
#include "server/storage/metadata_table.h"
#include "server/storage/migration.h"
#include "server/storage/record_editor.h"
#include "server/storage/scrubber.h"
#include "server/storage/tail_purger.h"
#include "server/storage/uptime_counter.h"

namespace haul::storage {
namespace {

constexpr std::uint64_t kMinJournalBytes = 256 * kKibibyte;

// Owns the parts, routes each call to one of them, and selects each upload's next step.
class DiskStore final : public Store {
 public:
  DiskStore(const StoreConfig& config, Disk& disk, RecoveredIndex recovered, TimePoint now,
            WallClock wall_clock, RawClock raw_clock)
      : config_(config),
        file_system_(disk.get_file_system()),
        wall_clock_(std::move(wall_clock)),
        jobs_(disk, now),
        index_(jobs_, file_system_, errors_, config_, std::move(recovered)),
        uptime_(index_, records_, std::move(raw_clock), config.max_uptime_advance, now) {}

  Expected<> load(DiskSpace space, bool is_migrated) {
    HAUL_TRY(records_.load());
    HAUL_TRY(metadata_.load());
    HAUL_TRY(data_log_.load());
    admission_.set_space(space);
    if (is_migrated) tail_purger_.start_purge();
    scrubber_.start(jobs_.get_time());
    return {};
  }

  void process(TimePoint now) override {
    uptime_.process(now);
    committer_.set_unix_seconds(wall_clock_(now));
    do {
      jobs_.run_callbacks(now);
      writers_.process(now);
      reader_.process(now);
      scrubber_.process(now);
      purger_.process(now);
      while (uploads_.has_woken_uploads()) advance_upload(uploads_.take_woken_upload(), now);
    } while (has_immediate_work());
    committer_.process(now);
    data_log_.process(now);
    uploads_.write_dirty_records();
    records_.write_totals();
    index_.process(now);
  }

  [[nodiscard]] TimePoint get_next_deadline() const override {
    if (has_immediate_work()) return TimePoint{};
    return std::min({index_.get_next_deadline(), writers_.get_next_deadline(),
                     committer_.get_next_deadline(), data_log_.get_next_deadline(),
                     reader_.get_next_deadline(), scrubber_.get_next_deadline(),
                     purger_.get_next_deadline(), uptime_.get_next_deadline()});
  }

  void find_record(upload::VersionKey key, Callback<UploadRecord> callback) override {
    records_.find_record(
        std::move(key), [callback = std::move(callback)](Expected<StoredRecord> stored) {
          callback(stored.map([](StoredRecord& found) { return std::move(found.record); }));
        });
  }

  void find_unprocessed_record(upload::VersionKey key,
                               Callback<std::optional<UploadRecord>> callback) override {
    records_.find_record(std::move(key), [callback =
                                              std::move(callback)](Expected<StoredRecord> stored) {
      callback(stored.map([](StoredRecord& found) -> std::optional<UploadRecord> {
        if (!found.is_member(RecordSet::kUnprocessed) && !found.is_member(RecordSet::kPartial)) {
          return std::nullopt;
        }
        return std::move(found.record);
      }));
    });
  }

  void scan_records(ScanQuery query, Callback<ScanPage> callback) override {
    records_.scan_records(query, std::move(callback));
  }
  void merge_state(upload::VersionKey key, UploadState state,
                   Callback<UploadRecord> callback) override {
    editor_.merge_state(std::move(key), std::move(state), /*is_missed=*/false, std::move(callback));
  }
  void merge_missed_state(upload::VersionKey key, UploadState state,
                          Callback<UploadRecord> callback) override {
    editor_.merge_state(std::move(key), std::move(state), /*is_missed=*/true, std::move(callback));
  }
  void merge_age(upload::VersionKey key, AgeMarker marker, Duration age,
                 Callback<UploadRecord> callback) override {
    editor_.merge_age(std::move(key), marker, age, std::move(callback));
  }
  void erase_record(upload::VersionKey key, Callback<> callback) override {
    editor_.erase_record(std::move(key), std::move(callback));
  }
  void drop_record(UploadRecord record, Callback<> callback) override {
    editor_.drop_record(std::move(record), std::move(callback));
  }
  void request_compaction() override { index_.request_compaction(); }
  [[nodiscard]] std::optional<AgedRoot> find_catalog_root(const std::string& truck) const override {
    return records_.find_root(truck, /*may_follow=*/false);
  }
  [[nodiscard]] std::optional<AgedRoot> find_next_catalog_root(
      const std::string& first_truck) const override {
    return records_.find_root(first_truck, /*may_follow=*/true);
  }
  void mark_processed(UploadRecord record, Callback<> callback) override {
    editor_.mark_processed(std::move(record), std::move(callback));
  }
  void mark_unprocessed(upload::VersionKey key, Callback<> callback) override {
    editor_.mark_unprocessed(std::move(key), std::move(callback));
  }
  void add_observer(std::function<void(const UploadRecord&)> observer) override {
    uploads_.add_observer(std::move(observer));
  }
  [[nodiscard]] std::uint64_t get_change_sequence() const override {
    return index_.get_durable_sequence();
  }
  [[nodiscard]] bool is_empty() const override { return records_.is_empty(); }
  [[nodiscard]] Duration get_uptime() const override { return records_.get_uptime(); }
  [[nodiscard]] std::uint64_t get_highest_epoch(const std::string& truck) const override {
    return records_.get_truck_usage(truck).highest_epoch;
  }

  std::unique_ptr<CopyWriter> open_writer(upload::VersionKey key, UploadState state,
                                          WriterEventSink sink, WriterPurpose purpose) override {
    editor_.cancel_eviction(key);
    return writers_.open_writer(std::move(key), std::move(state), std::move(sink), purpose);
  }
  void adopt_copy(upload::VersionKey key, UploadState state, const Attempt& attempt,
                  Callback<UploadRecord> callback) override {
    editor_.adopt_copy(std::move(key), std::move(state), attempt, std::move(callback));
  }
  void seal_copy(upload::VersionKey key, UploadState state,
                 Callback<UploadRecord> callback) override {
    editor_.seal_copy(std::move(key), std::move(state), std::move(callback));
  }
  void read_copy_range(upload::VersionKey key, std::uint64_t offset, std::size_t needed_size,
                       Callback<CopyRange> callback) override {
    reader_.read_copy(std::move(key), offset, std::move(callback), needed_size);
  }
  void check_copy(upload::VersionKey key, Callback<UploadRecord> callback) override {
    editor_.check_copy(std::move(key), std::move(callback));
  }
  void begin_eviction(const upload::VersionKey& key) override { editor_.begin_eviction(key); }
  void drop_copy(UploadRecord record, DropReason reason, Callback<UploadRecord> callback) override {
    editor_.drop_copy(std::move(record), reason, std::move(callback));
  }
  void add_drop_observer(std::function<void(const UploadRecord&, DropReason)> observer) override {
    editor_.add_drop_observer(std::move(observer));
  }
  void set_check_observer(CheckObserver observer) override {
    reader_.set_check_observer(std::move(observer));
  }

  [[nodiscard]] Buffer get_metadata(const std::string& key) const override {
    return metadata_.get_metadata(key);
  }
  [[nodiscard]] std::vector<std::string> list_metadata_keys(
      const std::string& prefix) const override {
    return metadata_.list_metadata_keys(prefix);
  }
  void put_metadata(std::string key, Buffer value, Callback<> callback) override {
    metadata_.put_metadata(std::move(key), std::move(value), std::move(callback));
  }
  [[nodiscard]] bool is_disk_full() const override { return metadata_.is_disk_full(); }

  void reload_config(const StoreConfig& config) override { config_ = config; }
  [[nodiscard]] std::uint64_t get_store_id() const override { return index_.get_store_id(); }
  void limit_append_unix_seconds(std::int64_t min_seconds, std::int64_t max_seconds) override {
    committer_.limit_append_unix_seconds(min_seconds, max_seconds);
  }
  [[nodiscard]] std::int64_t get_unix_seconds() const override {
    return wall_clock_(jobs_.get_time());
  }
  [[nodiscard]] std::map<std::string, std::uint64_t> list_large_trucks(
      std::uint64_t threshold_bytes) const override {
    std::map<std::string, std::uint64_t> sizes;
    for (const auto& [truck, usage] : records_.get_truck_usages()) {
      if (usage.copy_bytes > threshold_bytes) sizes[truck] = usage.copy_bytes;
    }
    return sizes;
  }
  [[nodiscard]] bool needs_space(const std::string& truck) const override {
    return admission_.needs_space(truck);
  }
  void save_uptime() override { uptime_.request_save(); }
  [[nodiscard]] bool is_idle() const override {
    return counters_.buffered_bytes == 0 && index_.is_idle() && !index_.is_writing_sequence() &&
           !has_immediate_work() && !uptime_.is_save_requested();
  }

  [[nodiscard]] StorageStatistics get_statistics() const override {
    if (!admission_.is_space_current()) admission_.measure_space(nullptr);
    const StoreTotals& totals = records_.get_totals();
    StorageStatistics statistics = counters_;
    statistics.complete_upload_count = totals.complete_count;
    statistics.partial_upload_count = totals.partial_count;
    statistics.exported_upload_count = totals.exported_count;
    statistics.export_lost_upload_count = totals.export_lost_count;
    statistics.cataloged_upload_count = records_.get_cataloged_count();
    statistics.damaged_upload_count = totals.damaged_count;
    statistics.active_upload_count = writers_.get_writer_count();
    statistics.stored_bytes = totals.stored_bytes;
    statistics.index_bytes = index_.get_table_bytes();
    statistics.reserved_bytes = admission_.get_reserved_bytes();
    statistics.capacity_bytes = admission_.get_space().capacity_bytes;
    statistics.free_bytes = admission_.get_space().free_bytes;
    if (const auto& damage = index_.get_damage()) statistics.disk_failure = damage->message;
    if (const auto& failure = index_.get_failure()) statistics.disk_failure = failure->message;
    return statistics;
  }

 private:
  [[nodiscard]] bool has_immediate_work() const {
    return jobs_.has_callbacks() || uploads_.has_woken_uploads();
  }

  // May destroy `upload`.
  void advance_upload(ActiveUpload& upload, TimePoint now) {
    while (!upload.is_busy && start_next_step(upload)) {
    }
    upload.activity_time = std::min(upload.activity_time, now);
    upload.first_pending_time =
        upload.pending_size == 0 ? kNever : std::min(upload.first_pending_time, now);
    writers_.update_claim(upload);
    scheduler_.update_upload(upload, writers_.get_writer_count());
    uploads_.release_upload(upload);
  }

  // Returns false if the upload has no work, or waits for a batch.
  bool start_next_step(ActiveUpload& upload) {
    const Copy& copy = upload.get_copy();
    HAUL_CHECK(upload.get_pending_offset() == copy.get_intact_size());
    if (upload.pending_size > 0 && copy.is_damaged() &&
        upload.received_size >= upload.repair_size) {
      repair_.continue_repair(upload);
      return true;
    }
    if (copy.is_verified() || copy.is_mismatched() ||
        (copy.is_damaged() && upload.writers.empty())) {
      writers_.discard_pending_data(upload);
    } else if (!copy.is_damaged() && upload.needs_check() &&
               upload.received_size >= upload.get_seal_size()) {
      reader_.check_copy(upload);  // Before the copy can become verified.
      return true;
    }
    if (upload.operations.empty()) return false;
    ActiveUpload::Operation& next = upload.operations.front();
    next.required_size = std::min(next.required_size, upload.received_size);
    if (next.required_size > copy.get_intact_size() && !copy.is_damaged()) return false;
    if (next.needs_check && upload.needs_check()) {
      reader_.check_copy(upload);
      return true;
    }
    const auto run = std::move(next.run);
    upload.operations.erase(upload.operations.begin());
    run(&upload);
    return true;
  }

  StoreConfig config_;
  FileSystem& file_system_;
  WallClock wall_clock_;
  StorageStatistics counters_;
  JobQueue jobs_;
  DiskErrorLog errors_{jobs_, counters_};
  Index index_;
  RecordTable records_{index_};
  UptimeCounter uptime_;
  MetadataTable metadata_{jobs_, index_};
  DataLog data_log_{jobs_, file_system_, index_, config_};
  mutable Admission admission_{jobs_, file_system_, index_, records_, config_};
  CommitScheduler scheduler_{config_};
  StoreParts parts_{config_,    jobs_,      index_,    records_, data_log_,
                    admission_, scheduler_, counters_, errors_};
  UploadTable uploads_{parts_};
  WriterTable writers_{parts_, uploads_};
  RecordEditor editor_{parts_, uploads_, writers_};
  BatchCommitter committer_{parts_, uploads_, writers_};
  CopyRepair repair_{parts_, file_system_, uploads_, writers_};
  CopyReader reader_{parts_, uploads_, repair_};
  Scrubber scrubber_{parts_, metadata_, reader_, repair_};
  IndexPurger purger_{parts_};
  TailPurger tail_purger_{parts_, file_system_, metadata_};
};

}  // namespace

Expected<std::unique_ptr<Store>> Store::open(const StoreConfig& config, Disk& disk,
                                             RandomSource& random, TimePoint now,
                                             std::int64_t unix_seconds) {
  return open(config, disk, random, now,
              [now, unix_seconds](TimePoint time) { return unix_seconds + (time - now) / 1s; });
}

Expected<std::unique_ptr<Store>> Store::open(const StoreConfig& config, Disk& disk,
                                             RandomSource& random, TimePoint now,
                                             WallClock wall_clock, RawClock raw_clock) {
  if (!raw_clock) raw_clock = [](TimePoint time) { return time.time_since_epoch(); };
  if (!config.directory_fault) HAUL_TRY(migrate_directory(disk.get_file_system(), config));
  Expected<RecoveredIndex> recovered = recover_index(disk.get_file_system(), config, random);
  HAUL_TRY(recovered);
  const Expected<DiskSpace> space = disk.get_file_system().get_space();
  HAUL_TRY(space);
  // Two journals and a table must fit in the space that the admission keeps free.
  StoreConfig sized_config = config;
  sized_config.journal_bytes = std::min(
      config.journal_bytes, std::max(get_free_space_margin(config, *space) / 4, kMinJournalBytes));
  const bool is_migrated = recovered->format.migrated_sequence > 0;
  auto store = std::make_unique<DiskStore>(sized_config, disk, std::move(*recovered), now,
                                           std::move(wall_clock), std::move(raw_clock));
  HAUL_TRY(store->load(*space, is_migrated));
  return store;
}

}  // namespace haul::storage
