// Turns the requests of upload sessions into operations.
#pragma once

#include "server/cluster/quorum/open_admission.h"
#include "server/cluster/quorum/write_operation.h"

namespace haul::cluster {

class EntryService {
 public:
  explicit EntryService(Context& context);

  void set_reply_sink(ingest::IngestReplySink sink) { session_sink_ = std::move(sink); }
  void handle_request(ingest::IngestRequest request) {
    admission_.handle_request(std::move(request));
  }
  // Call it after a batch of requests and replies, so that a small file becomes one message.
  void send_changes();

 private:
  // A suspension within this time of the start is usually short, so a new upload waits for its end.
  static constexpr Duration kStartupPeriod = 10s;

  void apply_request(ingest::IngestRequest request);
  void start_reservation(ingest::WriterId writer_id, const ingest::ReserveRequest& request);
  void report_reservation(ingest::WriterId writer_id, const upload::VersionKey& key,
                          upload::Ordinal ordinal);
  void open_writer(ingest::WriterId writer_id, ingest::OpenRequest request);

  Context& context_;
  const TimePoint start_time_ = context_.now;
  ingest::IngestReplySink session_sink_;
  OpenAdmission admission_{std::bind_front(&EntryService::apply_request, this)};
  WriteResources resources_;
  absl::flat_hash_map<ingest::WriterId, WriteOperation*> writers_;  // Until each starts draining.
};

}  // namespace haul::cluster
