#include "server/api/group_protocol.h"

#include <absl/strings/str_split.h>

#include "server/api/json_writer.h"
#include "server/api/parameter_reader.h"

namespace haul::admin {
namespace {

Expected<std::uint32_t> parse_percent(std::string_view text) {
  if (std::uint32_t value = 0; absl::SimpleAtoi(std::string(text), &value) && value <= 100)
    return value;
  return make_error(ErrorCause::kInvalidArgument, "{:?} is not an integer from 0 to 100", text);
}

std::vector<std::string> take_values(QueryParameters& parameters, const std::string& name) {
  std::vector<std::string> values;
  while (const auto parameter = parameters.extract(name)) values.push_back(parameter.mapped());
  return values;
}

}  // namespace

Expected<upload::Labels> parse_selector(std::string_view text) {
  Expected<upload::Labels> selector = upload::parse_labels(absl::StrSplit(std::string(text), ','));
  if (!selector || std::ranges::count(*selector, "", &upload::Label::value) == 0) return selector;
  return make_error(ErrorCause::kInvalidArgument, "the selector {:?} has an empty value", text);
}

Expected<LabelsQuery> parse_labels_query(QueryParameters parameters) {
  LabelsQuery query;
  ParameterReader reader(std::move(parameters));
  reader.read_optional("selector", query.selector, parse_selector);
  reader.read_optional("cursor", query.cursor, parse_text);
  HAUL_TRY(reader.finish_reading());
  return query;
}

Expected<LabelChange> parse_label_change(QueryParameters parameters) {
  const std::vector<std::string> trucks = take_values(parameters, "truck");
  const Expected<upload::Labels> labels = upload::parse_labels(take_values(parameters, "label"));
  HAUL_TRY(labels);
  HAUL_TRY(ParameterReader(std::move(parameters)).finish_reading());
  if (labels->empty() || trucks.empty() || trucks.size() * labels->size() > kMaxLabelChangeCount) {
    return make_error(ErrorCause::kInvalidArgument, "expected 1 to {} pairs of a truck and a label",
                      kMaxLabelChangeCount);
  }
  for (const std::string& truck : trucks) HAUL_TRY(tls::validate_name(truck));
  for (const auto& [key, value] : *labels) {
    if (value.starts_with(' ') || value.ends_with(' ')) {
      return make_error(ErrorCause::kInvalidArgument,
                        "the value {:?} of the label {:?} starts or ends with a space", value, key);
    }
    if (value.find(',') == std::string::npos) continue;
    return make_error(ErrorCause::kInvalidArgument,
                      "the value of the label {:?} has a comma, which separates selectors", key);
  }
  return LabelChange{trucks, *labels};
}

Expected<GroupLayer> parse_group_layer(QueryParameters parameters) {
  GroupLayer layer;
  ParameterReader reader(std::move(parameters));
  reader.read_optional("selector", layer.selector, parse_selector);
  reader.read_optional("percent", layer.percent, parse_percent);
  HAUL_TRY(reader.finish_reading());
  if (layer.percent || !layer.selector.empty()) return layer;
  return make_error(ErrorCause::kInvalidArgument, "expected the parameter selector or percent");
}

server::HttpResponse make_json_response(const LabelPage& page) {
  JsonWriter json;
  json.add_objects("trucks", page.trucks, [](JsonWriter& entry, const LabelledTruck& truck) {
    entry.add_text("name", truck.name);
    entry.add_labels("labels", truck.labels);
  });
  json.add_text_or_null("next_cursor", page.next);
  return json.finish_response();
}

server::HttpResponse make_json_response(const std::vector<GroupLayer>& layers) {
  JsonWriter json;
  json.add_objects("groups", layers, [](JsonWriter& entry, const GroupLayer& layer) {
    entry.add_text("selector", upload::format_labels(layer.selector));
    entry.add_number("percent", layer.percent);
    entry.add_text_or_null("stop_cause", layer.stop_cause);
    entry.add_text("text", layer.text);
  });
  return json.finish_response();
}

}  // namespace haul::admin
