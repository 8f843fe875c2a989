#include "truck/agent/check_in.h"

#include "upload/client/testing/upload_fixture.h"

namespace haul::agent {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;
using testing::SizeIs;

class CheckInTest : public upload::UploadFixture {
 protected:
  CheckInTest() {
    server_hooks_.handle_truck_report = [this](const auto&, const upload::TruckReport& report) {
      report_times_.push_back(get_time());
      reported_file_count_ = report.backlog_file_count;
    };
    start_hosts({upload::make_path(4, 50ms)});
    check_in_.emplace(now_, driver_, client_config_);
  }

  // Updates once a second, as the agent does.
  void run_check_ins(Duration end_time) {
    while (get_time() < end_time) {
      check_in_->update(now_, report_, policy_);
      run_until(get_time() + 1s);
    }
  }

  upload::TruckReport report_{.backlog_file_count = 1};
  mptcp::InterfacePolicy policy_{.overrides = {{0, mptcp::InterfaceUse::kActive}}};
  std::vector<Duration> report_times_;
  std::uint64_t reported_file_count_ = 0;
  std::optional<CheckIn> check_in_;
};

TEST_F(CheckInTest, ReportsAtTheStartAndThenAtLeastOnceAnHour) {
  for (const Duration end_time : {1h, 2h, 3h, 4h}) {
    ++report_.backlog_file_count;
    run_check_ins(end_time);
    EXPECT_EQ(reported_file_count_, report_.backlog_file_count);
  }
  ASSERT_THAT(report_times_, SizeIs(5));
  EXPECT_LT(report_times_[0], 5s);
  for (std::size_t index = 1; index < report_times_.size(); ++index) {
    EXPECT_THAT(report_times_[index] - report_times_[index - 1], AllOf(Ge(54min), Le(1h + 5s)));
  }
  EXPECT_EQ(servers_[0].server->get_counters().session_count, 0U);
}

TEST_F(CheckInTest, RetriesAfter20MinutesWhenNoServerAnswers) {
  network_->add_outage(0, {0s, 1min});
  run_check_ins(30min);
  ASSERT_THAT(report_times_, SizeIs(1));
  EXPECT_THAT(report_times_[0], AllOf(Ge(18min), Le(21min)));
}

TEST_F(CheckInTest, SendsAnOverdueReportAsSoonAsALinkIsPermitted) {
  const mptcp::InterfacePolicy permitting_policy = std::exchange(policy_, {});
  run_check_ins(10min);
  EXPECT_THAT(report_times_, SizeIs(0));
  policy_ = permitting_policy;
  run_check_ins(10min + 2s);
  EXPECT_THAT(report_times_, SizeIs(1));
}

TEST_F(CheckInTest, WaitsAnHourAfterAnUploadCarriedTheReport) {
  check_in_->postpone(now_);
  run_check_ins(61min);
  ASSERT_THAT(report_times_, SizeIs(1));
  EXPECT_GE(report_times_[0], 1h);
}

}  // namespace
}  // namespace haul::agent
