#include "tools/simulation/seed_runner.h"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <map>
#include <memory>

#include "base/file_descriptor.h"

namespace haul::simulation {
namespace {

constexpr std::size_t kMaxJobCount = 1024;
constexpr unsigned kSeedTimeoutSeconds = 300;

// In memory that the parent and its children share.
struct SharedProgress {
  std::atomic<std::uint64_t> started_count = 0;
  std::atomic<std::uint64_t> failure_count = 0;
  std::array<std::atomic<std::uint64_t>, kMaxJobCount> current_seeds{};
};

void report_failure(SharedProgress& progress, const std::string& command, std::uint64_t seed,
                    const std::string& message) {
  ++progress.failure_count;
  fmt::print("FAILED {} --seed {}: {}\n", command, seed, message);
  std::fflush(stdout);
}

[[noreturn]] void run_job(SharedProgress& progress, std::size_t job_index, const SeedRange& range,
                          const std::string& command, const SeedCheck& check) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  for (std::uint64_t index = 0; (index = progress.started_count++) < range.seed_count;) {
    const std::uint64_t seed = range.first_seed + index;
    progress.current_seeds[job_index] = seed;
    alarm(kSeedTimeoutSeconds);
    const std::vector<std::string> violations = check(seed);
    if (!violations.empty()) report_failure(progress, command, seed, violations.front());
  }
  std::exit(0);  // Unlike _exit(), this runs LeakSanitizer.
}

}  // namespace

Expected<std::uint64_t> run_seeds(const SeedRange& range, const std::string& command,
                                  const SeedCheck& check) {
  void* memory = mmap(nullptr, sizeof(SharedProgress), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return make_system_error(ErrorCause::kUnavailable, "mmap");
  const std::shared_ptr<SharedProgress> progress(
      new (memory) SharedProgress, [](void* address) { munmap(address, sizeof(SharedProgress)); });

  std::map<pid_t, std::size_t> job_indexes;
  const auto start_job = [&](std::size_t job_index) -> Expected<> {
    std::fflush(stdout);
    const pid_t pid = fork();
    if (pid < 0) return make_system_error(ErrorCause::kUnavailable, "fork");
    if (pid == 0) run_job(*progress, job_index, range, command, check);
    job_indexes[pid] = job_index;
    return {};
  };
  for (std::size_t index = 0; index < std::min(range.job_count, kMaxJobCount); ++index) {
    HAUL_TRY(start_job(index));
  }
  while (!job_indexes.empty()) {
    int status = 0;
    const pid_t pid = wait(&status);
    if (pid < 0) return make_system_error(ErrorCause::kUnavailable, "wait");
    const auto job = job_indexes.extract(pid);
    if (!job || status == 0) continue;
    report_failure(*progress, command, progress->current_seeds[job.mapped()],
                   WIFSIGNALED(status) ? fmt::format("signal: {}", strsignal(WTERMSIG(status)))
                                       : fmt::format("exit code {}", WEXITSTATUS(status)));
    if (progress->started_count < range.seed_count) HAUL_TRY(start_job(job.mapped()));
  }
  return progress->failure_count.load();
}

}  // namespace haul::simulation
