#include "tools/emulator/json_reader.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <set>

namespace haul::emulator {
namespace {

using nlohmann::json;

constexpr int kMaxDepth = 16;
constexpr std::size_t kMaxQuotedSize = 60;

std::string describe_value(const json& value) {
  if (value.is_structured()) return value.is_array() ? "a list" : "an object";
  const std::string text = value.dump(-1, ' ', true);
  return text.size() <= kMaxQuotedSize ? text : text.substr(0, kMaxQuotedSize) + "...";
}

// The library's parser would keep the last of two equal keys, and accept any depth.
class StructureChecker final : public json::json_sax_t {
 public:
  std::string error;

  bool start_object(std::size_t /*size*/) override { return enter_container(); }
  bool start_array(std::size_t /*size*/) override { return enter_container(); }
  bool end_object() override { return leave_container(); }
  bool end_array() override { return leave_container(); }
  bool key(std::string& name) override {
    if (!keys_.back().insert(name).second) {
      error = fmt::format("field {} appears twice in one object", describe_value(name));
    }
    return error.empty();
  }
  bool parse_error(std::size_t /*position*/, const std::string& /*token*/,
                   const json::exception& exception) override {
    const std::string_view message = exception.what();  // Starts with "[json.exception.NAME] ".
    error = fmt::format("invalid JSON: {:.300}", message.substr(message.find(' ') + 1));
    return false;
  }
  bool null() override { return true; }
  bool boolean(bool /*value*/) override { return true; }
  bool number_integer(std::int64_t /*value*/) override { return true; }
  bool number_unsigned(std::uint64_t /*value*/) override { return true; }
  bool number_float(double /*value*/, const std::string& /*text*/) override { return true; }
  bool string(std::string& /*value*/) override { return true; }
  bool binary(json::binary_t& /*value*/) override { return true; }

 private:
  bool enter_container() {
    keys_.emplace_back();
    if (keys_.size() > kMaxDepth) error = fmt::format("nesting exceeds {} levels", kMaxDepth);
    return error.empty();
  }
  bool leave_container() {
    keys_.pop_back();
    return true;
  }

  std::vector<std::set<std::string>> keys_;
};

}  // namespace

Expected<> ObjectReader::read_document(std::string_view text, const Visitor& visit) {
  StructureChecker checker;
  if (!json::sax_parse(text, &checker))
    return make_error(ErrorCause::kInvalidArgument, "{}", checker.error);
  const json document = json::parse(text);
  if (!document.is_object()) {
    return make_error(ErrorCause::kInvalidArgument, "expected a JSON object, got {}",
                      describe_value(document));
  }
  std::string error;
  ObjectReader reader(document, "", error);
  visit(reader);
  reader.reject_unknown_fields();
  if (error.empty()) return {};
  return make_error(ErrorCause::kInvalidArgument, "{}", error);
}

bool ObjectReader::has_field(std::string_view field) { return find_field(field) != nullptr; }

void ObjectReader::require_field(std::string_view field) {
  if (!has_field(field)) report_error(field, "this field is required");
}

void ObjectReader::report_error(std::string_view field, const std::string& problem) {
  if (error_.empty()) error_ = fmt::format("{}{}: {}", prefix_, field, problem);
}

void ObjectReader::read_text(std::string_view field, std::string& target) {
  const json* value = find_field(field);
  if (value == nullptr) return;
  if (!value->is_string()) return report_mismatch(field, "a string", *value);
  target = value->get<std::string>();
}

void ObjectReader::read_bool(std::string_view field, bool& target) {
  const json* value = find_field(field);
  if (value == nullptr) return;
  if (!value->is_boolean()) return report_mismatch(field, "true or false", *value);
  target = value->get<bool>();
}

void ObjectReader::read_number(std::string_view field, NumberRange range, double& target) {
  target = find_number(field, range, false).value_or(target);
}

void ObjectReader::read_numbers(std::string_view field, NumberRange range,
                                std::vector<double>& target) {
  const json* list = find_list(field, kMaxNumberCount);
  for (std::size_t index = 0; list != nullptr && index < list->size(); ++index) {
    const json& value = (*list)[index];
    if (!check_number(fmt::format("{}[{}]", field, index), value, range, false)) return;
    target.push_back(value.get<double>());
  }
}

void ObjectReader::read_unsigned(std::string_view field, std::uint64_t maximum,
                                 std::uint64_t& target) {
  const json* value = find_field(field);
  if (value != nullptr && value->is_number_unsigned() && value->get<std::uint64_t>() <= maximum) {
    target = value->get<std::uint64_t>();
  } else {
    // A double, such as 5e7, represents integers exactly up to 2^53.
    read_integer(field, {0, std::min(static_cast<double>(maximum), 0x1p53)}, target);
  }
}

std::optional<std::size_t> ObjectReader::find_choice(std::string_view field,
                                                     const std::vector<std::string_view>& names) {
  const json* value = find_field(field);
  if (value == nullptr) return std::nullopt;
  if (value->is_string()) {
    const auto& text = value->get_ref<const std::string&>();
    const auto exact_match = std::ranges::find(names, text);
    if (exact_match != names.end()) return exact_match - names.begin();
    const auto is_similar = [&text](std::string_view name) {
      return absl::EqualsIgnoreCase({name.data(), name.size()}, absl::StripAsciiWhitespace(text));
    };
    if (std::ranges::count_if(names, is_similar) == 1) {
      return std::ranges::find_if(names, is_similar) - names.begin();
    }
  }
  report_mismatch(field, fmt::format("one of [{}]", fmt::join(names, ", ")), *value);
  return std::nullopt;
}

void ObjectReader::visit_object(std::string_view field, const Visitor& visit) {
  if (const json* value = find_field(field)) visit_child(std::string(field), *value, visit);
}

void ObjectReader::visit_list(std::string_view field, std::size_t max_count, const Visitor& visit) {
  const json* list = find_list(field, max_count);
  for (std::size_t index = 0; list != nullptr && index < list->size(); ++index) {
    visit_child(fmt::format("{}[{}]", field, index), (*list)[index], visit);
  }
}

void ObjectReader::visit_members(
    std::string_view field, std::size_t max_count,
    const std::function<void(const std::string& name, ObjectReader&)>& visit) {
  const json* value = find_field(field);
  if (value == nullptr) return;
  if (!value->is_object() || value->size() > max_count) {
    return report_mismatch(field, fmt::format("an object with at most {} members", max_count),
                           *value);
  }
  for (const auto& member : value->items()) {
    visit_child(fmt::format("{}[{}]", field, describe_value(member.key())), member.value(),
                [&](ObjectReader& reader) { visit(member.key(), reader); });
  }
}

const json* ObjectReader::find_field(std::string_view field) {
  if (std::ranges::find(known_fields_, field) == known_fields_.end()) {
    known_fields_.push_back(field);
  }
  const auto value = object_.find(field);
  return value == object_.end() || value->is_null() ? nullptr : &*value;
}

const json* ObjectReader::find_list(std::string_view field, std::size_t max_count) {
  const json* list = find_field(field);
  if (list == nullptr || (list->is_array() && list->size() <= max_count)) return list;
  if (list->is_array()) {
    report_error(field, fmt::format("{} entries exceed the limit of {}", list->size(), max_count));
  } else {
    report_mismatch(field, "a list", *list);
  }
  return nullptr;
}

std::optional<double> ObjectReader::find_number(std::string_view field, NumberRange range,
                                                bool is_integer) {
  const json* value = find_field(field);
  if (value == nullptr || !check_number(field, *value, range, is_integer)) return std::nullopt;
  return value->get<double>();
}

bool ObjectReader::check_number(std::string_view field, const json& value, NumberRange range,
                                bool is_integer) {
  if (value.is_number()) {
    const auto number = value.get<double>();
    if (number >= range.minimum && number <= range.maximum &&
        (!is_integer || number == std::floor(number))) {
      return true;
    }
  }
  report_mismatch(field,
                  fmt::format("{} from {} to {}", is_integer ? "an integer" : "a number",
                              range.minimum, range.maximum),
                  value);
  return false;
}

void ObjectReader::report_mismatch(std::string_view field, const std::string& expected,
                                   const json& value) {
  report_error(field, fmt::format("expected {}, got {}", expected, describe_value(value)));
}

void ObjectReader::visit_child(const std::string& field, const json& value, const Visitor& visit) {
  if (!value.is_object()) return report_mismatch(field, "an object", value);
  if (!error_.empty()) return;
  ObjectReader reader(value, fmt::format("{}{}.", prefix_, field), error_);
  visit(reader);
  reader.reject_unknown_fields();
}

void ObjectReader::reject_unknown_fields() {
  for (const auto& member : object_.items()) {
    if (std::ranges::find(known_fields_, member.key()) != known_fields_.end()) continue;
    return report_error(
        describe_value(member.key()),
        fmt::format("unknown field; expected one of [{}]", fmt::join(known_fields_, ", ")));
  }
}

}  // namespace haul::emulator
