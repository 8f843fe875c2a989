// Reads the fields of JSON objects, with range checks and errors that name the field.
#pragma once

#include <functional>
#include <initializer_list>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/time.h"

namespace haul::emulator {

struct NumberRange {
  double minimum = 0;
  double maximum = 0;
};

// Each read_* leaves its target unchanged if the field is absent or null. The readers of one
// document share its first error; after it, the values are unspecified. A field that no call names
// is an error.
class ObjectReader {
 public:
  using Visitor = std::function<void(ObjectReader&)>;

  static Expected<> read_document(std::string_view text, const Visitor& visit);

  bool has_field(std::string_view field);
  void require_field(std::string_view field);
  void report_error(std::string_view field, const std::string& problem);

  void read_text(std::string_view field, std::string& target);
  void read_bool(std::string_view field, bool& target);
  void read_number(std::string_view field, NumberRange range, double& target);
  void read_numbers(std::string_view field, NumberRange range, std::vector<double>& target);
  void read_unsigned(std::string_view field, std::uint64_t maximum, std::uint64_t& target);
  template <typename Integer>
  void read_integer(std::string_view field, NumberRange range, Integer& target) {
    if (const auto value = find_number(field, range, true)) target = static_cast<Integer>(*value);
  }
  // `names` lists the enumerators in the order of their values.
  template <typename Enumeration>
  void read_choice(std::string_view field, const std::vector<std::string_view>& names,
                   Enumeration& target) {
    if (const auto index = find_choice(field, names)) target = static_cast<Enumeration>(*index);
  }
  // Ignores letter case and surrounding whitespace, unless that makes several names match.
  std::optional<std::size_t> find_choice(std::string_view field,
                                         const std::vector<std::string_view>& names);

  void visit_object(std::string_view field, const Visitor& visit);
  // Calls `visit` for each object of a list.
  void visit_list(std::string_view field, std::size_t max_count, const Visitor& visit);
  // Calls `visit` for each member of an object whose values are objects.
  void visit_members(std::string_view field, std::size_t max_count,
                     const std::function<void(const std::string& name, ObjectReader&)>& visit);

 private:
  static constexpr std::size_t kMaxNumberCount = 100'000;

  ObjectReader(const nlohmann::json& object, std::string prefix, std::string& error)
      : object_(object), prefix_(std::move(prefix)), error_(error) {}

  const nlohmann::json* find_field(std::string_view field);
  const nlohmann::json* find_list(std::string_view field, std::size_t max_count);
  std::optional<double> find_number(std::string_view field, NumberRange range, bool is_integer);
  bool check_number(std::string_view field, const nlohmann::json& value, NumberRange range,
                    bool is_integer);
  void report_mismatch(std::string_view field, const std::string& expected,
                       const nlohmann::json& value);
  void visit_child(const std::string& field, const nlohmann::json& value, const Visitor& visit);
  void reject_unknown_fields();

  const nlohmann::json& object_;
  std::string prefix_;
  std::string& error_;
  std::vector<std::string_view> known_fields_;
};

}  // namespace haul::emulator
