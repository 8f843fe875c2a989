// Turns the requests of upload sessions into write operations.
#pragma once

#include "cluster/context.h"
#include "cluster/send_windows.h"

namespace haul::cluster {

class EntryService {
 public:
  explicit EntryService(Context& context);

  void set_reply_sink(storage::IngestReplySink sink) { session_sink_ = std::move(sink); }
  void handle_request(storage::IngestRequest request);
  // Call it for every UploadReply, also for one whose operation has ended.
  void acknowledge_bytes(ServerId replica, const SendPosition& position);

 private:
  Context& context_;
  SendWindows send_windows_;
  storage::IngestReplySink session_sink_;
  storage::IngestReplySink operation_sink_;
  std::map<storage::WriterId, OperationId> writers_;
};

}  // namespace haul::cluster
