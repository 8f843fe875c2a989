// The latest known incarnation of each peer.
#pragma once

#include <map>

#include "server/cluster/context.h"

namespace haul::cluster {

// Accepts an incarnation only from the reply to a nonce drawn after the previous acceptance. The
// replier was therefore alive later than its predecessor in the table, so an entry never moves back
// to an earlier run, however long messages are delayed.
class IncarnationTable {
 public:
  explicit IncarnationTable(Context& context) : context_(context) {}

  // Probes `sender` if `incarnation` is not the known one.
  void observe_message(ServerId sender, Incarnation incarnation);
  void handle_probe_reply(ServerId sender, Incarnation incarnation, const ProbeReply& reply);

  [[nodiscard]] Incarnation get_incarnation(ServerId server) const;
  [[nodiscard]] std::vector<KnownIncarnation> list_incarnations() const;

 private:
  struct Peer {
    Incarnation incarnation = 0;
    std::optional<std::uint64_t> nonce;
    TimePoint next_probe_time;
  };

  Context& context_;
  std::map<ServerId, Peer> peers_;
};

}  // namespace haul::cluster
