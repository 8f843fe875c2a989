// The agent's state in memory, and the batched writes that make it durable.
#pragma once

#include <set>

#include "base/random.h"
#include "base/task.h"
#include "truck/agent/state/state_journal.h"
#include "truck/source/job_scope.h"

namespace haul::agent {

// All changes between two calls of process() become durable together.
class StateStore final : public Task {
 public:
  using SyncHandler = std::function<void(const Expected<>& result)>;
  // Destroying it cancels the call of the handler.
  using SyncRequest = std::shared_ptr<SyncHandler>;

  // `disk` and `random` must outlive the store.
  StateStore(Disk& disk, RandomSource& random);
  // Blocks. Call it first.
  Expected<> load_state();
  // `handler` runs before each write, and can update the fields that change all the time.
  void set_write_handler(std::function<void(TruckState&)> handler) {
    write_handler_ = std::move(handler);
  }

  [[nodiscard]] const AgentState& get_state() const { return state_; }
  // A change is written within a second, also without request_sync().
  TruckState& edit_truck_state();
  FileRecord& edit_record(std::uint64_t number);
  void erase_record(std::uint64_t number);
  void put_first_observation(const FirstObservation& observation);
  void erase_first_observation(const std::string& path);
  void put_submission(const control::Submission& submission);
  void erase_submission(const std::string& path);
  void put_copy_coverage(const CopyCoverage& coverage);
  void erase_copy_coverage(const std::string& log_name);
  void set_documents(DocumentState documents);
  void set_requests(const control::RequestState& requests);
  // A volatile record exists only in memory, so no later run can use its id.
  void set_volatile(std::uint64_t number, bool is_volatile);
  [[nodiscard]] bool is_volatile(std::uint64_t number) const {
    return volatile_records_.contains(number);
  }

  // `handler` runs inside process(), once the present state is durable or the store is unwritable.
  [[nodiscard]] SyncRequest request_sync(SyncHandler handler);
  [[nodiscard]] bool is_writable() const { return !write_error_; }

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

 private:
  [[nodiscard]] TimePoint get_write_time() const;
  StateUpdate take_update(bool is_snapshot);
  void start_write(TimePoint now);
  void mark_unwritable(const Error& error);
  void finish_write(TimePoint now, const Expected<>& result);
  void call_handlers(std::size_t count, const Expected<>& result);

  RandomSource& random_;
  std::function<void(TruckState&)> write_handler_;
  std::shared_ptr<StateJournal> journal_;  // A job's while `is_writing_`.
  AgentState state_;
  std::set<std::uint64_t> volatile_records_;
  std::set<std::uint64_t> changed_records_;
  std::set<std::string> changed_observations_;
  std::set<std::string> changed_submissions_;
  std::set<std::string> changed_copy_coverages_;
  bool have_documents_changed_ = false;
  bool have_requests_changed_ = false;
  bool has_changes_ = true;

  std::vector<std::weak_ptr<SyncHandler>> requests_;
  std::size_t covered_request_count_ = 0;  // By the running write.
  bool is_writing_ = false;
  TimePoint write_deadline_ = kNever;
  std::optional<Expected<>> write_result_;
  std::optional<TimePoint> last_write_time_;
  unsigned remaining_retry_count_ = 0;
  std::optional<Error> write_error_;
  upload::JobScope jobs_;
};

}  // namespace haul::agent
