// Changes of holds and rules whose operator has stopped waiting: the schedules of
// models/policy_write.m against the production code.
#include "tools/simulation/testing/cluster_fixture.h"

namespace haul::simulation {
namespace {

using catalog::Policy;
using Holds = std::vector<catalog::Hold>;

class PolicyChangeScheduleTest : public ClusterFixture {
 protected:
  PolicyChangeScheduleTest() : ClusterFixture({.has_archive = true, .evicts = true}) {}

  void SetUp() override {
    ClusterFixture::SetUp();
    ASSERT_TRUE(upload_file(file_x_) && wait_for_eviction());
  }

  template <typename Value, typename Command>
  auto start_command(std::size_t server_index, Command command) {
    auto result = std::make_shared<std::optional<Expected<Value>>>();
    cluster_.get_server(server_index).post_action([=](cluster::Node& node) {
      std::invoke(command, node.get_policy(),
                  [result](Expected<Value> value) { *result = std::move(value); });
    });
    return result;
  }
  template <typename Value, typename Command>
  Expected<Value> run_command(Command command) {
    const auto result = start_command<Value>(second_, command);
    cluster_.run_until(2min, [&] { return result->has_value(); });
    return result->value();
  }

  Expected<catalog::HoldResult> add_hold(const catalog::Hold& hold, const Policy::Tag& tag = {}) {
    return run_command<catalog::HoldResult>(
        [=](Policy& policy, auto callback) { policy.add_hold(hold, tag, callback); });
  }
  std::string reserve_release() {
    return run_command<std::string>(
               [](Policy& policy, auto callback) { policy.reserve_release("case", callback); })
        .value();
  }
  static auto make_release(const std::string& tag) {
    return [tag](Policy& policy, auto callback) { policy.release_holds("case", tag, callback); };
  }
  std::size_t count_holds() {
    return run_command<Holds>([](Policy& policy, auto callback) { policy.list_holds(callback); })
        .value()
        .size();
  }

  const catalog::Hold hold_{"case", "truck-0"};
};

TEST_F(PolicyChangeScheduleTest, DelayedReleaseFollowsNoList) {
  ASSERT_TRUE(add_hold(hold_) && add_hold({"case", "truck-1"}));
  const std::string tag = reserve_release();
  EXPECT_EQ(count_holds(), 2U);
  EXPECT_FALSE(run_command<Holds>(make_release(tag)));
  EXPECT_EQ(count_holds(), 2U);
}

TEST_F(PolicyChangeScheduleTest, DelayedAdditionFollowsNoRelease) {
  const Expected<std::string> tag = run_command<std::string>(
      [this](Policy& policy, auto callback) { policy.reserve_hold(hold_, callback); });
  EXPECT_EQ(run_command<Holds>(make_release(reserve_release())).error().cause,
            ErrorCause::kNotFound);
  EXPECT_FALSE(add_hold(hold_, tag.value()));
  EXPECT_EQ(count_holds(), 0U);
}

TEST_F(PolicyChangeScheduleTest, UnsettledHoldInAFullArchiveBlocksOnlyItsOwnVersions) {
  ASSERT_TRUE(add_hold({"case", "truck-0", "other"}));
  reserve_release();
  cluster_.get_archive().get_conditions().is_full = true;
  cluster_.get_operator().remove_files(cluster_.get_server(first_), {make_filter(file_x_)});
  cluster_.run_for(1min);
  EXPECT_EQ(get_latest(third_), Outcome::kNotFound);
  cluster_.get_archive().get_conditions() = {};
}

// The parameter is the time in milliseconds from the change's start to its server's pause.
class PausedChangeScheduleTest : public PolicyChangeScheduleTest,
                                 public testing::WithParamInterface<int> {
 protected:
  void pause_first_server() {
    cluster_.run_for(GetParam() * 1ms);
    cluster_.get_server(first_).set_paused(true);
  }
  void resume_first_server() {
    cluster_.get_server(first_).set_paused(false);
    cluster_.run_for(30s);
  }
};

INSTANTIATE_TEST_SUITE_P(Delay, PausedChangeScheduleTest, testing::Range(0, 300, 30));

TEST_P(PausedChangeScheduleTest, ListSettlesARelease) {
  ASSERT_TRUE(add_hold(hold_));
  start_command<Holds>(first_, make_release(reserve_release()));
  pause_first_server();
  const std::size_t hold_count = count_holds();
  resume_first_server();
  EXPECT_EQ(count_holds(), hold_count);
  cluster_.restore_all_disks({}, /*uses_old_hosts=*/false);
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(count_holds(), hold_count);
}

TEST_P(PausedChangeScheduleTest, LaterRulesStay) {
  const auto reserve_and_set = [this](std::size_t server_index, const char* pattern) {
    const Expected<std::string> tag = run_command<std::string>(&Policy::reserve_retention);
    return start_command<catalog::RetentionRules>(server_index, [=](Policy& policy, auto callback) {
      policy.set_retention({{{pattern, 24h}}}, tag.value(), callback);
    });
  };
  reserve_and_set(first_, "*.{mp4,mkv,avi}");
  pause_first_server();
  const auto result = reserve_and_set(second_, "*.mp4");
  ASSERT_TRUE(cluster_.run_until(1min, [&] { return result->has_value(); }) && **result);
  resume_first_server();
  const auto rules = run_command<catalog::RetentionRules>(&Policy::get_retention);
  EXPECT_EQ(rules.value().rules.at(0).pattern.get_text(), "*.mp4");
}

}  // namespace
}  // namespace haul::simulation
