// A disk in virtual time that loses what a real one may lose.
#pragma once

#include <limits>
#include <memory>

#include "base/disk.h"
#include "base/task.h"

namespace haul::storage {

// May change at any time.
struct DiskConditions {
  Duration operation_latency = 50us;
  Duration sync_latency = 300us;
  double bytes_per_second = 1.5e9;
  std::uint64_t capacity_bytes = std::uint64_t{1} << 42;
  bool is_blocked = false;              // No job starts or completes.
  double sync_failure_probability = 0;  // The unsynced writes stay readable and never get durable.
  double write_failure_probability = 0;
  bool fails_space_query = false;
  std::uint64_t unreadable_offset = UINT64_MAX;  // A bad sector at this offset of every file.
};

struct DiskImage;
class SimulatedFileSystem;

// Drive it as a Task. Each file operation takes effect at its own virtual time, which
// get_next_deadline() reports, so a crash can fall between any two operations of a job.
class SimulatedDisk final : public Disk, public Task {
 public:
  explicit SimulatedDisk(std::uint64_t seed);
  ~SimulatedDisk() override;

  FileSystem& get_file_system() override;
  void submit(std::function<void()> job, std::function<void()> completion) override;
  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

  DiskConditions& get_conditions();
  [[nodiscard]] std::uint64_t get_used_bytes() const;

  // These four drop all jobs and completions. Destroy the disk's user first.
  // SIGKILL: unsynced changes stay readable, and stay unsynced.
  void kill_process();
  // Each unsynced write is kept, dropped or torn; each unsynced directory change kept or dropped.
  void lose_power();
  void wipe();
  void restore_snapshot(const DiskImage& image);

  // The synced state. Cheap: blocks are shared.
  [[nodiscard]] std::shared_ptr<const DiskImage> take_snapshot() const;
  // Flips one random bit of a file whose name starts with `name_prefix`: "data-" for upload data,
  // "index-" for the index, "" for any. Returns false if no such file has content.
  bool flip_bit(std::string_view name_prefix);
  // Makes every read of one random block of such a file fail, until the block is freed.
  bool fail_sector(std::string_view name_prefix);

 private:
  struct Jobs;
  std::unique_ptr<SimulatedFileSystem> file_system_;
  std::unique_ptr<Jobs> jobs_;
};

}  // namespace haul::storage
