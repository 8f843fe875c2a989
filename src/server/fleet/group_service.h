// Labels trucks, configures groups, and confirms their configurations for delivery.
#pragma once

#include "server/fleet/order_index.h"
#include "server/fleet/order_service.h"

namespace haul::fleet {

// Sans-I/O, with the guarantees of OrderService.
class GroupService {
 public:
  using Layers = std::vector<admin::GroupLayer>;

  // The arguments must outlive the service. `index` follows `table`, which is that of `replicator`.
  GroupService(OrderIndex& index, const DocumentTable& table, DocumentReplicator& replicator,
               OrderService& orders)
      : order_index_(index), table_(table), replicator_(replicator), orders_(orders) {}

  // Passes the resulting labels.
  void change_labels(const admin::LabelChange& change, Callback<admin::LabelPage> callback);
  void list_labels(const admin::LabelsQuery& query, Callback<admin::LabelPage> callback);
  void list_layers(Callback<Layers> callback);
  // A layer without a percentage also ends the group's rollout. A new rollout must have every key
  // of the configuration below it. Passes all layers.
  // Precondition: its text is valid.
  void set_layer(const admin::GroupLayer& layer, Callback<Layers> callback);
  // As OrderService::set_configuration(), and likewise ends the rollout to the whole fleet.
  void set_fleet_configuration(const std::string& text, std::uint64_t reported_version,
                               Callback<admin::Configuration> callback);
  // Call it several times a second. Serves the index's requests for a confirmation, and then passes
  // each of their trucks, or an empty name for all, to `handle_change`.
  void confirm_assignments(std::function<void(const std::string& truck)> handle_change);

 private:
  // Succeeds once the index has every layer, and the fleet's configuration.
  void read_layers(ResultCallback callback);
  // Succeeds once the index has every layer, unless `layer` repeats a stopped rollout.
  void check_layer(const admin::GroupLayer& layer, ResultCallback callback);
  [[nodiscard]] Expected<> check_limits(const admin::GroupLayer& layer) const;
  [[nodiscard]] Expected<> check_omitted_keys(const admin::GroupLayer& layer) const;
  [[nodiscard]] bool continues_rollout(const admin::GroupLayer& layer) const;
  [[nodiscard]] std::uint64_t get_version(const std::string& key) const;
  [[nodiscard]] Document make_document(admin::GroupLayer layer) const;

  OrderIndex& order_index_;
  const GroupIndex& index_ = order_index_.get_groups();
  const DocumentTable& table_;
  DocumentReplicator& replicator_;
  OrderService& orders_;
  bool is_confirming_ = false;
};

}  // namespace haul::fleet
