// Keeps a server that may have missed a revocation from storing a truck's bytes. Repair would
// otherwise spread what a partitioned server took from a revoked truck.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/fleet/access_control.h"
#include "upload/protocol/ingest.h"

namespace haul::fleet {

// Sans-I/O. Holds a writer's requests until one of the truck's other replicas, which a commit needs
// anyway, and half of all servers have confirmed the revocations. `access` must outlive it, and
// must not run afterwards.
class IngestGate {
 public:
  // Returns the truck's replicas without this server.
  using ReplicaLister = std::function<std::vector<std::string>(const std::string& truck)>;

  IngestGate(AccessControl& access, ReplicaLister list_replicas,
             ingest::IngestRequestSink request_sink, ingest::IngestReplySink reply_sink);

  void handle_request(TimePoint now, ingest::IngestRequest request);
  // Pass every reply of the recipient of `request_sink`.
  void observe_reply(const ingest::IngestReply& reply);

 private:
  struct Writer {
    std::vector<std::string> replicas;
    std::vector<ingest::IngestRequest> held_requests;
    bool has_ended = false;  // By a reply, while it had held requests.
  };

  void forward_request(ingest::IngestRequest request);
  void release_requests(ingest::WriterId writer_id, const Expected<>& result);

  AccessControl& access_;
  ReplicaLister list_replicas_;
  ingest::IngestRequestSink request_sink_;
  ingest::IngestReplySink reply_sink_;
  absl::flat_hash_map<ingest::WriterId, Writer> writers_;
};

}  // namespace haul::fleet
