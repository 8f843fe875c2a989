#include "server/fleet/ingest_gate.h"

namespace haul::fleet {

IngestGate::IngestGate(AccessControl& access, ReplicaLister list_replicas,
                       ingest::IngestRequestSink request_sink, ingest::IngestReplySink reply_sink)
    : access_(access),
      list_replicas_(std::move(list_replicas)),
      request_sink_(std::move(request_sink)),
      reply_sink_(std::move(reply_sink)) {}

void IngestGate::handle_request(TimePoint now, ingest::IngestRequest request) {
  const ingest::WriterId writer_id = request.writer_id;
  if (const auto* open = std::get_if<ingest::OpenRequest>(&request.body)) {
    // If a new map replaces these replicas and they stop, the writer fails and reopens.
    auto replicas = list_replicas_(open->key.truck);
    if (!replicas.empty()) writers_[writer_id].replicas = std::move(replicas);
  }
  const auto position = writers_.find(writer_id);
  if (position == writers_.end()) return request_sink_(std::move(request));
  Writer& writer = position->second;
  if (writer.held_requests.empty() && (std::holds_alternative<ingest::CloseRequest>(request.body) ||
                                       access_.confirm_revocations(now, writer.replicas))) {
    return forward_request(std::move(request));
  }
  writer.held_requests.push_back(std::move(request));
  if (writer.held_requests.size() > 1) return;
  access_.wait_for_revocations(
      now, writer.replicas,
      [this, writer_id, change_count = access_.get_change_count()](Expected<> result) {
        // The requests do not name their certificate, but a revoked truck cannot repeat them.
        if (result && change_count != access_.get_change_count()) {
          result = make_error(ErrorCause::kUnavailable, "the revocations have changed");
        }
        release_requests(writer_id, result);
      });
}

void IngestGate::observe_reply(const ingest::IngestReply& reply) {
  if (!std::holds_alternative<ingest::CompletedReply>(reply.body) &&
      !std::holds_alternative<ingest::FailedReply>(reply.body)) {
    return;
  }
  const auto writer = writers_.find(reply.writer_id);
  if (writer == writers_.end()) return;
  if (writer->second.held_requests.empty()) return writers_.erase(writer);
  writer->second.has_ended = true;
}

void IngestGate::forward_request(ingest::IngestRequest request) {
  if (std::holds_alternative<ingest::CloseRequest>(request.body)) writers_.erase(request.writer_id);
  request_sink_(std::move(request));
}

void IngestGate::release_requests(ingest::WriterId writer_id, const Expected<>& result) {
  Writer& writer = writers_.at(writer_id);
  auto requests = std::exchange(writer.held_requests, {});
  const bool has_ended = writer.has_ended;
  if (result && !has_ended) {
    for (ingest::IngestRequest& request : requests) forward_request(std::move(request));
    return;
  }
  forward_request({writer_id, ingest::CloseRequest{}});
  if (!has_ended)
    reply_sink_({writer_id, ingest::FailedReply{result.error(), /*should_reopen=*/true}});
  for (const ingest::IngestRequest& request : requests) {
    if (const auto* append = std::get_if<ingest::AppendRequest>(&request.body)) {
      reply_sink_({writer_id, ingest::ReleasedReply{append->data.size()}});
    }
  }
}

}  // namespace haul::fleet
