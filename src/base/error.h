// Error values for expected failures, and HAUL_CHECK for internal invariants.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <tl/expected.hpp>

namespace haul {

// Each value is the exit code of a command that ends with this kind of error.
enum class ErrorKind : std::uint8_t { kPermanent = 1, kUsage = 2, kNotFound = 3, kTemporary = 75 };

struct Error {
  ErrorKind kind = ErrorKind::kPermanent;
  std::string message;
};

template <typename Value = void, typename Failure = Error>
using Expected = tl::expected<Value, Failure>;
using tl::make_unexpected;

template <typename... Arguments>
tl::unexpected<Error> make_error(ErrorKind kind, fmt::format_string<Arguments...> format,
                                 Arguments&&... arguments) {
  return make_unexpected(Error{kind, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

[[noreturn]] void fail_check(const char* condition, const char* file, int line);

}  // namespace haul

// Aborts in every build type. Never use it on input that a peer or a file controls.
#define HAUL_CHECK(condition) \
  (__builtin_expect(!!(condition), 1) ? void() : ::haul::fail_check(#condition, __FILE__, __LINE__))

// Returns the error of `expression`, an Expected, from the calling function.
#define HAUL_TRY(expression)                              \
  do {                                                    \
    if (auto&& try_result = (expression); !try_result) {  \
      return ::haul::make_unexpected(try_result.error()); \
    }                                                     \
  } while (false)
