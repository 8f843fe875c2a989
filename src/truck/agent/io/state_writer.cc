#include "truck/agent/io/state_writer.h"

#include <spdlog/spdlog.h>

namespace haul::agent {
namespace {

constexpr Duration kMinSaveInterval = 100ms;
constexpr Duration kMaxSaveInterval = 60s;

}  // namespace

bool StateWriter::is_save_due(TimePoint now, const LinkBudget& budget) const {
  return pending_save_count_ == 0 && budget.has_unsaved_bytes() &&
         now - last_save_time_ >= (budget.needs_saving() ? kMinSaveInterval : kMaxSaveInterval);
}

void StateWriter::save_state(TimePoint now, AgentState state, Handler handler) {
  last_save_time_ = now;
  ++pending_save_count_;
  worker_.submit(
      loop_, [this, state = std::move(state)] { return store_.save_state(state); },
      [this, handler = std::move(handler)](const Expected<>& result) {
        --pending_save_count_;
        if (std::exchange(was_state_saved_, result.has_value()) && !result) {
          spdlog::error("link usage will not survive a restart: {}", result.error().message);
        }
        if (handler) handler(result);
      });
}

}  // namespace haul::agent
