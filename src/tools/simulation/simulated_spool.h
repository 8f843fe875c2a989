// A truck's spool in memory: coarse timestamps, leases, and a power loss that undoes unsynced
// changes.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "tools/simulation/world.h"
#include "truck/agent/core/spool_file_system.h"

namespace haul::simulation {

// The one file that the agent follows.
inline constexpr const char* kLogPath = "engine.log";

// Everything that one file has been since it appeared.
struct FileInstance {
  std::uint64_t number = 0;  // From 1, in order of appearance.
  TimePoint appeared_at;
  std::set<std::string> names;
  std::set<std::int64_t> modification_times_ns;
  std::vector<Buffer> contents;    // Without those that only grew into the next one.
  std::uint64_t change_count = 0;  // By programs other than the agent.
  // The sizes to which power losses have cut it; see CaptureHeader::start_offset.
  std::set<std::size_t> cut_sizes;
  bool is_reverted = false;  // A power loss has undone a rewrite.
};

struct SpoolInode {
  upload::FileStat stat;
  Buffer content;
  Buffer synced_content;
  FileInstance* instance = nullptr;  // Null for a file of the agent itself.
  std::uint64_t truncation_count = 0;
  std::size_t writer_count = 0;
  std::size_t lease_count = 0;
  std::uint64_t write_open_count = 0;  // Each one breaks the leases.

  [[nodiscard]] std::size_t read_bytes(std::uint64_t offset, MutableBytes output) const;
};

using InodePtr = std::shared_ptr<SpoolInode>;

struct SpoolObserver {
  // Before each system call of the agent on that file, so that a writer can act between any two.
  std::function<void(const InodePtr& inode)> handle_access;
  // Before each rename, removal and sync by the agent. True if its process has died, so that the
  // rest of the running job has no effect.
  std::function<bool()> poll_crash;
  std::function<void(const std::string& path)> handle_change;
  std::function<void(const SpoolInode& inode)> handle_write;
  std::function<void()> handle_space_change;
  std::function<void(const std::string& path, const SpoolInode& inode)> handle_agent_deletion;
};

// Directory changes become durable in order, as in a journaling file system.
class SimulatedSpool final : public agent::SpoolFileSystem {
 public:
  // On FAT, timestamps count in 2 s, and inode numbers change with each power loss.
  SimulatedSpool(World& world, bool is_fat, bool is_watched)
      : world_(world), is_fat_(is_fat), is_watched_(is_watched), random_(world.draw_seed()) {}

  SpoolObserver& get_observer() { return observer_; }
  [[nodiscard]] Duration get_system_time() const;
  [[nodiscard]] const std::map<std::string, InodePtr>& get_files() const { return files_; }
  [[nodiscard]] const std::deque<FileInstance>& get_instances() const { return instances_; }
  // One line per change.
  [[nodiscard]] const std::string& get_log() const { return log_; }
  // Rises with each power loss, which also closes every file.
  [[nodiscard]] std::uint64_t get_boot_count() const { return boot_count_; }

  // What other programs do. create_file() replaces an existing file atomically.
  InodePtr create_file(const std::string& path, Buffer content);
  void write_file(SpoolInode& inode, Buffer content);
  void change_attributes(SpoolInode& inode);
  // Copies the file and truncates it, as logrotate does. The copy continues its instance.
  void copy_and_truncate(const std::string& path, const std::string& copy_path);
  void move_file(const std::string& old_path, const std::string& new_path);
  void delete_file(const std::string& path);
  void close_writer(const InodePtr& inode);
  void sync_everything();
  void lose_power();
  // While it is set, the agent can neither rename nor remove a file.
  void set_removal_denied(bool is_denied) { is_removal_denied_ = is_denied; }
  // While it is not mounted, the agent sees an empty mount point that it cannot write.
  void set_mounted(bool is_mounted) { is_mounted_ = is_mounted; }
  [[nodiscard]] bool is_mounted() const { return is_mounted_; }
  // At 0, no file of the agent can grow.
  void set_free_bytes(std::uint64_t free_bytes) {
    free_bytes_ = free_bytes;
    observer_.handle_space_change();
  }
  [[nodiscard]] std::uint64_t get_free_bytes() const { return free_bytes_; }
  static constexpr std::uint64_t kDefaultFreeBytes = 32 * kGibibyte;

  // For the agent's captures. require_space() also fails once its process has died.
  static InodePtr get_inode(agent::SpoolFile& file);
  Expected<InodePtr> open_private_file(const std::string& path, bool creates_file);
  [[nodiscard]] Expected<> require_space(bool needs_block) const;

  Expected<std::vector<agent::DirectoryEntry>> list_directory(
      const std::string& directory) override;
  bool watch_directory(const std::string& /*directory*/) override { return is_watched_; }
  Expected<agent::VolumeIdentity> read_volume(const std::string& directory) override;
  Expected<upload::FileStat> read_stat(const std::string& path) override;
  Expected<std::shared_ptr<agent::SpoolFile>> open_file(const std::string& path) override;
  Expected<bool> create_directory(const std::string& directory) override;
  Expected<> remove_directory(const std::string& directory) override;
  Expected<> sync_directory(const std::string& directory) override;
  Expected<bool> rename_file(const std::string& old_path, const std::string& new_path,
                             bool may_replace) override;
  Expected<> remove_file(const std::string& path) override;
  Expected<> discard_saved_file(const std::string& path,
                                const std::string& /*saved_path*/) override {
    return remove_file(path);
  }
  Expected<> prepare_discard(const std::string& /*directory*/) override { return {}; }
  Expected<agent::SpoolSpace> read_space() override;

 private:
  class Descriptor;

  [[nodiscard]] std::int64_t get_timestamp() const;
  [[nodiscard]] Expected<> require_process() const;
  [[nodiscard]] Expected<> require_removal_permission() const;
  Expected<InodePtr> access_file(const std::string& path);
  void log_change(const SpoolInode& inode, const std::string& description);
  void tear_private_file(SpoolInode& inode);
  void start_instance(SpoolInode& inode, const std::string& path);
  void change_entry(const std::string& old_path, const std::string& new_path,
                    const InodePtr& inode);

  World& world_;
  bool is_fat_;
  bool is_watched_;
  bool is_removal_denied_ = false;
  bool is_mounted_ = true;
  std::uint64_t free_bytes_ = kDefaultFreeBytes;
  SeededRandom random_;
  SpoolObserver observer_;
  std::deque<FileInstance> instances_;
  std::map<std::string, InodePtr> files_;
  std::vector<std::map<std::string, InodePtr>> states_before_unsynced_changes_;
  std::set<std::string> directories_;
  std::uint64_t last_inode_number_ = 0;
  std::uint64_t boot_count_ = 0;
  std::string log_;
};

}  // namespace haul::simulation
