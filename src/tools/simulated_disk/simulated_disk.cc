#include "tools/simulated_disk/simulated_disk.h"

#include <deque>

#include "tools/simulated_disk/simulated_file_system.h"

namespace haul::storage {

struct SimulatedDisk::Jobs {
  std::deque<std::pair<std::function<void()>, std::function<void()>>> submitted;
  std::multimap<TimePoint, std::function<void()>> completions;
};

SimulatedDisk::SimulatedDisk(std::uint64_t seed)
    : file_system_(std::make_unique<SimulatedFileSystem>(seed)), jobs_(std::make_unique<Jobs>()) {}

SimulatedDisk::~SimulatedDisk() = default;

FileSystem& SimulatedDisk::get_file_system() { return *file_system_; }

void SimulatedDisk::submit(std::function<void()> job, std::function<void()> completion) {
  jobs_->submitted.emplace_back(std::move(job), std::move(completion));
}

void SimulatedDisk::process(TimePoint now) {
  if (get_conditions().is_blocked) return;
  file_system_->perform_operations(now);
  for (auto& [job, completion] : std::exchange(jobs_->submitted, {})) {
    jobs_->completions.emplace(file_system_->run_job(now, job), std::move(completion));
  }
  file_system_->perform_operations(now);
  while (!jobs_->completions.empty() && jobs_->completions.begin()->first <= now) {
    jobs_->completions.extract(jobs_->completions.begin()).mapped()();
  }
}

TimePoint SimulatedDisk::get_next_deadline() const {
  if (file_system_->get_conditions().is_blocked) return kNever;
  if (!jobs_->submitted.empty()) return TimePoint{};
  return std::min(file_system_->get_next_operation_time(),
                  jobs_->completions.empty() ? kNever : jobs_->completions.begin()->first);
}

DiskConditions& SimulatedDisk::get_conditions() { return file_system_->get_conditions(); }

std::uint64_t SimulatedDisk::get_used_bytes() const { return file_system_->get_used_bytes(); }

void SimulatedDisk::kill_process() {
  *jobs_ = {};
  file_system_->kill_process();
}

void SimulatedDisk::lose_power() {
  *jobs_ = {};
  file_system_->lose_power();
}

void SimulatedDisk::wipe() { restore_snapshot({}); }

void SimulatedDisk::restore_snapshot(const DiskImage& image) {
  *jobs_ = {};
  file_system_->restore_image(image);
}

std::shared_ptr<const DiskImage> SimulatedDisk::take_snapshot() const {
  return std::make_shared<const DiskImage>(file_system_->copy_durable_image());
}

bool SimulatedDisk::flip_bit(std::string_view name_prefix) {
  return file_system_->flip_bit(name_prefix);
}

bool SimulatedDisk::fail_sector(std::string_view name_prefix) {
  return file_system_->fail_sector(name_prefix);
}

}  // namespace haul::storage
