// A client's unfinished uploads: their order, what the servers have committed, the deadline and the
// events.
#pragma once

#include <list>
#include <map>
#include <memory>

#include "upload/client/client.h"
#include "upload/ranges/range_scheduler.h"

namespace haul::upload {

struct Upload {
  UploadId id = 0;
  std::shared_ptr<Source> source;
  StreamRank rank;
  // As the source last reported them; the ordinal may be one that the client reserved.
  std::uint64_t available_size = 0;
  Ordinal ordinal;
  std::optional<Seal> seal;

  std::uint64_t encoded_bytes = 0;
  std::uint64_t generation = 0;
  std::uint64_t confirmed_offset = 0;  // See UploadEvent.
  // Each is the highest of this attempt.
  std::uint64_t committed_offset = 0;
  std::uint64_t recommitted_offset = 0;  // In a Committed message, which may repeat lost bytes.
  std::uint64_t checked_size = 0;        // In a Checked message.
  std::uint64_t staged_offset = 0;       // In a Staged message since the last commit.
  std::uint64_t received_offset = 0;
  std::uint64_t sent_offset = 0;  // The source has been read, or has checked a prefix, up to here.
  std::uint64_t rechecked_bytes = 0;  // The sum of what rewind_check() has subtracted.
  std::uint64_t open_count = 0;
  std::uint32_t removal_count = 0;
  // Requests to open it again since it last advanced, and when that is due.
  std::uint32_t reopen_count = 0;
  TimePoint reopen_time;
  Handle handle = 0;  // 0 while it is not open.
  // See GrowingUploadScheduler.
  std::uint64_t admission_sequence = 0;
  bool is_deferred = false;
  // See SourceDescription::checks_order.
  bool is_order_checked = false;
  bool is_attempt_committed = false;
  // Of any Opened. The replicas that answer a later Open may lack it.
  std::optional<Seal> stored_seal;

  // Lets a check that has started again under a new handle count as progress, within a limit.
  void rewind_check(std::uint64_t size);
  [[nodiscard]] bool needs_order_check() const {
    return source->get_description().checks_order && !is_order_checked;
  }
  [[nodiscard]] std::optional<Seal> get_sendable_seal() const {
    const bool is_held =
        source->get_description().checks_order && !(is_order_checked && is_attempt_committed);
    return is_held || (stored_seal && stored_seal != seal) ? std::nullopt : seal;
  }
  [[nodiscard]] std::uint64_t get_size() const {
    return seal ? seal->size : std::max(available_size, source->get_description().expected_size);
  }
  // A server has something to commit.
  [[nodiscard]] bool is_pending() const {
    return seal || committed_offset < available_size ||
           ((generation == 0 || confirmed_offset < available_size) &&
            source->get_description().opens_at_once);
  }
  // A followed log, or a stream whose version is already ordered.
  [[nodiscard]] bool is_growing() const {
    const SourceDescription& description = source->get_description();
    return !seal && (description.rank == Rank::kLive ||
                     (description.is_single_pass && ordinal.is_assigned()));
  }
};

class UploadQueue {
 public:
  // `change_handler` runs when a source has news.
  UploadQueue(Duration progress_timeout, std::function<void()> change_handler)
      : progress_timeout_(progress_timeout), change_handler_(std::move(change_handler)) {}
  ~UploadQueue();

  UploadId add_upload(std::shared_ptr<Source> source, Priority priority);
  void set_priority(UploadId id, Priority priority);
  // Without an event; also withdraws the upload's undelivered events.
  void cancel_upload(UploadId id);
  // Reads the news of the sources that have any.
  void poll_sources();

  Upload* find_upload(UploadId id);
  [[nodiscard]] const std::map<StreamRank, Upload*>& get_pending_uploads() const {
    return pending_;
  }
  // A subset of the pending uploads.
  [[nodiscard]] const std::map<StreamRank, Upload*>& get_growing_uploads() const {
    return growing_;
  }
  // The first pending upload that is not deferred, or 0.
  [[nodiscard]] UploadId find_first_admitted_id() const;
  [[nodiscard]] bool is_empty() const { return uploads_.empty(); }
  // Rises whenever an upload is added, removed or changed by its source or its priority.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }
  // Fills in the upload count and the byte sums.
  void summarize(ClientStatus& status) const;

  // Each may queue an event. `upload` may be destroyed by all but the first five.
  void record_opening(TimePoint now, Upload& upload, const SocketAddress& server,
                      const Opened& opened);
  void record_commit(TimePoint now, Upload& upload, const SocketAddress& server,
                     std::uint64_t offset);
  void record_check(TimePoint now, Upload& upload, std::uint64_t checked_size);
  void record_staging(TimePoint now, Upload& upload, std::uint64_t staged_offset);
  // The upload is not stalled at the server: more of it has arrived, or its connections failed.
  void clear_overtaking(const Upload& upload);
  // An outage delays every upload, so it must not fail the overtaken one before the others.
  void record_outage() { first_deadline_ = kNever; }
  // Starts a new attempt if the client reserves the ordinals. A fence keeps the bytes, so any
  // number of them is accepted.
  void record_removal(Upload& upload, const SocketAddress& server, const Error& error,
                      bool is_only_fenced);
  void complete_upload(TimePoint now, Upload& upload, const SocketAddress& server);
  void fail_upload(Upload& upload, const SocketAddress& server, Error error);
  void fail_pending_uploads(const Error& error);
  std::optional<UploadEvent> take_event();

  // Starts or stops the deadline, and fails the uploads for which it has passed. `describe_cause`
  // supplies the end of the error message.
  void check_deadline(TimePoint now, bool is_paused,
                      const std::function<std::string()>& describe_cause);
  // An authenticated reply ended an outage; once per deadline, the commit gets time to follow.
  void extend_deadline(TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const {
    return std::min(queue_deadline_, first_deadline_);
  }

 private:
  Expected<> poll_source(Upload& upload);
  void update_pending(Upload& upload);
  void erase_pending(const Upload& upload);
  // Returns true if the offset rose.
  bool raise_committed_offset(TimePoint now, Upload& upload, std::uint64_t offset);
  void restart_deadline(TimePoint now, Upload& upload);
  void queue_event(EventKind kind, const Upload& upload, const SocketAddress& server,
                   Error error = {});
  void remove_upload(Upload& upload);

  Duration progress_timeout_;
  std::function<void()> change_handler_;
  std::map<UploadId, Upload> uploads_;
  std::map<StreamRank, Upload*> pending_;
  std::map<StreamRank, Upload*> growing_;
  std::vector<UploadId> changed_ids_;
  UploadId next_id_ = 1;
  std::uint64_t change_count_ = 0;
  std::list<UploadEvent> events_;
  // Progress of any upload restarts the first deadline; the second runs from when a later upload
  // overtakes the first pending one, so that it cannot hide a stall of that one.
  TimePoint queue_deadline_ = kNever;
  TimePoint first_deadline_ = kNever;
  UploadId first_id_ = 0;
  bool is_deadline_extended_ = false;
};

}  // namespace haul::upload
