#include "server/storage/disk_error_log.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace haul::storage {
namespace {

constexpr Duration kMinLogInterval = 10s;

}  // namespace

void DiskErrorLog::record_error(const Error& error) {
  ++(error.cause == ErrorCause::kDamaged ? counters_.checksum_failure_count
                                         : counters_.disk_error_count);
  CauseState& state = causes_[error.cause];
  ++state.unlogged_count;
  if (jobs_.get_time() < state.next_log_time) return;
  state.next_log_time = jobs_.get_time() + kMinLogInterval;
  spdlog::error("data directory: {} (error_count={})", error.message,
                std::exchange(state.unlogged_count, 0));
}

}  // namespace haul::storage
