// The labels of trucks and the configurations of groups, as stored and as the admin API has them.
#pragma once

#include "server/api/http_message.h"
#include "upload/protocol/labels.h"

namespace haul::admin {

inline constexpr std::string_view kLabelsPath = "/v1/labels";
inline constexpr std::string_view kGroupsPath = "/v1/groups";
inline constexpr std::size_t kMaxLabelChangeCount = 3000;  // Trucks times labels, in one request.

// One layer of configuration, for the trucks that match `selector`.
struct GroupLayer {
  upload::Labels selector;
  std::optional<std::uint32_t> percent;  // Set for a rollout, which overrides the group's layer.
  std::string text;                      // An empty one ends the layer.
  std::string stop_cause;                // Empty unless the rollout has stopped.
  // The server sets both, as versions of its document. They are 0 from release 0.3.0.
  std::uint64_t creation_version = 0;  // Of the first write with this selector.
  std::uint64_t start_version = 0;  // Of the first of the consecutive writes of a rollout's text.

  HAUL_FIELDS(selector, percent, text, stop_cause, creation_version, start_version)
  bool operator==(const GroupLayer&) const = default;
};

struct LabelledTruck {
  std::string name;
  upload::Labels labels;
};

struct LabelPage {
  std::vector<LabelledTruck> trucks;  // In the order of names.
  std::string next;                   // Empty on the last page.
};

struct LabelsQuery {
  upload::Labels selector;
  std::string cursor;
};

struct LabelChange {
  std::vector<std::string> trucks;
  upload::Labels labels;  // An empty value deletes the label.
};

// Each fails with kInvalidArgument. A selector is "KEY=VALUE[,...]", and needs all of its labels.
Expected<upload::Labels> parse_selector(std::string_view text);
Expected<LabelsQuery> parse_labels_query(server::QueryParameters parameters);
Expected<LabelChange> parse_label_change(server::QueryParameters parameters);
// Sets `selector` and `percent`.
Expected<GroupLayer> parse_group_layer(server::QueryParameters parameters);

server::HttpResponse make_json_response(const LabelPage& page);
server::HttpResponse make_json_response(const std::vector<GroupLayer>& layers);

}  // namespace haul::admin
