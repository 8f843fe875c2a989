// Reads the members of long lists, for which nlohmann::json is too slow. A member of another type
// counts as absent.
#pragma once

#include <rapidjson/document.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace haul::admin {

using JsonValue = rapidjson::Value;

// Null if it is absent.
const JsonValue& get_member(const JsonValue& object, std::string_view name);
// Each is empty or 0 if the value has another type.
JsonValue::ConstArray get_array(const JsonValue& value);
JsonValue::ConstObject get_object(const JsonValue& value);
std::string get_text(const JsonValue& value);
std::uint64_t get_number(const JsonValue& value);

// A string or a number, for a terminal; "-" if it is absent, null or empty.
std::string format_member(const JsonValue& object, std::string_view name);
std::string format_size_member(const JsonValue& object, std::string_view name);
// On one line.
std::string dump_value(const JsonValue& value);

}  // namespace haul::admin
