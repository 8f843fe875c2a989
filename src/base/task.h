// A sans-I/O state machine that the runtime or the simulation drives.
#pragma once

#include "base/time.h"

namespace haul {

// The driver calls process() after every batch of input and when get_next_deadline() has passed.
// Spurious calls are allowed, and `now` never decreases.
class Task {
 public:
  virtual ~Task() = default;
  virtual void process(TimePoint now) = 0;
  // kNever if idle; a time in the past if process() has work now.
  [[nodiscard]] virtual TimePoint get_next_deadline() const = 0;
};

}  // namespace haul
