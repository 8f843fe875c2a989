#include "server/exporter/core/concurrent_steps.h"

#include <memory>
#include <utility>

namespace haul::exporter {
namespace {

struct ConcurrentSteps : std::enable_shared_from_this<ConcurrentSteps> {
  std::size_t step_count = 0;
  std::size_t max_running_count = 0;
  StepStarter start_step;
  storage::Callback<> callback;
  std::size_t next_index = 0;
  std::size_t running_count = 0;
  bool is_starting = false;  // A step may end inside its start.
  Expected<> result;

  void start_steps() {
    if (std::exchange(is_starting, true)) return;
    while (result && next_index < step_count && running_count < max_running_count) {
      ++running_count;
      start_step(next_index++, [self = shared_from_this()](Expected<> step_result) {
        --self->running_count;
        if (self->result) self->result = std::move(step_result);
        self->start_steps();
      });
    }
    is_starting = false;
    if (running_count == 0) callback(std::move(result));
  }
};

}  // namespace

void run_steps(std::size_t step_count, std::size_t max_running_count, StepStarter start_step,
               storage::Callback<> callback) {
  const auto steps = std::make_shared<ConcurrentSteps>();
  steps->step_count = step_count;
  steps->max_running_count = max_running_count;
  steps->start_step = std::move(start_step);
  steps->callback = std::move(callback);
  steps->start_steps();
}

}  // namespace haul::exporter
