#include "server/fleet/group_index.h"

#include <algorithm>
#include <tuple>

#include "base/sha256.h"
#include "base/tagged_codec.h"

namespace haul::fleet {
namespace {

constexpr std::size_t kMaxCachedAssignmentCount = 1024;

std::uint64_t compute_hash(Bytes bytes) {
  return load_big_endian<std::uint64_t>(compute_sha256(bytes).data());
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
  return compute_hash(to_bytes(truck)) % 100 < percent;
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
  upload::Labels& labels = labels_[truck];
  std::erase_if(labels, [&](const upload::Label& other) { return other.key == label.key; });
  if (!label.value.empty()) labels.insert(std::ranges::lower_bound(labels, label), label);
  if (labels.empty()) labels_.erase(truck);
  return truck;
}

void GroupIndex::update_layer(const Document& document) {
  assignments_.clear();
  std::erase_if(layers_, [&](const Layer& layer) { return layer.key == document.key; });
  const auto layer = decode_tagged<admin::GroupLayer>(Bytes(document.content));
  if (!layer || layer->text.empty()) return;
  layers_.insert(std::ranges::upper_bound(layers_, get_precedence(*layer), {}, get_precedence),
                 {*layer, document.key});
}

upload::Labels GroupIndex::get_labels(const std::string& truck) const {
  const std::lock_guard lock(mutex_);
  const auto entry = labels_.find(truck);
  return entry == labels_.end() ? upload::Labels() : entry->second;
}

admin::LabelPage GroupIndex::list_trucks(const admin::LabelsQuery& query, std::size_t limit) const {
  admin::LabelPage page;
  const std::lock_guard lock(mutex_);
  auto entry = labels_.upper_bound(query.cursor);
  for (; entry != labels_.end() && page.trucks.size() < limit; ++entry) {
    if (upload::matches_selector(entry->second, query.selector))
      page.trucks.push_back({entry->first, entry->second});
  }
  if (entry != labels_.end()) page.next = page.trucks.back().name;
  return page;
}

std::vector<admin::GroupLayer> GroupIndex::list_layers() const {
  const std::lock_guard lock(mutex_);
  return {layers_.begin(), layers_.end()};
}

std::optional<admin::GroupLayer> GroupIndex::find_layer(const std::string& key) const {
  const std::lock_guard lock(mutex_);
  const auto layer = std::ranges::find(layers_, key, &Layer::key);
  if (layer == layers_.end()) return std::nullopt;
  return static_cast<const admin::GroupLayer&>(*layer);
}

auto GroupIndex::get_assignment(const std::string& truck) const
    -> std::shared_ptr<const Assignment> {
  const upload::Labels labels = get_labels(truck);
  const std::lock_guard lock(mutex_);
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < layers_.size(); ++index) {
    const Layer& layer = layers_[index];
    if (upload::matches_selector(labels, layer.selector) && layer.stop_cause.empty() &&
        (!layer.percent || is_in_rollout(truck, *layer.percent)))
      indexes.push_back(index);
  }
  if (const auto entry = assignments_.find(indexes); entry != assignments_.end())
    return entry->second;
  const auto assignment = std::make_shared<Assignment>();
  Buffer content;
  for (const std::size_t index : indexes) {
    const Layer& layer = layers_[index];
    if (!content.empty()) content.push_back(upload::kLayerSeparator);
    content.insert(content.end(), layer.text.begin(), layer.text.end());
    if (layer.percent) assignment->rollout_keys.push_back(layer.key);
  }
  // 48 bits, which JSON readers keep exact.
  const std::uint64_t version = content.empty() ? 0 : (compute_hash(content) >> 16) | 1;
  assignment->document = std::make_shared<upload::TruckDocument>(upload::TruckDocument{
      {upload::DocumentKind::kGroupConfiguration, version}, std::move(content)});
  if (assignments_.size() == kMaxCachedAssignmentCount) assignments_.clear();
  return assignments_[indexes] = assignment;
}

}  // namespace haul::fleet
