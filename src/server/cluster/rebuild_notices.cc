#include "server/cluster/rebuild_notices.h"

namespace haul::cluster {

void note_rebuild_state(Context& context, ServerId sender, const PeerMessage& message) {
  if (message.is_rebuilding && sender != context.self) {
    context.rebuilding_peers.insert(sender);
  } else {
    context.rebuilding_peers.erase(sender);
  }
}

void send_rebuild_probes(Context& context) {
  const bool is_rebuilding = context.store.get_unavailability().has_value();
  if (!context.placement || (!is_rebuilding && context.rebuilding_peers.empty())) return;
  for (const ServerEntry& server : context.placement->get_map().servers) {
    const ServerId peer = compute_server_id(server.name);
    if (peer != context.self && (is_rebuilding || context.rebuilding_peers.contains(peer))) {
      context.send_message(peer, 0, ProbeRequest{});
    }
  }
}

std::optional<Error> find_rebuild_error(const Context& context) {
  if (context.store.get_unavailability()) return context.store.get_unavailability();
  for (const ServerId peer : context.rebuilding_peers) {
    const ServerEntry* server = context.placement ? context.placement->find_server(peer) : nullptr;
    if (server == nullptr || !server->is_member()) continue;
    return Error{
        ErrorCause::kUnavailable,
        fmt::format("server {} is rebuilding the index from the export target", server->name)};
  }
  return std::nullopt;
}

}  // namespace haul::cluster
