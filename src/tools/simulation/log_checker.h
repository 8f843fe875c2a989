// Checks what one agent saves of its followed log against "Followed logs" in docs/guarantees.md.
#pragma once

#include "tools/simulation/simulated_spool.h"

namespace haul::simulation {

// Some bytes of one instance of the log, as a version has them.
struct LogRange {
  std::size_t offset = 0;
  Buffer bytes;

  [[nodiscard]] bool has_byte(std::size_t log_offset, std::uint8_t byte) const {
    return log_offset >= offset && log_offset - offset < bytes.size() &&
           bytes[log_offset - offset] == byte;
  }
  // Both have the same bytes wherever they overlap, but for the trailing zeros of `content`.
  [[nodiscard]] bool is_consistent(Bytes content) const;
};

struct LogTiming {
  Duration capture_delay;     // The agent must save a byte that it could read for this long.
  Duration durability_delay;  // After this long, the byte must survive a power loss.
  Duration settle_time;       // A log that is idle for this long may start another generation.
};

class LogChecker {
 public:
  // `world` and `spool` must outlive the checker.
  LogChecker(World& world, const SimulatedSpool& spool, std::string truck, const LogTiming& timing)
      : world_(world), spool_(spool), truck_(std::move(truck)), timing_(timing) {}

  static bool is_log(const FileInstance& instance);

  // Call it after each write by another program, and handle_change() after any other change of the
  // spool or its free space.
  void handle_write(const SpoolInode& inode);
  void handle_change();
  // Whether a process runs, and sees the spool.
  void set_running(bool is_running);
  // Precondition: no process runs.
  void handle_power_loss();

  void add_gap_record(std::int64_t modification_time_ns) {
    gap_times_ns_.insert(modification_time_ns);
  }
  // The offset at which a version of `instance` may have `bytes`, if there is one.
  [[nodiscard]] std::optional<std::size_t> find_offset(const FileInstance& instance, Bytes bytes,
                                                       bool may_mix_states) const;
  void add_complete_version(const FileInstance& instance, LogRange range);
  // Whether complete versions have all of `content` but its trailing zeros.
  [[nodiscard]] bool has_saved_bytes(const FileInstance& instance, Bytes content) const;
  // Reports each lost byte that was promised, or that lacks its gap record. Call it once the agent
  // has emptied its spool.
  void check_losses();

 private:
  struct State {
    TimePoint time;
    Buffer content;
  };
  // The first `size` bytes of a state must be saved.
  struct Promise {
    std::size_t state_index = 0;
    std::size_t size = 0;
    TimePoint start_time;  // From which the agent could read them.
    bool is_durable = false;
  };
  struct Log {
    std::vector<State> states;
    std::vector<Promise> promises;
    std::vector<LogRange> versions;
    bool has_lacked_space = false;
    // The present process could read some of it, so a loss needs a gap record even without space.
    bool was_readable = false;
  };

  void update_capturing();
  [[nodiscard]] bool was_finished(const FileInstance& instance) const;
  void schedule_promise(const InodePtr& inode);
  void schedule_read(const InodePtr& inode);
  [[nodiscard]] bool has_gap_record(const FileInstance& instance) const;
  [[nodiscard]] bool is_byte_saved(const Log& log, std::size_t state_index,
                                   std::size_t offset) const;
  [[nodiscard]] std::optional<std::size_t> find_lost_byte(const FileInstance& instance,
                                                          std::size_t state_index,
                                                          std::size_t size) const;
  // Of a nonzero byte that was the first at its offset. No update excuses its loss.
  [[nodiscard]] std::optional<std::size_t> find_lost_first_byte(const Log& log,
                                                                const Promise& promise) const;

  World& world_;
  const SimulatedSpool& spool_;
  std::string truck_;
  LogTiming timing_;
  std::map<std::uint64_t, Log> logs_;  // By the number of the instance.
  std::set<std::int64_t> gap_times_ns_;
  bool is_running_ = false;
  std::uint64_t stop_count_ = 0;
  TimePoint capture_start_time_ = kNever;  // Since when the agent has been running with space.
  InodePtr named_inode_;                   // The file at the path of the log.
  // The files that the agent must follow, and since when. One that loses its name within
  // the capture delay is erased.
  std::map<InodePtr, TimePoint> followed_inodes_;
};

}  // namespace haul::simulation
