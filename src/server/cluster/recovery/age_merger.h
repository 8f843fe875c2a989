// Restores the age that this server did not count while it was stopped or paused, or lost with a
// restored disk. Catch-up omits unchanged records, so this reads all of each peer's, in the
// background. See models/age.m and journal/proven-age.md.
#pragma once

#include <deque>
#include <optional>

#include "server/cluster/core/catch_up_state.h"
#include "server/cluster/core/context.h"

namespace haul::cluster {

class AgeMerger {
 public:
  AgeMerger(Context& context, const CatchUpState& state);

  // This server has not run for `duration`.
  void note_pause(Duration duration);
  // Call it a few times a second. Each call requests at most one page, which limits the rate.
  void request_due_page();

 private:
  class PageOperation;

  struct Position {
    ServerId peer = 0;
    std::optional<VersionKey> after;
  };

  Context& context_;
  const CatchUpState& state_;
  std::deque<Position> positions_;  // Of the unfinished peers, except the one being read.
  bool is_pass_due_ = false;
  bool is_reading_ = false;
};

}  // namespace haul::cluster
