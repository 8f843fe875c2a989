// advance_uptime DATA_DIR SECONDS
// Runs a stopped server's store under a fast raw clock, so that its versions gain that much age.
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "os/runtime/thread_disk.h"
#include "server/storage/store.h"

namespace haul::storage {
namespace {

Expected<> advance_uptime(const std::filesystem::path& directory, Duration duration) {
  runtime::EventLoop loop;
  const auto disk = runtime::open_thread_disk(loop, directory);
  HAUL_TRY(disk);
  SecureRandom random;
  Duration raw_time{};
  const auto opened = Store::open(
      {.scrub_bytes_per_second = 0}, **disk, random, runtime::read_clock(),
      [](TimePoint /*now*/) { return std::int64_t{0}; },
      [&](TimePoint /*now*/) { return raw_time; });
  HAUL_TRY(opened);
  Store& store = **opened;
  const auto task = loop.add_task(store);
  for (const Duration target = store.get_uptime() + duration; store.get_uptime() < target;) {
    raw_time += 10s;
    store.process(runtime::read_clock());
  }
  store.save_uptime();
  loop.run_until([&] { return store.is_idle(); });
  return {};
}

}  // namespace
}  // namespace haul::storage

int main(int argument_count, char** arguments) {
  std::uint32_t seconds = 0;
  if (argument_count != 3 || !absl::SimpleAtoi(arguments[2], &seconds)) {
    fmt::print(stderr, "usage: advance_uptime DATA_DIR SECONDS\n");
    return 2;
  }
  const auto result = haul::storage::advance_uptime(arguments[1], std::chrono::seconds(seconds));
  if (!result) fmt::print(stderr, "{}\n", result.error().message);
  return result ? 0 : 1;
}
