// Labels trucks, configures groups, and stops a rollout whose trucks roll back.
#pragma once

#include <set>

#include "server/fleet/group_index.h"
#include "server/fleet/order_service.h"

namespace haul::fleet {

// Sans-I/O, with the guarantees of OrderService.
class GroupService {
 public:
  using Layers = std::vector<admin::GroupLayer>;

  // The arguments must outlive the service. `index` follows the table of `replicator`.
  GroupService(const GroupIndex& index, DocumentReplicator& replicator, OrderService& orders)
      : index_(index), replicator_(replicator), orders_(orders) {}

  // Passes the resulting labels.
  void change_labels(const admin::LabelChange& change, Callback<admin::LabelPage> callback);
  void list_labels(const admin::LabelsQuery& query, Callback<admin::LabelPage> callback);
  void list_layers(Callback<Layers> callback);
  // A layer without a percentage also ends the group's rollout. Passes all layers.
  // Precondition: its text is valid.
  void set_layer(const admin::GroupLayer& layer, Callback<Layers> callback);
  // As OrderService::set_configuration(), and likewise ends the rollout to the whole fleet.
  void set_fleet_configuration(const std::string& text, std::uint64_t reported_version,
                               Callback<admin::Configuration> callback);
  // Call it for the reports that this server receives, from trucks or from other servers.
  void record_reports(const std::vector<admin::TruckStatus>& trucks);

 private:
  // The trucks that have finished the trial of one rollout.
  struct Outcomes {
    std::string text;
    std::set<std::string> applied_trucks;
    std::set<std::string> failed_trucks;
  };

  // Succeeds once the index has every layer, unless `layer` repeats a stopped rollout.
  void check_layer(const admin::GroupLayer& layer, ResultCallback callback);
  [[nodiscard]] Expected<> check_limits(const admin::GroupLayer& layer) const;
  [[nodiscard]] Document make_document(const admin::GroupLayer& layer) const;
  void record_outcome(const std::string& rollout_key, const std::string& truck,
                      const upload::DocumentReport& report);

  const GroupIndex& index_;
  DocumentReplicator& replicator_;
  OrderService& orders_;
  std::map<std::string, Outcomes> outcomes_;  // By the key of the rollout.
};

}  // namespace haul::fleet
