// Converts between the internal Expected and the public Exception.
#pragma once

#include "base/error.h"
#include "haul/exception.h"

namespace haul::library {

template <typename Value>
Value get_value_or_throw(Expected<Value> result) {
  if (!result) {
    throw Exception(static_cast<Exception::Kind>(result.error().kind), result.error().message);
  }
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

// Calls `function`, and returns the Exception that it throws as an error.
template <typename Function>
Expected<> catch_exception(Function function) {
  try {
    function();
    return {};
  } catch (const Exception& exception) {
    return make_unexpected(Error{static_cast<ErrorKind>(exception.get_kind()), exception.what()});
  }
}

}  // namespace haul::library
