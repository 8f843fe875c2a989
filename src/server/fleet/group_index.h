// The labels of the trucks, and the configuration that its groups give to each. See
// journal/groups.md.
#pragma once

#include <mutex>

#include "server/api/group_protocol.h"
#include "server/fleet/document_table.h"
#include "upload/protocol/documents.h"

namespace haul::fleet {

inline constexpr std::string_view kLabelPrefix = "label/";
inline constexpr std::string_view kGroupPrefix = "group/";

// Each label is a document of its own, so concurrent operators overwrite nothing.
std::string make_label_key(const std::string& truck, const std::string& label_key);
std::string make_layer_key(const upload::Labels& selector, bool is_rollout);
// A truck in one rollout is also in every rollout with at least that percentage.
bool is_in_rollout(const std::string& truck, std::uint32_t percent);

// Thread-safe.
class GroupIndex {
 public:
  struct Assignment {
    upload::TruckDocumentPtr document;      // Of the kind kGroupConfiguration.
    std::vector<std::string> rollout_keys;  // Of its layers.
  };

  // As OrderIndex::update_document(). Ignores other documents.
  std::optional<std::string> update_document(const Document& document);

  [[nodiscard]] upload::Labels get_labels(const std::string& truck) const;
  [[nodiscard]] admin::LabelPage list_trucks(const admin::LabelsQuery& query,
                                             std::size_t limit) const;
  // In rising precedence, without the ended ones.
  [[nodiscard]] std::vector<admin::GroupLayer> list_layers() const;
  [[nodiscard]] std::optional<admin::GroupLayer> find_layer(const std::string& key) const;
  [[nodiscard]] std::shared_ptr<const Assignment> get_assignment(const std::string& truck) const;

 private:
  struct Layer : admin::GroupLayer {
    std::string key;
  };

  void update_layer(const Document& document);

  mutable std::mutex mutex_;
  std::map<std::string, upload::Labels> labels_;  // By truck.
  std::vector<Layer> layers_;                     // As list_layers().
  // By the indexes of their layers.
  mutable std::map<std::vector<std::size_t>, std::shared_ptr<const Assignment>> assignments_;
};

}  // namespace haul::fleet
