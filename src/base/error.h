// Error values for expected failures, and HAUL_CHECK for internal invariants.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <tl/expected.hpp>

namespace haul {

// The values are sent in messages, so they never change. Those from kUnavailable upward are
// temporary, which also classifies a cause that only a later release defines.
enum class ErrorCause : std::uint8_t {
  kFailed = 0,  // No more specific permanent cause applies.
  kInvalidArgument = 1,
  kNotFound = 2,
  kPermissionDenied = 3,
  kProtocolViolation = 4,
  kDamaged = 5,          // Stored bytes fail their checksum, or are truncated or lost.
  kContentMismatch = 6,  // Bytes differ from those that a hash or a hash state names.
  kRemoved = 7,          // A tombstone covers the attempt.
  kLimitExceeded = 8,
  kWrongCluster = 9,

  kUnavailable = 128,  // No more specific temporary cause applies.
  kTimeout = 129,
  kIo = 130,
  kNoSpace = 131,
  kQuotaExceeded = 132,
  kOverloaded = 133,
  kCancelled = 134,
  kUnsupportedVersion = 135,
};

struct Error {
  ErrorCause cause = ErrorCause::kFailed;
  std::string message;

  // The same operation may succeed later.
  [[nodiscard]] bool is_temporary() const { return cause >= ErrorCause::kUnavailable; }
};

template <typename Value = void, typename Failure = Error>
using Expected = tl::expected<Value, Failure>;
using tl::make_unexpected;

template <typename... Arguments>
tl::unexpected<Error> make_error(ErrorCause cause, fmt::format_string<Arguments...> format,
                                 Arguments&&... arguments) {
  return make_unexpected(Error{cause, fmt::format(format, std::forward<Arguments>(arguments)...)});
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
