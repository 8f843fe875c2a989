// Converts between the internal Expected and the public Exception.
#pragma once

#include <system_error>

#include "base/error.h"
#include "haul/exception.h"

namespace haul::library {

inline Exception to_exception(const Error& error) {
  using enum Exception::Kind;
  if (error.cause == ErrorCause::kInvalidArgument) return {kUsage, error.message};
  if (error.cause == ErrorCause::kNotFound) return {kNotFound, error.message};
  return {error.is_temporary() ? kTemporary : kPermanent, error.message};
}

inline Error to_error(const Exception& exception) {
  using enum Exception::Kind;
  const Exception::Kind kind = exception.get_kind();
  if (kind == kUsage) return {ErrorCause::kInvalidArgument, exception.what()};
  if (kind == kNotFound) return {ErrorCause::kNotFound, exception.what()};
  return {kind == kTemporary ? ErrorCause::kUnavailable : ErrorCause::kFailed, exception.what()};
}

template <typename Value>
Value get_value_or_throw(Expected<Value> result) {
  if (!result) throw to_exception(result.error());
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

// Calls `factory`, which returns an Expected. A constructor throws std::system_error if the process
// has no descriptor or thread left.
template <typename Factory>
auto create_or_throw(Factory factory) {
  try {
    return get_value_or_throw(factory());
  } catch (const std::system_error& error) {
    throw Exception(Exception::Kind::kTemporary, error.what());
  }
}

// Calls `function`, and returns the Exception that it throws as an error.
template <typename Function>
Expected<> catch_exception(Function function) {
  try {
    function();
    return {};
  } catch (const Exception& exception) {
    return make_unexpected(to_error(exception));
  }
}

}  // namespace haul::library
