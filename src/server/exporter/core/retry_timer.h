// When a background step of the exporter runs next, and why it last failed.
#pragma once

#include <spdlog/spdlog.h>

#include <utility>

#include "base/backoff.h"
#include "base/error.h"

namespace haul::exporter {

struct RetryTimer {
  static constexpr ExponentialBackoff kBackoff{.first_delay = 500ms, .max_delay = 10s};

  TimePoint time;  // kNever while the step runs or is not needed.
  std::string failure;
  std::uint64_t consecutive_failure_count = 0;
  std::uint64_t total_failure_count = 0;

  void record_failure(std::string_view step_name, const Error& error, TimePoint now) {
    time = now + kBackoff.get_delay(consecutive_failure_count++);
    ++total_failure_count;
    failure = fmt::format("{} fails: {}", step_name, error.message);
    spdlog::warn("{}", failure);
  }

  void record_success() {
    failure.clear();
    consecutive_failure_count = 0;
  }
};

}  // namespace haul::exporter
