// A client's unfinished uploads: what the servers have committed, the deadline and the events.
#pragma once

#include <list>
#include <map>
#include <memory>

#include "upload/client/client.h"

namespace haul::upload {

struct Commit {
  std::uint64_t generation = 0;
  std::uint64_t offset = 0;

  auto operator<=>(const Commit&) const = default;
};

struct Upload {
  UploadId id = 0;
  std::shared_ptr<Source> source;
  std::uint64_t generation = 0;
  std::uint64_t committed_offset = 0;
  std::uint64_t highest_committed_offset = 0;  // Within `generation`.
  std::uint64_t sent_offset = 0;
  std::uint64_t open_count = 0;
  std::uint32_t restart_count = 0;  // Generations that ended after a commit.

  [[nodiscard]] std::uint64_t get_size() const { return source->get_description().size; }
  [[nodiscard]] Commit get_commit() const { return {generation, committed_offset}; }
};

class UploadQueue {
 public:
  // `ready_handler` is given to each source.
  UploadQueue(Duration progress_timeout, std::function<void()> ready_handler)
      : progress_timeout_(progress_timeout), ready_handler_(std::move(ready_handler)) {}
  ~UploadQueue();

  UploadId add_upload(std::shared_ptr<Source> source);
  // Without an event; also withdraws the upload's undelivered events.
  void cancel_upload(UploadId id);
  Upload* find_upload(UploadId id);
  // The first upload whose id is above `id`, or null.
  Upload* find_next_upload(UploadId id);
  [[nodiscard]] bool is_empty() const { return uploads_.empty(); }
  void set_sent_offset(Upload& upload, std::uint64_t offset);
  // Fills in the upload count and the byte sums.
  void summarize(ClientStatus& status) const;
  [[nodiscard]] std::uint64_t get_unsent_bytes() const { return queued_bytes_ - sent_bytes_; }

  // Each queues an event. `upload` is destroyed by the last three.
  // `known` is what the Open named, and `opened` what the server answered.
  void record_opening(TimePoint now, Upload& upload, const SocketAddress& server, Commit known,
                      Commit opened);
  void record_commit(TimePoint now, Upload& upload, const SocketAddress& server,
                     std::uint64_t generation, std::uint64_t committed_offset);
  void complete_upload(TimePoint now, Upload& upload, const SocketAddress& server,
                       std::uint64_t generation);
  void fail_upload(Upload& upload, const SocketAddress& server, Error error);
  void fail_all_uploads(const Error& error);
  std::optional<UploadEvent> take_event();

  // Starts or stops the deadline, and fails the uploads for which it has passed. `describe_cause`
  // supplies the end of the error message.
  void check_deadline(TimePoint now, bool is_paused,
                      const std::function<std::string()>& describe_cause);
  // An authenticated reply ended an outage; once per deadline, the commit gets time to follow.
  void extend_deadline(TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const;
  [[nodiscard]] TimePoint get_last_progress_time() const { return last_progress_time_; }

 private:
  // Returns true if the offset is a new maximum of its generation.
  bool set_committed_offset(Upload& upload, std::uint64_t generation, std::uint64_t offset);
  void restart_deadline(TimePoint now, const Upload& upload);
  void queue_event(EventKind kind, const Upload& upload, const SocketAddress& server,
                   Error error = {});
  void remove_upload(Upload& upload);

  Duration progress_timeout_;
  std::function<void()> ready_handler_;
  std::map<UploadId, Upload> uploads_;
  UploadId next_id_ = 1;
  std::uint64_t queued_bytes_ = 0;
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t committed_bytes_ = 0;
  std::list<UploadEvent> events_;
  // Progress of any upload restarts the first; only progress of the oldest restarts the second, so
  // that later uploads cannot hide its stall.
  TimePoint queue_deadline_ = kNever;
  TimePoint oldest_deadline_ = kNever;
  bool is_deadline_extended_ = false;
  TimePoint last_progress_time_;
};

}  // namespace haul::upload
