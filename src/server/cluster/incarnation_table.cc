#include "server/cluster/incarnation_table.h"

namespace haul::cluster {
namespace {

constexpr Duration kProbeInterval = 40ms;

}  // namespace

void IncarnationTable::observe_message(ServerId sender, Incarnation incarnation) {
  if (sender == context_.self) return;
  Peer& peer = peers_[sender];
  if (peer.incarnation == incarnation || (peer.nonce && context_.now < peer.next_probe_time))
    return;
  if (!peer.nonce) peer.nonce = context_.random.draw_u64();
  peer.next_probe_time = context_.now + kProbeInterval;
  context_.send_message(sender, 0, ProbeRequest{*peer.nonce});
}

void IncarnationTable::handle_probe_reply(ServerId sender, Incarnation incarnation,
                                          const ProbeReply& reply) {
  Peer& peer = peers_[sender];
  if (peer.nonce != reply.nonce) return;
  peer.incarnation = incarnation;
  peer.nonce.reset();
}

Incarnation IncarnationTable::get_incarnation(ServerId server) const {
  if (server == context_.self) return context_.incarnation;
  const auto peer = peers_.find(server);
  return peer == peers_.end() ? 0 : peer->second.incarnation;
}

std::vector<KnownIncarnation> IncarnationTable::list_incarnations() const {
  std::vector<KnownIncarnation> known{{context_.self, context_.incarnation}};
  for (const auto& [server, peer] : peers_) known.push_back({server, peer.incarnation});
  return known;
}

}  // namespace haul::cluster
