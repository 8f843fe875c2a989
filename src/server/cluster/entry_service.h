// Turns the requests of upload sessions into write operations.
#pragma once

#include "server/cluster/append_batcher.h"
#include "server/cluster/context.h"
#include "server/cluster/send_windows.h"

namespace haul::cluster {

class WriteOperation;

class EntryService {
 public:
  explicit EntryService(Context& context);

  void set_reply_sink(storage::IngestReplySink sink) { session_sink_ = std::move(sink); }
  void handle_request(storage::IngestRequest request);
  // Call it for every UploadReply, also for one whose operation has ended.
  void acknowledge_bytes(ServerId replica, const SendPosition& position);
  void flush_due_appends() { batcher_.flush_due_writers(context_.now); }
  [[nodiscard]] TimePoint get_next_deadline() const { return batcher_.get_next_deadline(); }

 private:
  struct Writer {
    OperationId operation_id = 0;
    std::uint64_t upload_size = 0;
  };

  [[nodiscard]] WriteOperation* find_operation(storage::WriterId writer_id) const;
  void deliver_append(storage::WriterId writer_id, storage::AppendRequest append);

  Context& context_;
  SendWindows send_windows_;
  storage::IngestReplySink session_sink_;
  storage::IngestReplySink operation_sink_;
  AppendBatcher batcher_;
  std::map<storage::WriterId, Writer> writers_;
};

}  // namespace haul::cluster
