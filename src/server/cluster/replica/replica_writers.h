// The subscriptions of entry servers to this replica's copies.
#pragma once

#include <absl/container/btree_map.h>

#include "server/cluster/replica/replica_writer.h"

namespace haul::cluster {

class ReplicaWriters {
 public:
  ReplicaWriters(Context& context, const LocalCopies& copies, RepairQueue& repairs)
      : services_{context, copies, repairs} {}

  void handle_request(ServerId sender, OperationId operation_id, WriteRequest request);
  // The store's observer.
  void handle_record(const storage::UploadRecord& record);
  void report_check_progress(const VersionKey& key, std::uint64_t checked_size);
  // The entry server must be told, so that it starts them again.
  void end_subscriptions(ServerId entry_server);
  void send_statuses();

  [[nodiscard]] bool has_subscription(ServerId entry_server) const;
  [[nodiscard]] bool is_being_written(const VersionKey& key) const;
  [[nodiscard]] std::uint64_t get_buffered_bytes() const { return services_.buffered_bytes; }

 private:
  using Writers = absl::btree_map<std::pair<ServerId, OperationId>, std::shared_ptr<ReplicaWriter>>;

  struct KeyHash {
    std::size_t operator()(const VersionKey& key) const { return absl::HashOf(key.tie_fields()); }
  };

  Writers::iterator erase_writer(Writers::iterator position);

  ReplicaWriter::Services services_;
  Writers writers_;
  absl::flat_hash_map<VersionKey, absl::InlinedVector<ReplicaWriter*, 1>, KeyHash> writers_by_key_;
};

}  // namespace haul::cluster
