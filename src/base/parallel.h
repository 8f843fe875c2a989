// Runs independent blocking calls at once, so that their syncs share commits of the file system.
#pragma once

#include <atomic>
#include <future>
#include <vector>

#include "base/error.h"

namespace haul {

// Calls `function` with each index below `count`, on up to eight threads. Stops at a failure.
template <typename Function>
Expected<> run_in_parallel(std::size_t count, const Function& function) {
  constexpr std::size_t kThreadCount = 8;
  std::atomic<std::size_t> next_index = 0;
  const auto run_calls = [&]() -> Expected<> {
    for (std::size_t index = next_index++; index < count; index = next_index++) {
      if (Expected<> result = function(index); !result) {
        next_index = count;
        return result;
      }
    }
    return {};
  };
  std::vector<std::future<Expected<>>> threads;
  while (threads.size() + 1 < std::min(count, kThreadCount)) {
    threads.push_back(std::async(std::launch::async, run_calls));
  }
  HAUL_TRY(run_calls());
  for (auto& thread : threads) HAUL_TRY(thread.get());
  return {};
}

}  // namespace haul
