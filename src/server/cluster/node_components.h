// Connects the components of a node, and routes messages and map changes to them.
#pragma once

#include "server/cluster/audit.h"
#include "server/cluster/catch_up.h"
#include "server/cluster/change_feed.h"
#include "server/cluster/entry_service.h"
#include "server/cluster/node.h"
#include "server/cluster/replica_service.h"

namespace haul::cluster {

struct Node::Components {
  Components(NodeConfig config, storage::Store& store, RandomSource& random, TimePoint now,
             PeerSink sink);

  Expected<> load_metadata();
  // Fails if `map` contradicts the known one. Ignores an older one.
  Expected<> offer_map(const ClusterMap& map);
  void post_message(ServerId sender, PeerMessage message);
  void run_periodic_work();
  void send_messages();
  [[nodiscard]] bool has_unsent_messages() const { return !unsent_messages_.empty(); }

  Context context;
  NodeMetadata metadata{context};
  IncarnationTable incarnations{context};
  Currency currency{context.self};
  LocalCopies copies{context, [this](const LocalCopy& copy) { replica.mark_changed(copy); }};
  RepairQueue repairs{context, copies};
  Audit audit{context, currency, copies, repairs};
  ReplicaService replica{context, currency, incarnations, copies, repairs};
  ChangeFeed change_feed{context, currency, incarnations, metadata};
  CatchUp catch_up{context, currency, metadata, copies};
  EntryService entry{context};
  TimePoint next_periodic_time;

 private:
  void adopt_map(const ClusterMap& map);
  void handle_message(ServerId sender, PeerMessage& message);
  bool handle_control_message(ServerId sender, const PeerMessage& message);
  void reconcile_maps(ServerId peer, std::uint64_t peer_map_version);

  PeerSink peer_sink_;
  std::vector<std::pair<ServerId, PeerMessage>> unsent_messages_;
  std::map<ServerId, TimePoint> next_map_message_times_;
  TimePoint next_expiry_time_;
};

}  // namespace haul::cluster
