// Reads the query parameters of one request.
#pragma once

#include <absl/strings/numbers.h>

#include <absl/strings/numbers.h>

#include "server/api/requests.h"

namespace haul::admin {

using server::QueryParameters;

inline Expected<std::string> parse_text(std::string_view text) { return std::string(text); }

inline Expected<std::uint64_t> parse_unsigned(std::string_view text) {
  if (std::uint64_t value = 0; absl::SimpleAtoi(std::string(text), &value)) return value;
  return make_error(ErrorCause::kInvalidArgument, "{:?} is not an unsigned integer", text);
}

inline Expected<bool> parse_flag(std::string_view text) {
  if (bool value = false; absl::SimpleAtob(std::string(text), &value)) return value;
  return make_error(ErrorCause::kInvalidArgument, "{:?} is neither true nor false", text);
}

// Splits the parameters of a batch into those of its elements, and parses each. The first of
// `element_names` occurs once for each element, and the others as often or never.
template <typename Value>
Expected<std::vector<Value>> parse_batch(QueryParameters parameters,
                                         std::initializer_list<std::string_view> element_names,
                                         Expected<Value> (*parse_element)(QueryParameters)) {
  const std::size_t count = parameters.count(*element_names.begin());
  if (count == 0 || count > kMaxBatchCount) {
    return make_error(ErrorCause::kInvalidArgument, "parameter {:?}: it must occur 1 to {} times",
                      *element_names.begin(), kMaxBatchCount);
  }
  std::vector<QueryParameters> elements(count);
  for (const std::string_view name : element_names) {
    if (!parameters.contains(name)) continue;
    if (parameters.count(name) != count) {
      return make_error(ErrorCause::kInvalidArgument,
                        "parameter {:?}: it must occur as often as {:?}", name,
                        *element_names.begin());
    }
    for (QueryParameters& element : elements)
      element.insert(parameters.extract(parameters.lower_bound(name)));
  }
  std::vector<Value> values;
  for (QueryParameters& element : elements) {
    element.insert(parameters.begin(), parameters.end());
    Expected<Value> value = parse_element(std::move(element));
    HAUL_TRY(value);
    values.push_back(std::move(*value));
  }
  return values;
}

// Consumes parameters and keeps the first error.
class ParameterReader {
 public:
  explicit ParameterReader(QueryParameters parameters) : parameters_(std::move(parameters)) {}

  // Leaves `target` unchanged if the parameter is absent.
  template <typename Target, typename Parser>
  void read_optional(std::string_view name, Target& target, Parser parse) {
    const auto parameter = parameters_.find(name);
    if (parameter == parameters_.end()) return;
    if (parameters_.count(name) > 1) report_error(name, "it is repeated");
    if (auto value = parse(parameter->second)) {
      target = std::move(*value);
    } else {
      report_error(name, value.error().message);
    }
    parameters_.erase(parameter);
  }

  template <typename Target, typename Parser>
  void read_required(std::string_view name, Target& target, Parser parse) {
    if (!parameters_.contains(name)) report_error(name, "it is required");
    read_optional(name, target, parse);
  }

  Expected<> finish_reading() {
    if (!parameters_.empty()) report_error(parameters_.begin()->first, "it is unknown");
    return result_;
  }

 private:
  void report_error(std::string_view name, std::string_view cause) {
    if (!result_) return;
    result_ = make_error(ErrorCause::kInvalidArgument, "parameter {:?}: {}", name, cause);
  }

  QueryParameters parameters_;
  Expected<> result_;
};

}  // namespace haul::admin
