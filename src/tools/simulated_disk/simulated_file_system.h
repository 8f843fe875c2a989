// The files of a SimulatedDisk: what reads see, what is durable, and the changes between the two.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "base/random.h"
#include "tools/simulated_disk/simulated_disk.h"

namespace haul::storage {

using SimulatedBlock = std::array<std::uint8_t, kDiskBlockSize>;

struct SimulatedContent {
  std::uint64_t size = 0;
  std::map<std::uint64_t, std::shared_ptr<const SimulatedBlock>> blocks;  // By index; sparse.
};

struct DiskImage {
  std::map<std::string, SimulatedContent> files;
};

// A job runs all at once, so its operations are visible immediately. Each is also queued with the
// virtual time at which a real disk would perform it, and only that queue decides what is durable.
class SimulatedFileSystem final : public FileSystem {
 public:
  explicit SimulatedFileSystem(std::uint64_t seed) : random_(seed) {}

  Expected<std::shared_ptr<File>> create_file(const std::string& name) override;
  Expected<std::shared_ptr<File>> open_file(const std::string& name) override;
  Expected<> rename_file(const std::string& old_name, const std::string& new_name) override;
  Expected<> remove_file(const std::string& name) override;
  Expected<std::vector<std::string>> list_files() override;
  Expected<> sync_directory() override;
  Expected<DiskSpace> get_space() override;

  // Returns the time at which the job ends. Operations outside a job take no time.
  TimePoint run_job(TimePoint start, const std::function<void()>& job);
  void perform_operations(TimePoint now);
  [[nodiscard]] TimePoint get_next_operation_time() const;

  DiskConditions& get_conditions() { return conditions_; }
  [[nodiscard]] std::uint64_t get_used_bytes() const;
  void kill_process();
  void lose_power();
  [[nodiscard]] DiskImage copy_durable_image() const;
  void restore_image(const DiskImage& image);
  bool flip_bit(std::string_view name_prefix);
  bool fail_sector(std::string_view name_prefix);

 private:
  class SimulatedFile;

  // A null block is a hole.
  struct Write {
    std::uint64_t first_block = 0;
    std::vector<std::shared_ptr<const SimulatedBlock>> blocks;
  };
  struct Inode {
    SimulatedContent visible;
    SimulatedContent durable;
    std::vector<Write> unsynced_writes;
    std::set<std::uint64_t> unreadable_blocks;  // By index.
  };
  using Directory = std::map<std::string, std::shared_ptr<Inode>>;
  // Atomic: unlinks `removed_name` and links `added_name`. Either may be empty.
  struct DirectoryChange {
    std::string removed_name;
    std::string added_name;
    std::shared_ptr<Inode> inode;
  };

  static void apply_write(const Write& write, SimulatedContent& content);
  static void apply_change(const DirectoryChange& change, Directory& directory);
  void schedule_operation(Duration latency, std::function<void()> effect);
  [[nodiscard]] Duration get_transfer_latency(std::size_t byte_count) const;
  void write_blocks(const std::shared_ptr<Inode>& inode, Write write, Duration latency);
  Expected<> sync_inode(const std::shared_ptr<Inode>& inode);
  // The inode and index of a random synced block.
  std::optional<std::pair<Inode*, std::uint64_t>> draw_block(std::string_view name_prefix);
  void change_directory(DirectoryChange change);
  void tear_write(const Write& write, SimulatedContent& content);

  SeededRandom random_;
  DiskConditions conditions_;
  Directory visible_directory_;
  Directory durable_directory_;
  std::vector<DirectoryChange> unsynced_changes_;
  std::multimap<TimePoint, std::function<void()>> operations_;
  TimePoint job_time_ = kNever;  // kNever outside a job.
};

}  // namespace haul::storage
