#include "admin/client/json_fields.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "base/text.h"

namespace haul::admin {

std::string format_field(const Json& object, const char* name) {
  const auto field = object.find(name);
  if (field == object.end() || field->is_null()) return "-";
  const std::string text =
      field->is_string() ? escape_unprintable(field->get<std::string>()) : dump_json(*field);
  return text.empty() ? "-" : text;
}

std::string format_size_field(const Json& object, const char* name) {
  return object.contains(name) ? format_byte_count(object.at(name)) : "-";
}

tls::UnixTime get_time_field(const Json& object, const char* name) {
  return absl::ToUnixSeconds(
      parse_time(object.at(name).get<std::string>()).value_or(absl::UnixEpoch()));
}

std::string format_name_field(const Json& object) {
  return escape_unprintable(object.contains("name_hex")
                                ? absl::HexStringToBytes(object.at("name_hex").get<std::string>())
                                : object.at("name").get<std::string>());
}

std::string format_labels_field(const Json& object) {
  upload::Labels labels;
  for (const auto& item : object.at("labels").items()) labels.push_back({item.key(), item.value()});
  return labels.empty() ? "-" : escape_unprintable(upload::format_labels(labels));
}

}  // namespace haul::admin
