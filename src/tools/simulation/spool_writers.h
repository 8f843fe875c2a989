// The programs that write a truck's spool: recorders, a logger and logrotate.
#pragma once

#include "tools/simulation/simulated_spool.h"

namespace haul::simulation {

inline constexpr std::array kClipPaths{"clip-1.mp4", "clip-2.mp4", "camera/clip-3.mp4"};

// Files are created, replaced, rewritten in place, extended and deleted, also between two system
// calls of the agent. One log grows, and is rotated by rename and by copy.
class SpoolWriters {
 public:
  // Starts no change after `end`.
  SpoolWriters(World& world, SimulatedSpool& spool, TimePoint end, bool has_busy_log);

 private:
  using Edit = std::function<void(Buffer& content)>;

  void repeat_action(Duration max_interval, const std::function<void()>& action);
  void interrupt_agent(const InodePtr& inode);
  void change_clip(const std::string& path);
  void change_log();
  void schedule_deletion(const std::string& path);
  // Opens the file, applies `edit` `count` times with pauses between them, and closes it.
  void edit_file(const std::string& path, std::uint64_t count, const Edit& edit);
  void continue_editing(const InodePtr& inode, std::uint64_t count, const Edit& edit);
  void append_bytes(Buffer& content, double max_size);
  void rewrite_bytes(Buffer& content);

  World& world_;
  SimulatedSpool& spool_;
  TimePoint end_;
  SeededRandom random_;
  double interruption_probability_;
  std::map<std::string, std::vector<Buffer>> earlier_contents_;
};

}  // namespace haul::simulation
