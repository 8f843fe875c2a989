#include "server/cluster/io/server_queries.h"

namespace haul::cluster_runtime {

ServerQueries::ServerQueries(runtime::EventLoop& loop, cluster::OperationId first_id,
                             MessageSink send_message)
    : next_id_(first_id),
      send_message_(std::move(send_message)),
      registration_(loop.add_task(*this)) {}

void ServerQueries::send_query(const std::vector<std::string>& servers, Buffer request,
                               std::function<void(QueryAnswers)> callback) {
  const cluster::OperationId id = next_id_++;
  Query& query = queries_[id] = {.deadline = runtime::read_clock() + kTimeout,
                                 .callback = std::move(callback)};
  for (const std::string& name : servers)
    query.pending_servers[cluster::compute_server_id(name)] = name;
  const cluster::QueryRequest body{SharedBytes::take(std::move(request))};
  for (const auto& [server, name] : query.pending_servers) {
    send_message_(server, {.operation_id = id, .body = body});
  }
}

bool ServerQueries::handle_message(cluster::ServerId sender, const cluster::PeerMessage& message) {
  const cluster::OperationId id = message.operation_id;
  if (const auto* request = std::get_if<cluster::QueryRequest>(&message.body)) {
    if (!handler_) return true;
    handler_(request->payload.view, [this, sender, id](Buffer answer) {
      send_message_(sender, {.operation_id = id,
                             .body = cluster::QueryReply{SharedBytes::take(std::move(answer))}});
    });
    return true;
  }
  const auto* reply = std::get_if<cluster::QueryReply>(&message.body);
  if (reply == nullptr) return false;
  if (const auto entry = queries_.find(id); entry != queries_.end()) {
    Query& query = entry->second;
    if (const auto server = query.pending_servers.extract(sender))
      query.answers[server.mapped()] = reply->payload;
    if (query.pending_servers.empty()) finish_query(id);
  }
  return true;
}

void ServerQueries::finish_query(cluster::OperationId id) {
  const auto entry = queries_.extract(id);
  entry.mapped().callback(std::move(entry.mapped().answers));
}

void ServerQueries::process(TimePoint now) {
  while (get_next_deadline() <= now) finish_query(queries_.begin()->first);
}

TimePoint ServerQueries::get_next_deadline() const {
  return queries_.empty() ? kNever : queries_.begin()->second.deadline;
}

}  // namespace haul::cluster_runtime
