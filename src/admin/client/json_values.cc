#include "admin/client/json_values.h"

#include <rapidjson/stringbuffer.h>
#include <rapidjson/writer.h>

#include "base/text.h"

namespace haul::admin {

const JsonValue& get_member(const JsonValue& object, std::string_view name) {
  static const JsonValue kNull;
  for (const auto& member : get_object(object)) {
    if (std::string_view(member.name.GetString(), member.name.GetStringLength()) == name)
      return member.value;
  }
  return kNull;
}

JsonValue::ConstArray get_array(const JsonValue& value) {
  static const JsonValue kEmpty(rapidjson::kArrayType);
  return (value.IsArray() ? value : kEmpty).GetArray();
}

JsonValue::ConstObject get_object(const JsonValue& value) {
  static const JsonValue kEmpty(rapidjson::kObjectType);
  return (value.IsObject() ? value : kEmpty).GetObject();
}

std::string get_text(const JsonValue& value) {
  return value.IsString() ? std::string(value.GetString(), value.GetStringLength()) : "";
}

std::uint64_t get_number(const JsonValue& value) {
  return value.IsUint64() ? value.GetUint64() : 0;
}

std::string format_member(const JsonValue& object, std::string_view name) {
  const JsonValue& value = get_member(object, name);
  if (value.IsUint64()) return std::to_string(value.GetUint64());
  if (!value.IsString() || value.GetStringLength() == 0) return "-";
  return escape_unprintable({value.GetString(), value.GetStringLength()});
}

std::string format_size_member(const JsonValue& object, std::string_view name) {
  const JsonValue& value = get_member(object, name);
  return value.IsNumber() ? format_byte_count(value.GetDouble()) : "-";
}

std::string dump_value(const JsonValue& value) {
  thread_local rapidjson::StringBuffer buffer;
  buffer.Clear();
  rapidjson::Writer writer(buffer);
  value.Accept(writer);
  return {buffer.GetString(), buffer.GetSize()};
}

}  // namespace haul::admin
