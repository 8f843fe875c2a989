// An agent that follows "engine.log", and the rotations of that log.
#pragma once

#include <fstream>

#include "truck/agent/io/testing/agent_fixture.h"

namespace haul::agent {

class FollowTest : public AgentFixture {
 protected:
  FollowTest() {
    config_.spool.rules.rules = {{.pattern = "*.log", .settle_time = 2min, .follows = true}};
  }

  void append_line(const std::string& line) {
    spool_.append_to_file("engine.log", line);
    if (agent_) run_agent(1s);
  }

  // Starts the agent on a log with the content "one", and returns its writer.
  std::ofstream start_with_open_log() {
    std::ofstream writer(path_);
    writer << "one" << std::flush;
    start_agent();
    run_agent(1s);
    return writer;
  }

  void shift_old_logs() const {
    for (int index = 5; index > 0; --index) {
      std::error_code error;
      rename(get_path(index), get_path(index + 1), error);
    }
  }

  void rotate_by_rename() const {
    shift_old_logs();
    rename(path_, get_path(1));
  }

  void rotate_by_copy() const {
    shift_old_logs();
    copy_file(path_, get_path(1));
    resize_file(path_, 0);
  }

  // Replaces the log with copies, the oldest first.
  void write_copies(const std::vector<std::string>& contents) const {
    for (auto time = last_write_time(path_); const std::string& content : contents) {
      shift_old_logs();
      spool_.write_file("engine.log.1", content);
      last_write_time(get_path(1), time += 1ms);
    }
    remove(path_);
  }

  void expect_versions(const std::vector<std::string>& versions) {
    ASSERT_TRUE(run_agent(10min, [&] { return is_empty(spool_.directory); }));
    EXPECT_EQ(list_complete_versions("engine.log"), versions);
    EXPECT_EQ(count_uploads(), versions.size());
  }

  // Without the gap records.
  [[nodiscard]] std::size_t count_uploads() const {
    return std::ranges::count_if(get_ingest().contents, [](const auto& entry) {
      return !entry.first.name.ends_with(".gap");
    });
  }

  [[nodiscard]] std::filesystem::path get_path(int index) const {
    return fmt::format("{}.{}", path_.native(), index);
  }

  std::filesystem::path path_ = spool_.directory / "engine.log";
};

}  // namespace haul::agent
