// Connects the components of a node, and routes messages and map changes to them.
#pragma once

#include "server/cluster/core/archive_replica.h"
#include "server/cluster/core/health_monitor.h"
#include "server/cluster/core/resend_limiter.h"
#include "server/cluster/node.h"
#include "server/cluster/policy/intent_takeover.h"
#include "server/cluster/policy/quorum_policy.h"
#include "server/cluster/quorum/entry_service.h"
#include "server/cluster/quorum/quorum_catalog.h"
#include "server/cluster/quorum/version_reader.h"
#include "server/cluster/recovery/age_merger.h"
#include "server/cluster/recovery/catch_up.h"
#include "server/cluster/recovery/change_feed.h"
#include "server/cluster/recovery/cluster_identity.h"
#include "server/cluster/recovery/index_restoration.h"
#include "server/cluster/replica/audit.h"
#include "server/cluster/replica/grant_service.h"
#include "server/cluster/replica/read_service.h"
#include "server/cluster/replica/replica_service.h"
#include "server/cluster/replica/replica_writers.h"
#include "server/cluster/replica/voter.h"

namespace haul::cluster {

struct Node::Components {
  Components(NodeConfig config, storage::Store& store, RandomSource& random, TimePoint now,
             PeerSink sink)
      : context(std::move(config), store, random, now, std::move(sink)) {}

  Expected<> load_metadata();
  Expected<> update_map(const ClusterMap& map);
  void process_inputs(TimePoint now);
  // Brings context.condition up to date, and tells the peers what they cannot wait to learn.
  void update_condition();
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] bool may_lack_copies(TimePoint now) const;
  [[nodiscard]] std::string find_unready_cause() const;

  Context context;
  NodeMetadata metadata{context};
  ArchiveReplica archive_replica{context};
  ClusterIdentity identity{context, metadata};
  CatchUpState catch_up_state{context.self};
  ManifestCursorTable manifest_cursors{context};
  IndexRestoration restoration{context, catch_up_state, metadata};
  LocalCopies copies{context, catch_up_state};
  RepairQueue repairs{context, copies,
                      [this](const VersionKey& key) { return writers.is_being_written(key); }};
  StagingTimeout staging_timeout{context, copies, repairs, [this](const VersionKey& key) {
                                   return writers.is_being_written(key);
                                 }};
  Audit audit{context, catch_up_state, copies, repairs, staging_timeout};
  ReplicaWriters writers{context, copies, repairs};
  ReplicaService replica{context, catch_up_state, copies, repairs};
  GrantService grants{context, copies};
  Voter voter{context, catch_up_state};
  RecentChanges recent_changes{context};
  ChangeFeed change_feed{context, catch_up_state, metadata, manifest_cursors, recent_changes};
  ChangeMerger merger{context, copies};
  CatchUp catch_up{context, catch_up_state, metadata, manifest_cursors, merger};
  AgeMerger age_merger{context, catch_up_state};
  EntryService entry{context};
  QuorumCatalog catalog{context};
  VersionReader version_reader{context};
  ReadService reads{context};
  IntentTakeover takeover{context, catch_up_state};
  RetentionScan retention{context, catch_up_state};
  QuorumPolicy policy{context, retention};
  Router router{context.self};
  HealthMonitor health{context, router};
  bool is_export_yielding = false;

  QueryHandler query_handler;
  std::optional<std::uint64_t> merged_document_epoch;
  std::vector<ingest::IngestRequest> received_requests;
  std::vector<std::pair<ServerId, PeerFrame>> received_frames;

 private:
  // Fails if `map` contradicts the known one. Ignores an older one.
  Expected<> offer_map(ClusterMap map);
  void adopt_map(const ClusterMap& map);
  [[nodiscard]] bool may_trust_map() const;
  // Ends every subscription, and repeats every request, in both directions.
  void restart_exchanges();
  void handle_frame(ServerId sender, PeerFrame& frame);
  void handle_predecessor(ServerId sender, const PeerFrame& frame);
  void resend_requests(ServerId peer);
  void handle_condition(ServerId sender, const ServerCondition& condition);
  void handle_message(ServerId sender, PeerMessage& message);
  void answer_query(const Requester& requester, const QueryRequest& request);
  void run_periodic_work();
  void update_load();
  void update_clocks();
  void update_resumable_state();

  ResendLimiter resends_{std::bind_front(&Components::resend_requests, this)};
  bool has_read_latest_map_ = false;
  std::map<ServerId, std::uint64_t> notified_map_versions_;
  // What the resumable state last depended on: the map's version, the number of stale partitions,
  // and whether the disk was checked and the voter recovered.
  std::tuple<std::uint64_t, std::size_t, bool, bool> resumable_state_inputs_;
  bool has_new_clock_ = false;
  TimePoint next_periodic_time_;
};

}  // namespace haul::cluster
