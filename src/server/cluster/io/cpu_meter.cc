#include "server/cluster/io/cpu_meter.h"

#include <unistd.h>

#include <fstream>
#include <utility>

namespace haul::cluster_runtime {
namespace {

constexpr Duration kSearchInterval = 2s;

}  // namespace

Duration CpuMeter::take_busy_time(TimePoint now) {
  if (now >= next_search_time_) {
    next_search_time_ = now + kSearchInterval;
    find_threads();
  }
  Duration longest{};
  for (auto& [path, previous] : busy_times_) {
    std::int64_t running_ns = 0;
    std::int64_t waiting_ns = 0;
    if (!(std::ifstream(path) >> running_ns >> waiting_ns)) continue;
    const Duration total = std::chrono::nanoseconds(running_ns + waiting_ns);
    longest = std::max(longest, total - std::exchange(previous, total).value_or(total));
  }
  return longest;
}

void CpuMeter::find_threads() {
  std::error_code error;
  for (std::filesystem::directory_iterator task("/proc/self/task", error), end; task != end;
       task.increment(error)) {
    std::string name;
    std::ifstream(task->path() / "comm") >> name;
    if (name.starts_with("haul-shard") || name == "haul-peer" ||
        task->path().filename() == std::to_string(gettid())) {
      busy_times_.try_emplace(task->path() / "schedstat");
    }
  }
}

}  // namespace haul::cluster_runtime
