// Answers requests for the bytes of this server's copies, within a bounded memory.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <set>
#include <tuple>

#include "server/cluster/core/context.h"

namespace haul::cluster {

// A peer's read counts from its start until the transport has encoded its reply. Further requests
// wait, so replies never overflow a connection's queue. This server's own reads start at once,
// since their callers hold a lease.
class ReadService {
 public:
  explicit ReadService(Context& context) : context_(context) {}

  // It ignores the duplicate of a request that is not answered yet.
  void handle_request(const Requester& requester, const ReadRequest& request);
  // Call it in each turn. The peer's acknowledgement of a reply causes one.
  void start_waiting_reads();

 private:
  using RequestId = std::tuple<Incarnation, OperationId, std::uint64_t>;

  struct Charge {
    std::uint64_t byte_count = 0;
    std::optional<std::weak_ptr<const void>> reply;  // The owner of its data, once it is sent.
  };
  struct Peer {
    std::deque<std::pair<Requester, ReadRequest>> waiting_requests;
    std::set<RequestId> unanswered_ids;
    std::list<Charge> charges;
    std::uint64_t charged_bytes = 0;
  };

  void start_peer_read(Peer& peer);
  void read_copy(const ReadRequest& request, std::function<void(ReadReply)> callback);

  Context& context_;
  std::map<ServerId, Peer> peers_;  // Only those with requests or charges.
};

}  // namespace haul::cluster
