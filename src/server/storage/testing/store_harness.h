// A store on a simulated disk, with blocking calls for tests.
#pragma once

#include <map>

#include "server/storage/store.h"
#include "server/storage/testing/test_upload.h"
#include "tools/simulated_disk/simulated_disk.h"

namespace haul::storage::testing {

// Everything that one writer and the store's observer have reported.
struct WriteLog {
  std::optional<std::uint64_t> append_offset;  // Set once the writer is open.
  std::uint64_t committed_offset = 0;
  bool is_completed = false;
  std::optional<Error> failure;  // Of the writer, or else of its Seal.
  std::uint64_t unreleased_bytes = 0;
  std::uint64_t appended_end = 0;

  [[nodiscard]] bool is_ended() const { return is_completed || failure; }
};

class StoreHarness {
 public:
  using WriterId = std::size_t;

  explicit StoreHarness(std::uint64_t seed = 1, const StoreConfig& config = {});

  Expected<> open_store();
  void close_store();
  void restart_after_power_loss();
  Store& get_store() { return *store_; }
  SimulatedDisk& get_disk() { return disk_; }
  [[nodiscard]] TimePoint get_time() const { return now_; }
  // Also drives these, for a component built on the store.
  void set_extra_tasks(std::vector<Task*> tasks) { extra_tasks_ = std::move(tasks); }

  // Advances to the next deadline, if it is not after `limit`.
  bool run_step(TimePoint limit);
  void run_for(Duration duration);
  bool run_until(const std::function<bool()>& is_done, Duration timeout = 60s);

  // Calls `start` with a callback, and returns the callback's argument.
  template <typename Value>
  Expected<Value> wait_for_result(const std::function<void(Callback<Value>)>& start) {
    const auto result = std::make_shared<std::optional<Expected<Value>>>();
    start([result](Expected<Value> value) { *result = std::move(value); });
    run_until([&] { return result->has_value(); });
    return result->value_or(make_error(ErrorCause::kUnavailable, "the callback did not run"));
  }

  WriterId open_writer(const TestFile& file, WriterPurpose purpose = WriterPurpose::kUpload);
  // Without `base_state`, it supplies one unless `begin` is the end of its previous call.
  void append_range(WriterId writer_id, const TestFile& file, std::uint64_t begin,
                    std::uint64_t end, std::optional<Sha256State> base_state = std::nullopt);
  // Merges file.make_complete_state() if the copy matches.
  void seal_file(WriterId writer_id, const TestFile& file);
  void close_writer(WriterId writer_id) { writers_.erase(writer_id); }
  const WriteLog& get_log(WriterId writer_id) { return logs_[writer_id]; }
  // Both wait until the bytes are committed or the writer fails, and close it. The second seals.
  WriteLog upload_prefix(const TestFile& file, std::uint64_t size);
  WriteLog upload_file(const TestFile& file);

  UploadRecord find_record(const upload::VersionKey& key);
  Expected<UploadRecord> merge_state(const upload::VersionKey& key, const UploadState& state);
  std::vector<UploadRecord> scan_records(ScanQuery query);
  Expected<SharedBytes> read_copy(const upload::VersionKey& key, std::uint64_t offset);
  // The stored bytes; kNotFound without a copy.
  Expected<Buffer> read_file(const TestFile& file);
  // Merges a tombstone for every stored attempt.
  Expected<UploadRecord> remove_file(const TestFile& file, bool keeps_objects = false);

 private:
  StoreConfig config_;
  SeededRandom random_;
  TimePoint now_{1s};
  SimulatedDisk disk_;
  std::unique_ptr<Store> store_;
  std::vector<Task*> extra_tasks_;
  std::map<WriterId, std::unique_ptr<CopyWriter>> writers_;
  std::multimap<upload::VersionKey, WriterId> writer_ids_;  // Since the store was opened.
  std::map<WriterId, WriteLog> logs_;
  WriterId last_writer_id_ = 0;
};

}  // namespace haul::storage::testing
