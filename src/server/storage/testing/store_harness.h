// A store on a simulated disk, with blocking calls for tests.
#pragma once

#include <map>

#include "server/storage/store.h"
#include "server/storage/testing/test_upload.h"
#include "tools/simulated_disk/simulated_disk.h"

namespace haul::storage::testing {

class StoreHarness {
 public:
  explicit StoreHarness(std::uint64_t seed = 1, const StoreConfig& config = {});

  Expected<> open_store();
  void close_store() { store_.reset(); }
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

  WriterId open_writer(const OpenRequest& request);
  WriterId open_replica_writer(const UploadIdentity& identity, std::uint64_t generation);
  void append_range(WriterId writer_id, const TestFile& file, std::uint64_t begin,
                    std::uint64_t end);
  void close_writer(WriterId writer_id) { store_->handle_request({writer_id, CloseRequest{}}); }
  const WriterLog& get_log(WriterId writer_id) { return logs_[writer_id]; }
  // Sends the first `size` bytes, waits until they are committed or the writer ends, and closes it.
  WriterLog upload_prefix(const TestFile& file, std::uint64_t size);
  WriterLog upload_file(const TestFile& file) { return upload_prefix(file, file.identity.size); }

  UploadRecord find_record(const UploadIdentity& identity);
  Expected<UploadRecord> merge_state(const UploadIdentity& identity, const UploadState& state);
  std::vector<UploadRecord> scan_records(ScanQuery query);
  Expected<Buffer> read_version(const VersionQuery& query);
  // The committed prefix.
  Expected<Buffer> read_file(const TestFile& file);
  Expected<> remove_file(const TestFile& file);

 private:
  StoreConfig config_;
  SeededRandom random_;
  TimePoint now_{1s};
  SimulatedDisk disk_;
  std::unique_ptr<Store> store_;
  std::vector<Task*> extra_tasks_;
  std::map<WriterId, WriterLog> logs_;
  WriterId last_writer_id_ = 0;
};

}  // namespace haul::storage::testing
