#include "server/fleet/group_service.h"

#include <fmt/format.h>

#include <set>

#include "base/tagged_codec.h"
#include "base/text.h"
#include "server/fleet/configuration_keys.h"

namespace haul::fleet {
namespace {

using admin::GroupLayer;

constexpr std::size_t kLabelPageSize = 4096;
// Above it, one notification for all trucks replaces those for each.
constexpr std::size_t kMaxNamedTruckCount = 1024;
constexpr std::size_t kMaxLayerCount = 512;
// Of all layers, since one truck may match each.
constexpr std::size_t kMaxLayersSize = upload::kMaxTruckDocumentSize - kMaxLayerCount;

std::string make_fleet_configuration_key() {
  return format_order_key({upload::DocumentKind::kFleetConfiguration});
}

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
  replicator_.read_documents(prefix, [this, change,
                                      callback = std::move(callback)](const Expected<>& result) {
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
      // The time of the truck's configuration must not fall when it leaves a group.
      const std::uint64_t min_version = index_.get_assignment(truck).version.unix_seconds * 1000;
      for (const auto& [key, value] : change.labels) {
        documents.push_back(orders_.make_document(make_label_key(truck, key), to_bytes(value)));
        documents.back().version = std::max(documents.back().version, min_version);
      }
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

void GroupService::read_layers(ResultCallback callback) {
  replicator_.read_documents(std::string(kGroupPrefix),
                             [this, callback = std::move(callback)](const Expected<>& result) {
                               if (!result) return callback(result);
                               replicator_.read_documents(make_fleet_configuration_key(), callback);
                             });
}

void GroupService::list_layers(Callback<Layers> callback) {
  read_layers([this, callback = std::move(callback)](const Expected<>& result) {
    callback(result.map([this] { return index_.list_layers(); }));
  });
}

void GroupService::check_layer(const GroupLayer& layer, ResultCallback callback) {
  read_layers([this, layer, callback = std::move(callback)](const Expected<>& result) {
    if (!result) return callback(result);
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

bool GroupService::continues_rollout(const GroupLayer& layer) const {
  const auto rollout = index_.find_layer(make_layer_key(layer.selector, /*is_rollout=*/true));
  return layer.percent && rollout && rollout->text == layer.text;
}

// A rollout lies above the configuration that it is to replace, so it could not try their removal.
Expected<> GroupService::check_omitted_keys(const GroupLayer& layer) const {
  if (layer.percent.value_or(0) == 0 || continues_rollout(layer)) return {};
  std::string base_text;
  if (!layer.selector.empty()) {
    const auto base = index_.find_layer(make_layer_key(layer.selector, /*is_rollout=*/false));
    if (base) base_text = base->text;
  } else if (const DocumentPtr base = table_.find_document(make_fleet_configuration_key())) {
    base_text = to_string_view(base->content);
  }
  const std::vector<std::string> keys = list_omitted_keys(base_text, layer.text);
  if (keys.empty()) return {};
  return make_error(
      ErrorCause::kInvalidArgument,
      "the file omits {}, which the {}'s present configuration would keep in effect "
      "during the rollout; add each with its new value, or configure without --percent",
      escape_unprintable(fmt::to_string(fmt::join(keys, ", "))),
      layer.selector.empty() ? "fleet" : "group");
}

std::uint64_t GroupService::get_version(const std::string& key) const {
  const DocumentPtr document = table_.find_document(key);
  return document ? document->version : 0;
}

Document GroupService::make_document(GroupLayer layer) const {
  Document document =
      orders_.make_document(make_layer_key(layer.selector, layer.percent.has_value()), {});
  const DocumentPtr previous = table_.find_document(document.key);
  // A GroupVersion counts seconds, and must differ from that of the previous text.
  if (previous) {
    document.version =
        std::max(document.version, previous->version + (continues_rollout(layer) ? 1 : 1000));
  }
  if (layer.selector.empty())
    document.version = std::max(document.version, get_version(make_fleet_configuration_key()) + 1);
  layer.creation_version = layer.start_version = document.version;
  if (previous) {
    const auto previous_layer = decode_tagged<GroupLayer>(Bytes(previous->content));
    if (previous_layer) layer.creation_version = previous_layer->creation_version;
  }
  if (continues_rollout(layer))
    layer.start_version = index_.find_layer(document.key).value().start_version;
  document.content = encode_tagged(layer);
  return document;
}

void GroupService::set_layer(const GroupLayer& layer, Callback<Layers> callback) {
  if (layer.percent == 0U && !layer.text.empty())
    return set_layer({layer.selector, 0}, std::move(callback));
  check_layer(layer, [this, layer, callback = std::move(callback)](const Expected<>& check) {
    const Expected<> validity = check.and_then([&] { return check_limits(layer); }).and_then([&] {
      return check_omitted_keys(layer);
    });
    if (!validity) return callback(make_unexpected(validity.error()));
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
    // This one write also ends the rollout, and a later stop of it.
    const std::uint64_t rollout_version = get_version(make_layer_key({}, /*is_rollout=*/true));
    orders_.set_configuration("", text, std::max(reported_version, rollout_version), callback);
  });
}

void GroupService::confirm_assignments(
    std::function<void(const std::string& truck)> handle_change) {
  if (is_confirming_) return;
  const auto requests =
      std::make_shared<OrderIndex::ConfirmationRequests>(order_index_.take_confirmation_requests());
  if (requests->empty()) return;
  is_confirming_ = true;
  const auto finish = [this, requests,
                       handle_change = std::move(handle_change)](const Expected<>& result) {
    is_confirming_ = false;
    order_index_.finish_confirmation(*requests, result.has_value());
    if (!result) return;
    if (requests->size() > kMaxNamedTruckCount) return handle_change("");
    for (const auto& [truck, held_version] : *requests) handle_change(truck);
  };
  replicator_.read_documents(std::string(kLabelPrefix), [this, finish](const Expected<>& result) {
    result ? read_layers(finish) : finish(result);
  });
}

}  // namespace haul::fleet
