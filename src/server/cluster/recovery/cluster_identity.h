// Finds the cluster id for a disk that has none: in the map, from peers or in the archive. If no
// member has one either, the first member of the map creates it.
#pragma once

#include "server/cluster/recovery/node_metadata.h"

namespace haul::cluster {

// Servers with the same names and peer addresses have created both ids.
[[nodiscard]] bool has_same_origin(const ClusterId& first, const ClusterId& second);

class ClusterIdentity {
 public:
  ClusterIdentity(Context& context, NodeMetadata& metadata)
      : context_(context), metadata_(metadata) {}

  // For a map from the file or from etcd: kWrongCluster if it names another cluster.
  [[nodiscard]] std::optional<Error> find_mismatch(const ClusterMap& map) const;
  // The exporter reads manifests, so a new cluster takes the id of the archive's only cluster, and
  // a single server without records looks for its own id there.
  void prefer_archive_id();
  // Call it after each batch of frames, and periodically.
  void advance_search();

  // Empty until it is durable and will not change in this incarnation.
  [[nodiscard]] std::optional<ClusterId> get_durable_id() const {
    return is_final() && metadata_.is_cluster_id_durable() ? metadata_.get_cluster_id()
                                                           : std::nullopt;
  }
  [[nodiscard]] std::string describe_search() const;
  // As catalog::Coordinator::get_member_tag().
  [[nodiscard]] std::string get_member_tag() const;
  // As catalog::Coordinator::may_replace_cluster().
  [[nodiscard]] bool may_replace_cluster(const catalog::ArchivedCluster& cluster) const;

 private:
  [[nodiscard]] bool is_final() const { return metadata_.get_cluster_id() && !needs_archive_id_; }
  // Their ordinals were granted under the disk's id, so another id's tombstones could cover them,
  // and their tombstones and rules could delete that id's files.
  [[nodiscard]] bool has_records() const { return !context_.store.is_empty(); }
  [[nodiscard]] std::optional<ClusterId> find_peer_id() const;
  // The members that have not shown that they lack an id under this map.
  [[nodiscard]] std::vector<std::string> list_undecided_members() const;
  [[nodiscard]] const ServerEntry& get_founder() const;
  void read_archive_id();
  // Empty if none of `clusters` is this one. Fails if the operator must decide.
  [[nodiscard]] Expected<std::optional<ClusterId>> select_archive_id(
      const std::vector<catalog::ArchivedCluster>& clusters) const;
  void create_id(const std::optional<ClusterId>& archive_id);

  Context& context_;
  NodeMetadata& metadata_;
  bool prefers_archive_id_ = false;
  bool needs_archive_id_ = false;
  TimePoint next_read_time_;  // kNever during a read.
  std::string archive_failure_;
};

}  // namespace haul::cluster
