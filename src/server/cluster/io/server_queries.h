// Opaque requests to other servers, on an operator's demand. The cluster node takes no part.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "os/runtime/event_loop.h"
#include "server/cluster/messages.h"

namespace haul::cluster_runtime {

// By server name. A server that did not answer in time has no entry.
using QueryAnswers = std::map<std::string, SharedBytes>;
// May drop `respond`, or call it later on the same thread.
using QueryHandler = std::function<void(Bytes request, std::function<void(Buffer)> respond)>;

// Use it on the thread of its loop.
class ServerQueries final : private Task {
 public:
  static constexpr Duration kTimeout = 2s;
  using MessageSink = std::function<void(cluster::ServerId recipient, cluster::PeerMessage)>;

  ServerQueries(runtime::EventLoop& loop, cluster::OperationId first_id, MessageSink send_message);

  void set_handler(QueryHandler handler) { handler_ = std::move(handler); }
  // Precondition: `servers` is not empty.
  void send_query(const std::vector<std::string>& servers, Buffer request,
                  std::function<void(QueryAnswers)> callback);
  // Returns false if the message is for the node.
  bool handle_message(cluster::ServerId sender, const cluster::PeerMessage& message);

 private:
  struct Query {
    TimePoint deadline;
    std::map<cluster::ServerId, std::string> pending_servers;
    QueryAnswers answers;
    std::function<void(QueryAnswers)> callback;
  };

  void finish_query(cluster::OperationId id);
  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

  cluster::OperationId next_id_;
  MessageSink send_message_;
  QueryHandler handler_;
  std::map<cluster::OperationId, Query> queries_;  // Also in the order of their deadlines.
  runtime::EventLoop::Registration registration_;
};

}  // namespace haul::cluster_runtime
