// write_upload_list() of report.h. A list may have millions of entries, so RapidJSON reads it.
#include <rapidjson/document.h>
#include <rapidjson/writer.h>

#include <absl/strings/escaping.h>

#include <future>

#include "admin/client/report.h"
#include "base/text.h"

namespace haul::admin {
namespace {

using rapidjson::Value;

constexpr std::string_view kUploadRow = "{:16}  {:8}  {:>12}  {:>12}  {:64}  {:32}  {:20}  {}\n";

// Null if it is absent.
const Value& get_member(const Value& object, const char* name) {
  static const Value kNull;
  if (!object.IsObject()) return kNull;
  const auto member = object.FindMember(name);
  return member == object.MemberEnd() ? kNull : member->value;
}

std::string get_text(const Value& value) { return {value.GetString(), value.GetStringLength()}; }

std::string format_member(const Value& object, const char* name) {
  const Value& value = get_member(object, name);
  if (value.IsUint64()) return std::to_string(value.GetUint64());
  return value.IsString() ? escape_unprintable(get_text(value)) : "-";
}

std::string_view get_upload_state(const Value& upload) {
  if (get_member(upload, "replicated").IsFalse()) return "one copy";
  if (!get_member(upload, "complete").IsTrue()) return "partial";
  return get_member(upload, "export_key").IsNull() ? "complete" : "exported";
}

std::string format_upload_row(const Value& upload) {
  std::string time = format_member(upload, "modification_time");
  if (const std::size_t fraction = time.find('.'); fraction != std::string::npos) {
    time.replace(fraction, std::string::npos, "Z");
  }
  const Value& name_hex = get_member(upload, "name_hex");
  return fmt::format(kUploadRow, format_member(upload, "truck"), get_upload_state(upload),
                     format_member(upload, "size"), format_member(upload, "committed_offset"),
                     format_member(upload, "sha256"), format_member(upload, "upload_id"), time,
                     name_hex.IsString()
                         ? escape_unprintable(absl::HexStringToBytes(get_text(name_hex)))
                         : format_member(upload, "name"));
}

std::string format_uploads(const Value& uploads, bool is_json) {
  std::string text;
  rapidjson::StringBuffer line;
  for (const Value& upload : uploads.GetArray()) {
    if (is_json) {
      line.Clear();
      rapidjson::Writer writer(line);
      upload.Accept(writer);
      text.append(line.GetString(), line.GetSize()) += '\n';
    } else {
      text += format_upload_row(upload);
    }
  }
  return text;
}

}  // namespace

Expected<> write_upload_list(Client& client, const ListRequest& request, bool is_json,
                             const OutputWriter& write) {
  const auto request_page = [&](const Value& cursor) {
    QueryParameters parameters = to_parameters(request);
    if (cursor.IsString()) parameters.emplace("cursor", get_text(cursor));
    return std::async(std::launch::async, [&client, parameters] {
      return client.send_request("GET", kUploadsPath, parameters);
    });
  };
  std::string header = is_json ? ""
                               : fmt::format(kUploadRow, "TRUCK", "STATE", "SIZE", "COMMITTED",
                                             "SHA-256", "UPLOAD ID", "MODIFIED", "NAME");
  for (auto next_page = request_page({}); next_page.valid();) {
    Expected<std::string> response = next_page.get();
    HAUL_TRY(response);
    rapidjson::Document page;
    const Value& uploads = get_member(page.ParseInsitu(response->data()), "uploads");
    if (!uploads.IsArray() || !page.HasMember("next_cursor")) {
      return make_error(ErrorCause::kProtocolViolation,
                        "the server's page of uploads is malformed");
    }
    if (page["next_cursor"].IsString()) next_page = request_page(page["next_cursor"]);
    HAUL_TRY(write(std::exchange(header, {}) + format_uploads(uploads, is_json)));
  }
  return {};
}

}  // namespace haul::admin
