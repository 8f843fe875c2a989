#include "server/storage/extent_repair.h"
#include "server/storage/scrubber.h"
#include "server/storage/store_catalog.h"
#include "server/storage/upload_opener.h"

namespace haul::storage {
namespace {

Callback<UploadRecord> discard_record(Callback<> callback) {
  return [callback = std::move(callback)](const Expected<UploadRecord>& record) {
    callback(record.map([](const UploadRecord&) {}));
  };
}

// Owns the parts and routes each call to one of them.
class DiskStore final : public StoreCatalog {
 public:
  DiskStore(const StoreConfig& config, Disk& disk, RecoveredIndex recovered, TimePoint now,
            std::int64_t unix_seconds)
      : config_(config),
        file_system_(disk.get_file_system()),
        start_time_(now),
        start_unix_seconds_(unix_seconds),
        jobs_(disk, now),
        index_(jobs_, file_system_, std::move(recovered), config.journal_bytes,
               config.max_merge_bytes) {}

  Expected<> load() {
    HAUL_TRY(records_.load());
    HAUL_TRY(data_log_.load());
    const Expected<DiskSpace> space = file_system_.get_space();
    HAUL_TRY(space);
    admission_.set_space(*space);
    scrubber_.start(start_time_);
    return {};
  }

  void process(TimePoint now) override {
    committer_.set_unix_seconds(to_unix_seconds(now));
    do {
      jobs_.run_callbacks(now);
      uploads_.expire_reservations(now);
      committer_.process(now);
      data_log_.process(now);
      scrubber_.process(now);
      extent_repair_.process(now);
    } while (jobs_.has_callbacks());
    index_.process(now);
  }

  [[nodiscard]] TimePoint get_next_deadline() const override {
    if (jobs_.has_callbacks()) return TimePoint{};
    return std::min({index_.get_next_deadline(), uploads_.get_next_deadline(),
                     committer_.get_next_deadline(), data_log_.get_next_deadline(),
                     scrubber_.get_next_deadline(), extent_repair_.get_next_deadline()});
  }

  void reload_config(const StoreConfig& config) override { config_ = config; }
  void set_reply_sink(IngestReplySink sink) override { reply_sink_ = std::move(sink); }

  // Deferred to process(), which knows the time.
  void handle_request(IngestRequest request) override {
    jobs_.post([this, request = std::move(request)]() mutable {
      std::visit([&](auto& body) { handle_body(request.writer_id, std::move(body)); },
                 request.body);
    });
  }

  void open_replica_writer(WriterId writer_id, UploadIdentity identity, std::uint64_t generation,
                           IngestReplySink sink) override {
    auto writer = std::make_shared<Writer>(
        Writer{writer_id, std::move(sink), std::max<std::uint64_t>(generation, 1)});
    jobs_.post([this, writer = std::move(writer), request = OpenRequest{std::move(identity)}] {
      opener_.open_writer(writer, request);
    });
  }

  void find_record(UploadIdentity identity, Callback<UploadRecord> callback) override {
    records_.find_record(identity, [callback = std::move(callback)](Expected<StoredRecord> stored) {
      callback(stored.map([](StoredRecord& found) { return std::move(found.record); }));
    });
  }

  void find_unprocessed_record(UploadIdentity identity,
                               Callback<std::optional<UploadRecord>> callback) override {
    records_.find_record(identity, [callback = std::move(callback)](Expected<StoredRecord> stored) {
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

  void read_record_data(UploadIdentity identity, std::uint64_t generation, std::uint64_t offset,
                        Callback<SharedBytes> callback) override {
    reader_.read_data(identity, generation, offset, std::move(callback));
  }

  void merge_state(UploadIdentity identity, UploadState state,
                   Callback<UploadRecord> callback) override {
    edit_record(
        std::move(identity), true,
        [state = std::move(state)](const ActiveUpload&, StoredRecord& stored) {
          stored.merge_state(state);
        },
        std::move(callback));
  }

  void drop_data(UploadIdentity identity, std::uint64_t generation, bool only_if_exported,
                 Callback<UploadRecord> callback) override {
    edit_record(
        std::move(identity), false,
        [generation, only_if_exported](const ActiveUpload& upload, StoredRecord& stored) {
          const UploadState& state = stored.record.state;
          const bool is_exported = state.export_record && upload.writers.empty() &&
                                   state.export_record->size >= upload.received_size;
          if (state.generation == generation && (is_exported || !only_if_exported)) {
            stored.clear_copy();
          }
        },
        std::move(callback));
  }

  void erase_record(UploadIdentity identity, Callback<> callback) override {
    edit_record(
        std::move(identity), true,
        [](const ActiveUpload& upload, StoredRecord& stored) {
          stored = {.record = {upload.get_identity()}};
        },
        discard_record(std::move(callback)));
  }

  void mark_processed(UploadRecord record, Callback<> callback) override {
    edit_record(
        record.identity, false,
        [record](const ActiveUpload&, StoredRecord& stored) {
          const UploadRecord& current = stored.record;
          if (current.state.is_live() == record.state.is_live() &&
              current.state.generation == record.state.generation &&
              current.state.completion_sequence == record.state.completion_sequence &&
              current.stored_size <= record.stored_size) {
            stored.is_processed = true;
          }
        },
        discard_record(std::move(callback)));
  }

  void mark_unprocessed(UploadIdentity identity, Callback<> callback) override {
    edit_record(
        std::move(identity), false,
        [](const ActiveUpload&, StoredRecord& stored) { stored.is_processed = false; },
        discard_record(std::move(callback)));
  }

  [[nodiscard]] Buffer get_metadata(const std::string& key) const override {
    return records_.get_metadata(key);
  }

  void put_metadata(std::string key, Buffer value, Callback<> callback) override {
    if (const auto& failure = index_.get_failure()) {
      return jobs_.post_result(std::move(callback), make_unexpected(*failure));
    }
    records_.put_metadata(std::move(key), std::move(value),
                          [callback = std::move(callback)] { callback({}); });
  }

  [[nodiscard]] std::uint64_t get_store_id() const override { return index_.get_store_id(); }
  [[nodiscard]] std::uint64_t get_change_sequence() const override {
    return index_.get_durable_sequence();
  }
  [[nodiscard]] std::uint64_t get_highest_completion_sequence() const override {
    return records_.get_totals().highest_completion_sequence;
  }
  [[nodiscard]] std::int64_t get_unix_seconds() const override {
    return to_unix_seconds(jobs_.get_time());
  }

  void add_observer(std::function<void(const UploadRecord&)> observer) override {
    uploads_.add_observer(std::move(observer));
  }
  void set_export_reader(ExportReader reader) override {
    reader_.set_export_reader(std::move(reader));
  }
  void set_replica_reader(ReplicaReader reader, std::uint64_t bytes_per_second) override {
    extent_repair_.set_replica_reader(std::move(reader), bytes_per_second);
  }

  [[nodiscard]] bool is_idle() const override {
    return counters_.buffered_bytes == 0 && index_.is_idle() && !jobs_.has_callbacks();
  }

  [[nodiscard]] StorageStatistics get_statistics() const override {
    admission_.refresh_space();
    const StoreTotals& totals = records_.get_totals();
    StorageStatistics statistics = counters_;
    statistics.complete_upload_count = totals.complete_count;
    statistics.partial_upload_count = totals.partial_count;
    statistics.exported_upload_count = totals.exported_count;
    statistics.damaged_upload_count = totals.damaged_count + extent_repair_.get_pending_count();
    statistics.active_upload_count = uploads_.get_writer_count();
    statistics.stored_bytes = totals.stored_bytes;
    statistics.index_bytes = index_.get_table_bytes();
    statistics.reserved_bytes = admission_.get_reserved_bytes();
    statistics.capacity_bytes = admission_.get_space().capacity_bytes;
    statistics.free_bytes = admission_.get_space().free_bytes;
    statistics.disk_error_count += index_.get_error_count();
    if (const auto& damage = index_.get_damage()) statistics.disk_failure = damage->message;
    if (const auto& failure = index_.get_failure()) statistics.disk_failure = failure->message;
    return statistics;
  }

 private:
  [[nodiscard]] std::int64_t to_unix_seconds(TimePoint time) const {
    return start_unix_seconds_ + (time - start_time_) / 1s;
  }

  // Deferred like handle_request(), so that both keep their order.
  void edit_record(UploadIdentity identity, bool commits_first, UploadTable::Edit edit,
                   Callback<UploadRecord> callback) {
    jobs_.post([this, identity = std::move(identity), commits_first, edit = std::move(edit),
                callback = std::move(callback)]() mutable {
      uploads_.edit_record(identity, commits_first, std::move(edit), std::move(callback));
    });
  }

  void send_reply(IngestReply reply) const {
    if (reply_sink_) reply_sink_(std::move(reply));
  }

  void handle_body(WriterId id, const OpenRequest& request) {
    if (const auto& cause = get_unavailability()) return send_reply({id, FailedReply{*cause}});
    opener_.open_writer(std::make_shared<Writer>(Writer{
                            id, [this](IngestReply reply) { send_reply(std::move(reply)); }}),
                        request);
  }

  void handle_body(WriterId id, AppendRequest request) {
    if (const auto writer = uploads_.find_writer(id)) {
      return uploads_.append_data(writer, std::move(request));
    }
    jobs_.post([this, id, size = request.data.size()] { send_reply({id, ReleasedReply{size}}); });
  }

  void handle_body(WriterId id, CloseRequest /*request*/) {
    const auto writer = uploads_.find_writer(id);
    if (!writer) return;
    writer->is_closed = true;
    if (writer->upload != nullptr) uploads_.end_writer(writer, std::nullopt);
  }

  StoreConfig config_;
  FileSystem& file_system_;
  TimePoint start_time_;
  std::int64_t start_unix_seconds_;
  IngestReplySink reply_sink_;
  StorageStatistics counters_;
  JobQueue jobs_;
  Index index_;
  RecordTable records_{jobs_, index_};
  DataLog data_log_{jobs_, file_system_, index_, config_};
  mutable Admission admission_{jobs_, file_system_, index_, records_, config_};
  CommitScheduler scheduler_{config_};
  StoreParts parts_{config_, jobs_, index_, records_, data_log_, admission_, scheduler_, counters_};
  UploadTable uploads_{parts_};
  CopyReader reader_{parts_, uploads_};
  BatchCommitter committer_{parts_, uploads_, reader_};
  UploadOpener opener_{parts_, uploads_, reader_, committer_};
  Scrubber scrubber_{parts_, reader_};
  ExtentRepair extent_repair_{parts_, file_system_, uploads_, reader_};
};

}  // namespace

Expected<std::unique_ptr<Store>> Store::open(const StoreConfig& config, Disk& disk,
                                             RandomSource& random, TimePoint now,
                                             std::int64_t unix_seconds) {
  Expected<RecoveredIndex> recovered = recover_index(disk.get_file_system(), random);
  HAUL_TRY(recovered);
  auto store = std::make_unique<DiskStore>(config, disk, std::move(*recovered), now, unix_seconds);
  HAUL_TRY(store->load());
  return store;
}

}  // namespace haul::storage
