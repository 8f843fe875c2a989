// Limits the request bodies in transfer to what the uplink carries in a few seconds. On a slow
// uplink they then complete in turn, and small requests keep a useful share of it.
#pragma once

#include <cstdint>
#include <deque>
#include <map>

#include "base/bytes.h"
#include "base/time.h"

namespace haul::exporter {

class UploadWindow {
 public:
  // A small body never waits.
  static bool is_exempt(std::uint64_t body_size) { return body_size <= 64 * kKibibyte; }
  [[nodiscard]] bool is_open(TimePoint now) const;
  void add_request(std::uint64_t request_id, std::uint64_t body_size, TimePoint now);
  void record_unsent_size(std::uint64_t request_id, std::uint64_t unsent_size, TimePoint now);
  void remove_request(std::uint64_t request_id) { bodies_.erase(request_id); }

 private:
  struct Body {
    std::uint64_t unsent_size = 0;
    TimePoint progress_time;
  };
  struct Interval {
    TimePoint start_time;
    std::uint64_t sent_size = 0;
  };

  std::map<std::uint64_t, Body> bodies_;  // By request id; only those with unsent bytes.
  std::deque<Interval> intervals_;
};

}  // namespace haul::exporter
