// The alternative to the store's log: one file per upload, whose size is the committed offset and
// which is renamed when complete. It has no checksums, index or recovery, which favours it.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include "base/task.h"
#include "storage/aligned_buffer.h"
#include "storage/ingest.h"
#include "storage/job_queue.h"

namespace haul::storage {

class FilePerUpload final : public Task {
 public:
  FilePerUpload(Executor& executor, std::vector<FileSystem*> directories)
      : jobs_(executor, {}), directories_(std::move(directories)) {}

  void set_reply_sink(IngestReplySink sink) { sink_ = std::move(sink); }

  void handle_request(IngestRequest request) {
    Upload& upload = uploads_[request.writer_id];
    if (const auto* open = std::get_if<OpenRequest>(&request.body)) {
      upload.copy = std::make_shared<Copy>(Copy{open->identity, std::to_string(request.writer_id)});
      return;
    }
    SharedBytes& data = std::get<AppendRequest>(request.body).data;
    if (upload.chunks.empty()) upload.first_pending_time = jobs_.get_time();
    upload.received_size += data.size();
    upload.pending_size += data.size();
    upload.chunks.push_back(std::move(data));
    schedule_commit(request.writer_id, upload);
  }

  void process(TimePoint now) override {
    jobs_.run_callbacks(now);
    while (!queue_.empty() && queue_.begin()->first <= now) {
      start_commit(queue_.extract(queue_.begin()).value().second);
    }
  }

  [[nodiscard]] TimePoint get_next_deadline() const override {
    if (jobs_.has_callbacks()) return TimePoint{};
    return queue_.empty() ? kNever : queue_.begin()->first;
  }

 private:
  // Used by one job at a time. The load's chunks end on block boundaries, except the last.
  struct Copy {
    UploadIdentity identity;
    std::string name;
    std::shared_ptr<File> file;
    Sha256State hash_state;

    Expected<> commit_chunks(FileSystem& files, const std::vector<SharedBytes>& chunks,
                             std::size_t size) {
      thread_local AlignedBuffer buffer;
      if (buffer.get_bytes().size() < size) buffer = AlignedBuffer(std::bit_ceil(size));
      std::uint8_t* end = buffer.get_bytes().data();
      for (const SharedBytes& chunk : chunks)
        end = std::copy_n(chunk.view.data(), chunk.size(), end);
      const std::uint64_t offset = hash_state.byte_count;
      hash_state.update(buffer.get_bytes().first(size));
      if (!file) file = files.create_file(name).value();
      HAUL_TRY(file->write(offset, buffer.get_bytes().first(round_up(size))));
      HAUL_TRY(file->sync());
      const bool is_complete = hash_state.byte_count == identity.size;
      if (is_complete) {
        HAUL_CHECK(hash_state.compute_digest() == identity.sha256);
        HAUL_TRY(files.rename_file(name, name + ".complete"));
      }
      return offset == 0 || is_complete ? files.sync_directory() : Expected<>();
    }
  };
  struct Upload {
    std::shared_ptr<Copy> copy;
    std::vector<SharedBytes> chunks;
    std::uint64_t received_size = 0;
    std::uint64_t pending_size = 0;
    TimePoint first_pending_time;
    TimePoint due_time = kNever;
    bool is_busy = false;
  };

  void schedule_commit(WriterId id, Upload& upload) {
    if (upload.is_busy || upload.chunks.empty()) return;
    const bool is_due =
        upload.received_size == upload.copy->identity.size || upload.pending_size >= 4 * kMebibyte;
    const TimePoint due_time = upload.first_pending_time + (is_due ? 0ms : 500ms);
    if (due_time == upload.due_time) return;
    queue_.erase({std::exchange(upload.due_time, due_time), id});
    queue_.insert({due_time, id});
  }

  void start_commit(WriterId id) {
    Upload& upload = uploads_[id];
    upload.is_busy = true;
    upload.due_time = kNever;
    const std::uint64_t size = std::exchange(upload.pending_size, 0);
    jobs_.submit([&files = *directories_[id % directories_.size()], copy = upload.copy,
                  chunks = std::exchange(upload.chunks, {}),
                  size] { return copy->commit_chunks(files, chunks, size); },
                 [this, id, &upload, size, end = upload.received_size](const Expected<>& result) {
                   if (!result) return sink_({id, FailedReply{result.error()}});
                   upload.is_busy = false;
                   sink_({id, ReleasedReply{size}});
                   sink_({id, CommittedReply{1, end}});
                   if (end < upload.copy->identity.size) return schedule_commit(id, upload);
                   uploads_.erase(id);
                   sink_({id, CompletedReply{1}});
                 });
  }

  JobQueue jobs_;
  std::vector<FileSystem*> directories_;  // Several, since creating a file locks its directory.
  IngestReplySink sink_;
  absl::node_hash_map<WriterId, Upload> uploads_;
  absl::btree_set<std::pair<TimePoint, WriterId>> queue_;
};

}  // namespace haul::storage
