#include "server/api/json_writer.h"

#include <nlohmann/json.hpp>

#include "base/sha256.h"
#include "base/text.h"

namespace haul::admin {
namespace {

constexpr auto kIsSpecial = [] {
  std::array<unsigned char, 256> table{};
  for (std::size_t byte = 0; byte < table.size(); ++byte) {
    table[byte] = byte < ' ' || byte > '~' || byte == '"' || byte == '\\' ? 1 : 0;
  }
  return table;
}();

bool needs_escaping(std::string_view text) {
  unsigned char is_special = 0;
  for (const unsigned char byte : text) is_special |= kIsSpecial[byte];
  return is_special != 0;
}

// RapidJSON cannot replace invalid UTF-8.
std::string quote_bytes(std::string_view text) { return dump_json(nlohmann::json(text)); }

}  // namespace

void JsonWriter::write_string(std::string_view text) {
  if (!needs_escaping(text)) {
    // Writer::String() would copy one byte at a time.
    writer_.RawValue("\"", 1, rapidjson::kStringType);
    *std::ranges::copy(text, buffer_.Push(text.size() + 1)).out = '"';
    return;
  }
  const std::string quoted = quote_bytes(text);
  writer_.RawValue(quoted.data(), quoted.size(), rapidjson::kStringType);
}

void JsonWriter::add_text(std::string_view key, std::string_view text) {
  write_string(key);
  write_string(text);
}

void JsonWriter::add_text_or_null(std::string_view key, std::string_view text) {
  text.empty() ? add_number(key, std::nullopt) : add_text(key, text);
}

void JsonWriter::add_number(std::string_view key, std::optional<std::uint64_t> number) {
  write_string(key);
  number ? writer_.Uint64(*number) : writer_.Null();
}

void JsonWriter::add_flag(std::string_view key, std::optional<bool> flag) {
  write_string(key);
  flag ? writer_.Bool(*flag) : writer_.Null();
}

void JsonWriter::add_time(std::string_view key, absl::Time time) {
  add_text_or_null(key, time == absl::UnixEpoch()
                            ? ""
                            : absl::FormatTime("%Y-%m-%dT%H:%M:%E*SZ", time, absl::UTCTimeZone()));
}

void JsonWriter::add_name(const std::string& name, std::string_view key) {
  add_text(key, name);
  if (needs_escaping(name) && quote_bytes(name).find("\uFFFD") != std::string::npos) {
    add_text(fmt::format("{}_hex", key), to_hex(to_bytes(name)));
  }
}

void JsonWriter::add_texts(std::string_view key, const std::vector<std::string>& texts) {
  write_string(key);
  writer_.StartArray();
  for (const std::string& text : texts) write_string(text);
  writer_.EndArray();
}

server::HttpResponse JsonWriter::finish_response(unsigned status) {
  writer_.EndObject();
  buffer_.Put('\n');
  server::HttpResponse response =
      server::make_text_response(status, {buffer_.GetString(), buffer_.GetSize()});
  response.content_type = "application/json";
  response.failed_elements = std::move(failed_elements_);
  return response;
}

}  // namespace haul::admin
