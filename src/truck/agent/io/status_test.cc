// The backlog and the blocking cause in the status of a whole agent, in virtual time.
#include <string>

#include "truck/agent/io/testing/follow_fixture.h"

namespace haul::agent {
namespace {

class AgentStatusTest : public FollowTest {
 protected:
  bool wait_for_backlog(std::uint64_t file_count) {
    return run_agent(1min, [&] { return agent_->get_status().backlog_file_count == file_count; });
  }
};

TEST_F(AgentStatusTest, FollowedLogIsInTheBacklogOnlyWithUnsavedBytes) {
  std::ofstream writer = start_with_open_log();
  run_agent(10s);
  ASSERT_TRUE(wait_for_backlog(0));
  EXPECT_EQ(agent_->get_status().settling_file_count, 0U);

  get_ingest().is_blocked = true;
  writer << "two" << std::flush;
  run_agent(10s);
  EXPECT_EQ(agent_->get_status().backlog_file_count, 1U);
  EXPECT_EQ(agent_->get_status().backlog_bytes, 3U);
}

TEST_F(AgentStatusTest, ReloadWithAWorkingLinkHasNoBlockingCause) {
  const std::ofstream writer = start_with_open_log();
  run_agent(10s);
  delays_jobs_ = true;
  agent_->set_config(now_, config_);
  for (int step = 0; step < 50; ++step) {
    run_agent(100ms);
    ASSERT_EQ(agent_->get_status().blocked_by, "") << "step=" << step;
    finish_delayed_jobs();
  }
  delays_jobs_ = false;
  EXPECT_TRUE(wait_for_backlog(0));
}

TEST_F(AgentStatusTest, OutageBlocksAFileWithNoLink) {
  start_agent();
  run_agent(10s);
  network_->add_outage(0, {get_time(), get_time() + 1h});
  spool_.write_file("file", "content");
  run_agent(5min);
  EXPECT_EQ(agent_->get_status().blocked_by, "no_link");
}

TEST_F(AgentStatusTest, RevokedTruckIsBlockedByTheServer) {
  start_agent();
  run_agent(10s);
  server_config_.tls_context->set_revoked_trucks({"truck"});
  servers_[0].server->close_revoked_sessions();
  spool_.write_file("file", "content");
  ASSERT_TRUE(run_agent(1min, [&] { return agent_->get_status().failed_file_count == 1; }));
  EXPECT_EQ(agent_->get_status().blocked_by, "server") << agent_->get_status().last_error;
}

}  // namespace
}  // namespace haul::agent
