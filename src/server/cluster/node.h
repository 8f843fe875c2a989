// One server of a cluster: a replica of some trucks, and an entry point for all of them.
#pragma once

#include <functional>
#include <memory>

#include "base/random.h"
#include "base/task.h"
#include "server/cluster/messages.h"
#include "server/cluster/node_config.h"
#include "server/storage/store.h"

namespace haul::cluster {

// The store's metadata has this key if, and only if, it belongs to a cluster.
inline constexpr const char* kMetadataKey = "cluster";

// May drop messages. Never receives one for this server itself.
using PeerSink = std::function<void(ServerId recipient, PeerMessage message)>;

// Sans-I/O and single-threaded; the store is a separate Task on the same thread. Inputs are queued,
// and sinks and callbacks run inside process(). The store must outlive the node and must not be
// processed after the node's destruction. The node sets the store's reply sink. Until a map is
// known, everything is unavailable.
class Node final : public Task, public storage::Catalog {
 public:
  // Starts a new incarnation, so `random` must not repeat an earlier run's values. Fails if the
  // store belongs to a single server or to a server of another name.
  static Expected<std::unique_ptr<Node>> create(NodeConfig config, storage::Store& store,
                                                RandomSource& random, TimePoint now,
                                                PeerSink peer_sink);
  ~Node() override;

  void set_reply_sink(storage::IngestReplySink sink);
  void handle_request(storage::IngestRequest request);
  // `sender` is compute_server_id() of the authenticated name.
  void handle_peer_message(ServerId sender, PeerMessage message);
  // `map` must have been the latest one at some time after create(): the static file, or a
  // linearizable read of etcd. An older map than the known one changes nothing. Newer maps also
  // arrive from peers.
  Expected<> update_map(const ClusterMap& map);

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

  void find_version(storage::VersionQuery query,
                    storage::Callback<storage::CatalogEntry> callback) override;
  void read_data(storage::CatalogEntry entry, std::uint64_t offset,
                 storage::Callback<SharedBytes> callback) override;
  void list_uploads(storage::ListQuery query,
                    storage::Callback<storage::ListPage> callback) override;
  void remove_upload(std::string truck, std::string name, Sha256Digest sha256,
                     storage::Callback<> callback) override;
  [[nodiscard]] storage::StorageStatistics get_statistics() const override;

  // For the exporter. Succeeds once two replicas have synced `state`.
  void replicate_state(storage::UploadIdentity identity, storage::UploadState state,
                       storage::Callback<> callback);
  [[nodiscard]] Duration get_export_delay(const storage::UploadIdentity& identity) const;

  // Null until a map is known. The object is immutable, so other threads may use it.
  [[nodiscard]] std::shared_ptr<const Placement> get_placement() const;
  // The map's epoch once this server holds every copy that the running handoff gives it, else 0.
  [[nodiscard]] std::uint64_t get_finished_epoch() const;
  [[nodiscard]] NodeStatus get_status() const;

 private:
  struct Components;
  explicit Node(std::unique_ptr<Components> components);

  std::unique_ptr<Components> components_;
};

}  // namespace haul::cluster
