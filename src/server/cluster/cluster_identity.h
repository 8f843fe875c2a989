// Finds the cluster id for a disk that has none: in the map, from peers or in the archive. If no
// member has one either, the first member of the map creates it.
#pragma once

#include "server/cluster/node_metadata.h"

namespace haul::cluster {

class ClusterIdentity {
 public:
  ClusterIdentity(Context& context, NodeMetadata& metadata)
      : context_(context), metadata_(metadata) {}

  // For a map from the file or from etcd: kWrongCluster if it names another cluster.
  [[nodiscard]] std::optional<Error> find_mismatch(const ClusterMap& map) const;
  // The operator asks for the archive's content, so a new cluster or a single server takes its id.
  void prefer_archive_id();
  // Call it after each batch of frames, and periodically.
  void advance_search();

  // Empty until it is durable and will not change in this incarnation.
  [[nodiscard]] std::optional<ClusterId> get_durable_id() const {
    return is_final() && metadata_.is_cluster_id_durable() ? metadata_.get_cluster_id()
                                                           : std::nullopt;
  }
  [[nodiscard]] std::string describe_search() const;

 private:
  [[nodiscard]] bool is_final() const { return metadata_.get_cluster_id() && !needs_archive_id_; }
  [[nodiscard]] std::optional<ClusterId> find_peer_id() const;
  // The members that have not shown that they lack an id under this map.
  [[nodiscard]] std::vector<std::string> list_undecided_members() const;
  [[nodiscard]] const ServerEntry& get_founder() const;
  void read_archive_id();
  void create_id(const std::optional<ClusterId>& archive_id);

  Context& context_;
  NodeMetadata& metadata_;
  bool prefers_archive_id_ = false;
  bool needs_archive_id_ = false;
  TimePoint next_read_time_;  // kNever during a read.
  std::string archive_failure_;
};

}  // namespace haul::cluster
