// The result of an asynchronous call, and the limits of what one call returns.
#pragma once

#include <functional>

#include "base/bytes.h"
#include "base/error.h"

namespace haul::storage {

// Runs once, on the calling thread, never inside the call that received it. It is dropped if the
// callee is destroyed first.
template <typename Value = void>
using Callback = std::function<void(Expected<Value>)>;

inline constexpr std::size_t kMaxPageSize = 1000;
inline constexpr std::size_t kMaxReadSize = 4 * kMebibyte;

}  // namespace haul::storage
