#include "server/api/json_values.h"

#include "base/sha256.h"
#include "base/text.h"

namespace haul::admin {

server::HttpResponse serialize_response(const Json& body, unsigned status) {
  server::HttpResponse response = server::make_text_response(status, dump_json(body) + '\n');
  response.content_type = "application/json";
  return response;
}

Json to_text_or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json to_time_or_null(absl::Time time) {
  if (time == absl::UnixEpoch()) return {};
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E*SZ", time, absl::UTCTimeZone());
}

// JSON cannot hold invalid UTF-8, which dump_json() replaces with U+FFFD.
void add_name(Json& object, const std::string& name) {
  object["name"] = name;
  if (std::ranges::any_of(name, [](unsigned char byte) { return byte >= 0x80; }) &&
      dump_json(Json(name)).find("\uFFFD") != std::string::npos) {
    object["name_hex"] = to_hex(to_bytes(name));
  }
}

}  // namespace haul::admin
