#include "upload/client/client_driver.h"

namespace haul::upload {

void ClientDriver::process(TimePoint now) {
  // A client that asks to run again at once waits for the next turn if the others have had theirs.
  for (std::size_t count = timers_.size(); count > 0 && get_next_deadline() <= now; --count) {
    timers_.begin()->second->process(now);
  }
}

void ClientDriver::schedule_task(Task& task, Timer& timer, TimePoint deadline) {
  if (timer.deadline != kNever) timers_.erase(timer);
  timer = {deadline, next_sequence_++};
  if (deadline != kNever) timers_.emplace(timer, &task);
}

}  // namespace haul::upload
