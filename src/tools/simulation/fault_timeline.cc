#include "tools/simulation/fault_timeline.h"

#include "tools/simulation/random_draw.h"

namespace haul::simulation {

void FaultTimeline::log_event(const std::string& description) {
  log_ += fmt::format("{:10.6f} s  {}\n", to_seconds(world_.get_time().time_since_epoch()),
                      description);
}

TimePoint FaultTimeline::begin_fault(const std::string& description, std::function<void()> undo,
                                     Duration min_duration, Duration max_duration) {
  const Duration duration = draw_log_uniform(random_, min_duration, max_duration);
  log_event(fmt::format("{}, for {:.6f} s", description, to_seconds(duration)));
  pending_undos_[++fault_count_] = std::move(undo);
  world_.get_scheduler().call_after(duration, [this, number = fault_count_] { end_fault(number); });
  return world_.get_time() + duration;
}

void FaultTimeline::end_faults() {
  while (!pending_undos_.empty()) end_fault(pending_undos_.begin()->first);
}

void FaultTimeline::end_fault(std::uint64_t number) {
  if (const auto undo = pending_undos_.extract(number)) undo.mapped()();
}

}  // namespace haul::simulation
