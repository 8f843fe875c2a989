#include "server/fleet/group_service.h"

#include <spdlog/spdlog.h>

#include "base/tagged_codec.h"

namespace haul::fleet {
namespace {

using admin::GroupLayer;

constexpr std::size_t kLabelPageSize = 4096;
constexpr std::size_t kMaxLayerCount = 512;
// Of all layers, since one truck may match each.
constexpr std::size_t kMaxLayersSize = upload::kMaxTruckDocumentSize - kMaxLayerCount;
// A truck also rolls back if it loses its coverage during the trial.
constexpr std::size_t kMinStoppingFailurePercent = 10;

Expected<upload::Labels> apply_change(upload::Labels labels, const upload::Labels& changes) {
  std::erase_if(labels, [&](const upload::Label& label) {
    return std::ranges::count(changes, label.key, &upload::Label::key) > 0;
  });
  std::ranges::copy_if(changes, std::back_inserter(labels),
                       [](const upload::Label& label) { return !label.value.empty(); });
  std::ranges::sort(labels);
  HAUL_TRY(upload::validate_labels(labels));
  return labels;
}

}  // namespace

void GroupService::change_labels(const admin::LabelChange& change,
                                 Callback<admin::LabelPage> callback) {
  // The read makes each version higher than every earlier one, whatever the clocks say.
  const std::string prefix = change.trucks.size() == 1 ? make_label_key(change.trucks.front(), "")
                                                       : std::string(kLabelPrefix);
  replicator_.read_documents(
      prefix, [this, change, callback = std::move(callback)](const Expected<>& result) {
        if (!result) return callback(make_unexpected(result.error()));
        admin::LabelPage page;
        std::vector<Document> documents;
        for (const std::string& truck : std::set(change.trucks.begin(), change.trucks.end())) {
          const auto labels = apply_change(index_.get_labels(truck), change.labels);
          if (!labels) {
            return callback(
                make_error(labels.error().cause, "truck {:?}: {}", truck, labels.error().message));
          }
          page.trucks.push_back({truck, *labels});
          for (const auto& [key, value] : change.labels)
            documents.push_back(orders_.make_document(make_label_key(truck, key), to_bytes(value)));
        }
        orders_.write_orders(std::move(documents), bind_value(callback, std::move(page)));
      });
}

void GroupService::list_labels(const admin::LabelsQuery& query,
                               Callback<admin::LabelPage> callback) {
  replicator_.read_documents(
      std::string(kLabelPrefix),
      [this, query, callback = std::move(callback)](const Expected<>& result) {
        callback(result.map([&] { return index_.list_trucks(query, kLabelPageSize); }));
      });
}

void GroupService::list_layers(Callback<Layers> callback) {
  replicator_.read_documents(std::string(kGroupPrefix),
                             [this, callback = std::move(callback)](const Expected<>& result) {
                               callback(result.map([this] { return index_.list_layers(); }));
                             });
}

void GroupService::check_layer(const GroupLayer& layer, ResultCallback callback) {
  list_layers([this, layer, callback = std::move(callback)](const Expected<Layers>& layers) {
    if (!layers) return callback(make_unexpected(layers.error()));
    const auto rollout = index_.find_layer(make_layer_key(layer.selector, /*is_rollout=*/true));
    if (!rollout || rollout->stop_cause.empty() || rollout->text != layer.text) return callback({});
    callback(make_error(ErrorCause::kFailed,
                        "the rollout of this configuration has stopped, since {}; correct the "
                        "file, or first end the rollout with --percent 0",
                        rollout->stop_cause));
  });
}

Expected<> GroupService::check_limits(const GroupLayer& layer) const {
  Layers layers = index_.list_layers();
  std::erase_if(layers, [&](const GroupLayer& other) {
    return other.selector == layer.selector && (other.percent || !layer.percent);
  });
  std::size_t size = layer.text.size();
  for (const GroupLayer& other : layers) size += other.text.size();
  if (layer.text.empty() || (layers.size() < kMaxLayerCount && size <= kMaxLayersSize)) return {};
  return make_error(ErrorCause::kLimitExceeded,
                    "{} configurations of groups would have {} bytes; the limits are {} and {}",
                    layers.size() + 1, size, kMaxLayerCount, kMaxLayersSize);
}

Document GroupService::make_document(const GroupLayer& layer) const {
  return orders_.make_document(make_layer_key(layer.selector, layer.percent.has_value()),
                               encode_tagged(layer));
}

void GroupService::set_layer(const GroupLayer& layer, Callback<Layers> callback) {
  if (layer.percent == 0U && !layer.text.empty())
    return set_layer({layer.selector, 0}, std::move(callback));
  check_layer(layer, [this, layer, callback = std::move(callback)](const Expected<>& check) {
    if (const Expected<> result = check.and_then([&] { return check_limits(layer); }); !result)
      return callback(make_unexpected(result.error()));
    std::vector<Document> documents{make_document(layer)};
    if (!layer.percent) documents.push_back(make_document({layer.selector, 0}));
    orders_.write_orders(std::move(documents), [this, callback](const Expected<>& result) {
      callback(result.map([this] { return index_.list_layers(); }));
    });
  });
}

void GroupService::set_fleet_configuration(const std::string& text, std::uint64_t reported_version,
                                           Callback<admin::Configuration> callback) {
  check_layer({.text = text}, [=, this, callback = std::move(callback)](const Expected<>& check) {
    if (!check) return callback(make_unexpected(check.error()));
    orders_.set_configuration(
        "", text, reported_version, [this, callback](const Expected<admin::Configuration>& result) {
          if (!result || !index_.find_layer(make_layer_key({}, /*is_rollout=*/true)))
            return callback(result);
          orders_.write_orders({make_document({.percent = 0})}, bind_value(callback, *result));
        });
  });
}

void GroupService::record_reports(const std::vector<admin::TruckStatus>& trucks) {
  for (const admin::TruckStatus& truck : trucks) {
    for (const upload::DocumentReport& report : truck.report.documents) {
      if (report.document.kind != upload::DocumentKind::kGroupConfiguration) continue;
      const auto assignment = index_.get_assignment(truck.name);
      if (report.document != assignment->document->id || report.state == "trial") continue;
      for (const std::string& key : assignment->rollout_keys)
        record_outcome(key, truck.name, report);
    }
  }
}

void GroupService::record_outcome(const std::string& rollout_key, const std::string& truck,
                                  const upload::DocumentReport& report) {
  std::optional<GroupLayer> layer = index_.find_layer(rollout_key);
  if (!layer) return;
  Outcomes& outcomes = outcomes_[rollout_key];
  if (outcomes.text != layer->text) outcomes = {layer->text};
  const bool is_applied = report.state == "applied";
  (is_applied ? outcomes.applied_trucks : outcomes.failed_trucks).insert(truck);
  (is_applied ? outcomes.failed_trucks : outcomes.applied_trucks).erase(truck);
  const std::size_t failed_count = outcomes.failed_trucks.size();
  const std::size_t total_count = failed_count + outcomes.applied_trucks.size();
  if (is_applied || 100 * failed_count < kMinStoppingFailurePercent * total_count) return;
  layer->stop_cause = fmt::format("it failed on {} of {} trucks, on {:?} with: {}", failed_count,
                                  total_count, truck, report.error);
  spdlog::warn("stopping the rollout to {:?}: {}", upload::format_labels(layer->selector),
               layer->stop_cause);
  outcomes_.erase(rollout_key);
  // With the lowest version that replaces this rollout, it replaces no later order. After a
  // failure, anti-entropy delivers it.
  replicator_.write_documents({{rollout_key, 0, encode_tagged(*layer)}}, [](const Expected<>&) {});
}

}  // namespace haul::fleet
