// What the JSON responses of the admin API share. Private to this layer.
#pragma once

#include <absl/time/time.h>

#include <nlohmann/json.hpp>

#include "server/api/http_message.h"

namespace haul::admin {

using Json = nlohmann::ordered_json;

server::HttpResponse serialize_response(const Json& body, unsigned status = 200);
Json to_text_or_null(const std::string& text);
// The epoch stands for an unknown time.
Json to_time_or_null(absl::Time time);
// Sets "name", and "name_hex" if it is not valid UTF-8.
void add_name(Json& object, const std::string& name);

}  // namespace haul::admin
