#include "server/fleet/group_index.h"

#include <algorithm>
#include <tuple>

#include "base/sha256.h"
#include "base/tagged_codec.h"

namespace haul::fleet {
namespace {

constexpr std::size_t kMaxCachedAssignmentCount = 1024;
// With more combinations of replaced labels, a held version counts as known.
constexpr std::size_t kMaxPossibleHashCount = 2048;
constexpr std::size_t kMaxCachedHashSetCount = 64;
constexpr std::int64_t kMaxWriteLeadSeconds = 86'400;

// Of a document's version, which a stolen server key may have forged.
std::uint64_t get_write_seconds(std::uint64_t version) {
  return std::min<std::uint64_t>(version / 1000, UINT32_MAX);
}

std::uint64_t compute_hash(Bytes bytes) {
  return load_big_endian<std::uint64_t>(compute_sha256(bytes).data());
}

// Their hash is even. That of any other content, and each of release 0.3.0, is odd.
bool has_only_fleet_layers(GroupVersion version) {
  return version.hash != 0 && version.hash % 2 == 0;
}

// The more specific selector wins, whatever the order of the writes.
auto get_precedence(const admin::GroupLayer& layer) {
  return std::tuple<std::size_t, const upload::Labels&, bool>(layer.selector.size(), layer.selector,
                                                              layer.percent.has_value());
}

}  // namespace

std::string make_label_key(const std::string& truck, const std::string& label_key) {
  return fmt::format("{}{}/{}", kLabelPrefix, truck, label_key);
}

std::string make_layer_key(const upload::Labels& selector, bool is_rollout) {
  return fmt::format("{}{}{}", kGroupPrefix,
                     to_hex(compute_sha256(to_bytes(upload::format_labels(selector)))),
                     is_rollout ? "/rollout" : "");
}

bool is_in_rollout(const std::string& truck, std::uint32_t percent) {
  return percent >= 100 || compute_hash(to_bytes(truck)) % 100 < percent;
}

std::optional<std::string> GroupIndex::update_document(const Document& document) {
  const std::lock_guard lock(mutex_);
  if (document.key.starts_with(kGroupPrefix)) {
    update_layer(document);
    return "";
  }
  const std::size_t slash_index = document.key.rfind('/');
  if (!document.key.starts_with(kLabelPrefix) || slash_index <= kLabelPrefix.size())
    return std::nullopt;
  std::string truck = document.key.substr(kLabelPrefix.size(), slash_index - kLabelPrefix.size());
  const upload::Label label{document.key.substr(slash_index + 1),
                            std::string(to_string_view(document.content))};
  auto& [labels, versions] = trucks_[truck];
  versions[label.key] = document.version;
  std::erase_if(labels, [&](const upload::Label& other) { return other.key == label.key; });
  if (!label.value.empty()) labels.insert(std::ranges::lower_bound(labels, label), label);
  return truck;
}

void GroupIndex::update_layer(const Document& document) {
  contents_.clear();
  possible_hashes_.clear();
  std::erase_if(layers_, [&](const Layer& layer) { return layer.key == document.key; });
  auto layer = decode_tagged<admin::GroupLayer>(Bytes(document.content));
  if (!layer) return;
  if (layer->start_version == 0) layer->start_version = document.version;
  for (const upload::Label& label : layer->selector) selector_keys_.insert(label.key);
  layers_.insert(std::ranges::upper_bound(layers_, get_precedence(*layer), {}, get_precedence),
                 {*layer, document.key, document.version});
}

void GroupIndex::set_fleet_version(std::uint64_t version) {
  const std::lock_guard lock(mutex_);
  fleet_version_ = std::max(fleet_version_, version);
}

void GroupIndex::set_time(std::int64_t unix_seconds) {
  const std::lock_guard lock(mutex_);
  max_unix_seconds_ = std::max<std::int64_t>(unix_seconds, 0) + kMaxWriteLeadSeconds;
}

bool GroupIndex::Layer::has_ended(std::uint64_t fleet_version) const {
  return text.empty() || (selector.empty() && version <= fleet_version);
}

upload::Labels GroupIndex::get_labels(const std::string& truck) const {
  const std::lock_guard lock(mutex_);
  const auto entry = trucks_.find(truck);
  return entry == trucks_.end() ? upload::Labels() : entry->second.labels;
}

admin::LabelPage GroupIndex::list_trucks(const admin::LabelsQuery& query, std::size_t limit) const {
  admin::LabelPage page;
  const std::lock_guard lock(mutex_);
  auto entry = trucks_.upper_bound(query.cursor);
  for (; entry != trucks_.end() && page.trucks.size() < limit; ++entry) {
    const upload::Labels& labels = entry->second.labels;
    if (!labels.empty() && upload::matches_selector(labels, query.selector))
      page.trucks.push_back({entry->first, labels});
  }
  if (entry != trucks_.end()) page.next = page.trucks.back().name;
  return page;
}

std::vector<admin::GroupLayer> GroupIndex::list_layers() const {
  const std::lock_guard lock(mutex_);
  std::vector<admin::GroupLayer> layers;
  std::ranges::copy_if(layers_, std::back_inserter(layers),
                       [this](const Layer& layer) { return !layer.has_ended(fleet_version_); });
  return layers;
}

std::optional<admin::GroupLayer> GroupIndex::find_layer(const std::string& key) const {
  const std::lock_guard lock(mutex_);
  const auto layer = std::ranges::find(layers_, key, &Layer::key);
  if (layer == layers_.end() || layer->has_ended(fleet_version_)) return std::nullopt;
  return static_cast<const admin::GroupLayer&>(*layer);
}

auto GroupIndex::get_assignment(const std::string& truck, std::uint64_t held_version,
                                std::optional<std::uint64_t> fleet_version) const -> Assignment {
  static const TruckLabels kNoLabels;
  const std::lock_guard lock(mutex_);
  const auto entry = trucks_.find(truck);
  const TruckLabels& truck_labels = entry == trucks_.end() ? kNoLabels : entry->second;
  const auto& [labels, label_versions] = truck_labels;
  // Of the latest write that the truck must receive even if the content is unchanged.
  std::uint64_t order_version = 0;
  for (const auto& [key, version] : label_versions) {
    if (selector_keys_.contains(key)) order_version = std::max(order_version, version);
  }
  std::uint64_t write_version = order_version;
  std::uint64_t fleet_order_version = fleet_version.value_or(fleet_version_);
  bool has_group = false;
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < layers_.size(); ++index) {
    const Layer& layer = layers_[index];
    if (!upload::matches_selector(labels, layer.selector)) continue;
    const bool is_active =
        !layer.has_ended(fleet_version.value_or(fleet_version_)) && layer.stop_cause.empty();
    // Neither a stop nor the fleet's configuration dates the rollout that it withdraws.
    const bool is_withdrawn = !is_active && !layer.text.empty();
    write_version = std::max(write_version, layer.version + (is_withdrawn ? 1000 : 0));
    has_group |= !layer.percent;
    if (layer.selector.empty()) fleet_order_version = std::max(fleet_order_version, layer.version);
    const bool is_included = is_active && is_in_rollout(truck, layer.percent.value_or(100));
    if (is_included) indexes.push_back(index);
    if (is_included || !layer.percent) order_version = std::max(order_version, layer.start_version);
  }
  const Content content = join_layers(indexes);
  const GroupVersion held = GroupVersion::decode(held_version);
  Assignment assignment{{get_write_seconds(write_version), content.hash}, content.bytes};
  if (held.hash != content.hash ||
      (held_version != 0 && held.unix_seconds < get_write_seconds(order_version))) {
    // A later order for the fleet ends a rollout to it, even one that the servers have lost.
    const bool has_ended =
        has_only_fleet_layers(held) && held.unix_seconds < get_write_seconds(fleet_order_version);
    const bool is_known = is_version_known(held, assignment.version, truck_labels, has_group) &&
                          (content.hash == 0 || !has_lost_content(held, truck, truck_labels));
    assignment.relation = has_ended || is_known ? Relation::kDifferent : Relation::kUnknown;
  }
  for (const std::size_t index : indexes) {
    const Layer& layer = layers_[index];
    if (!layer.percent) continue;
    std::uint64_t entry_version = layer.start_version;
    for (const upload::Label& label : layer.selector) {
      if (const auto version = label_versions.find(label.key); version != label_versions.end())
        entry_version = std::max(entry_version, version->second);
    }
    std::vector<std::size_t> other_indexes = indexes;
    std::erase(other_indexes, index);
    assignment.rollouts[layer.key] =
        held.hash == content.hash ||
        (held.hash != 0 && held.unix_seconds >= get_write_seconds(entry_version) &&
         held.hash != join_layers(other_indexes).hash);
  }
  return assignment;
}

bool GroupIndex::is_version_known(GroupVersion held, GroupVersion assigned,
                                  const TruckLabels& truck, bool has_group) const {
  const auto has_layer = [this](auto predicate) { return std::ranges::any_of(layers_, predicate); };
  if (held.unix_seconds > assigned.unix_seconds) {
    // The truck may have left a group during a write of its layer. A future version is forged.
    const auto has_label = [&](const upload::Label& label) {
      return truck.versions.contains(label.key);
    };
    return has_layer([&](const Layer& layer) {
             return get_write_seconds(layer.version) == held.unix_seconds &&
                    std::ranges::all_of(layer.selector, has_label);
           }) ||
           (has_group && held.unix_seconds > max_unix_seconds_);
  }
  // A version from before the first layer is from before a rebuild, or from another cluster. The
  // operator may not have restored the truck's group yet.
  return held.hash == 0 || has_group || has_layer([&](const Layer& layer) {
           return get_write_seconds(layer.creation_version) <= held.unix_seconds;
         });
}

// After a restore, a new label dates the backup's layers later than the held version. The labels
// that it has replaced are unknown, so each of their possible values is tried.
bool GroupIndex::has_lost_content(GroupVersion held, const std::string& truck,
                                  const TruckLabels& truck_labels) const {
  std::vector<std::string> changed_keys;
  bool has_later_label = false;
  for (const auto& [key, version] : truck_labels.versions) {
    if (!selector_keys_.contains(key) || get_write_seconds(version) < held.unix_seconds) continue;
    changed_keys.push_back(key);
    has_later_label |= get_write_seconds(version) > held.unix_seconds;
  }
  if (held.hash == 0 || !has_later_label) return false;
  const auto may_have_had_label = [&](const upload::Label& label) {
    return std::ranges::count(changed_keys, label.key) > 0 ||
           std::ranges::count(truck_labels.labels, label) > 0;
  };
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < layers_.size(); ++index) {
    const Layer& layer = layers_[index];
    if (!std::ranges::all_of(layer.selector, may_have_had_label)) continue;
    // The held version may have an earlier text of this layer.
    if (get_write_seconds(layer.version) >= held.unix_seconds) return false;
    if (!layer.text.empty() && layer.stop_cause.empty() &&
        is_in_rollout(truck, layer.percent.value_or(100)))
      indexes.push_back(index);
  }
  const auto [entry, is_new] = possible_hashes_.try_emplace({indexes, changed_keys});
  if (is_new) add_possible_hashes(indexes, changed_keys, entry->second);
  const bool is_lost =
      entry->second.size() <= kMaxPossibleHashCount && !entry->second.contains(held.hash);
  if (possible_hashes_.size() > kMaxCachedHashSetCount) possible_hashes_.clear();
  return is_lost;
}

void GroupIndex::add_possible_hashes(std::vector<std::size_t> indexes,
                                     std::span<const std::string> keys,
                                     std::multiset<std::uint64_t>& hashes) const {
  if (hashes.size() > kMaxPossibleHashCount) return;
  if (keys.empty()) {
    hashes.insert(join_layers(indexes).hash);
    // The fleet's configuration ends its rollout without a write of that layer.
    if (std::erase_if(indexes,
                      [this](std::size_t index) { return layers_[index].selector.empty(); }))
      hashes.insert(join_layers(indexes).hash);
    return;
  }
  const auto find_value = [&](std::size_t index) {
    const upload::Labels& selector = layers_[index].selector;
    const auto label = std::ranges::find(selector, keys.front(), &upload::Label::key);
    return label == selector.end() ? std::nullopt : std::optional<std::string_view>(label->value);
  };
  std::set<std::optional<std::string_view>> values{std::nullopt};
  for (const std::size_t index : indexes) values.insert(find_value(index));
  for (const auto& value : values) {
    std::vector<std::size_t> matches;
    std::ranges::copy_if(indexes, std::back_inserter(matches), [&](std::size_t index) {
      return !find_value(index) || find_value(index) == value;
    });
    add_possible_hashes(std::move(matches), keys.subspan(1), hashes);
  }
}

auto GroupIndex::join_layers(const std::vector<std::size_t>& indexes) const -> Content {
  if (const auto entry = contents_.find(indexes); entry != contents_.end()) return entry->second;
  Buffer bytes;
  for (const std::size_t index : indexes) {
    if (!bytes.empty()) bytes.push_back(upload::kLayerSeparator);
    bytes.insert(bytes.end(), layers_[index].text.begin(), layers_[index].text.end());
  }
  std::uint64_t hash = bytes.empty() ? 0 : GroupVersion::decode(compute_hash(bytes) >> 16 | 1).hash;
  const auto is_for_fleet = [this](std::size_t index) { return layers_[index].selector.empty(); };
  if (hash != 0 && std::ranges::all_of(indexes, is_for_fleet)) hash = (hash - 1) | 2;
  if (contents_.size() == kMaxCachedAssignmentCount) contents_.clear();
  return contents_[indexes] = {std::make_shared<Buffer>(std::move(bytes)), hash};
}

}  // namespace haul::fleet
