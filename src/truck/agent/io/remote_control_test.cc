// Requests, configuration and reports between a whole agent and a server, in virtual time.
#include <gtest/gtest-spi.h>

#include <fstream>

#include "transport/tls/authority/authority.h"
#include "truck/agent/io/testing/agent_fixture.h"
#include "truck/agent/io/testing/faulty_spool.h"

namespace haul::agent {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using upload::DocumentKind;

class RemoteControlTest : public AgentFixture {
 protected:
  explicit RemoteControlTest(Duration rtt = 50ms) : AgentFixture(rtt) {
    server_hooks_.handle_truck_report = [this](const auto&, const upload::TruckReport& report) {
      report_ = report;
      max_reported_file_count_ = std::max(max_reported_file_count_, report.backlog_file_count);
    };
    server_hooks_.list_documents = [this](auto&&...) { return documents_; };
    server_hooks_.accept_document = [](auto&&...) { return true; };
    kill_server(0);
    start_server(0);
    config_.links["link0"].is_metered = true;
    config_.spool.rules.rules = {{.pattern = "*.mp4", .is_on_request = true}};
  }

  void send_requests(std::vector<upload::FileRequest> requests) {
    documents_ = {std::make_shared<upload::TruckDocument>(
        upload::TruckDocument{{DocumentKind::kRequests, ++version_},
                              encode_tagged(upload::RequestList{std::move(requests)})})};
    servers_[0].server->send_documents("truck");
  }
  bool wait_until_done(Duration timeout) {
    return run_agent(timeout,
                     [this] { return !report_.requests.empty() && report_.requests[0].is_done; });
  }

  std::vector<upload::TruckDocumentPtr> documents_;
  std::uint64_t version_ = 0;
  upload::TruckReport report_;
  std::uint64_t max_reported_file_count_ = 0;
};

class SlowRouteTest : public AgentFixture {
 protected:
  SlowRouteTest() : AgentFixture(3s) {}
};

TEST_F(SlowRouteTest, FirstAttemptAfterAPowerLossHasTheLongTimeout) {
  for (const Duration timeout : {60s, 13s}) {
    start_agent();
    ASSERT_TRUE(run_agent(timeout, [&] { return !agent_->get_status().control_server.empty(); }));
    run_agent(10s);
  }
}

TEST_F(RemoteControlTest, FileOnRequestStaysUntilARequestMatchesIt) {
  spool_.write_file("front/a.mp4", "front");
  spool_.write_file("rear/a.mp4", "rear");
  start_agent();
  run_agent(1min);
  EXPECT_THAT(get_ingest().contents, IsEmpty());
  EXPECT_EQ(agent_->get_status().on_request_file_count, 2U);
  EXPECT_EQ(report_.backlog_file_count, 0U);
  send_requests({{1, "front/*"}});
  ASSERT_TRUE(wait_until_done(5s));
  EXPECT_THAT(report_.requests, ElementsAre(upload::RequestReport{1, 1, 5, 1, true}));
  EXPECT_THAT(list_complete_versions("front/a.mp4"), ElementsAre("front"));
  EXPECT_TRUE(spool_.has_file("rear/a.mp4"));
}

TEST_F(RemoteControlTest, SmallBacklogIsReportedOnlyIfItLasts) {
  start_agent();
  run_agent(10s);
  // Some of them are in the spool when a report is built.
  for (int index = 0; index < 10; ++index) {
    const std::string path = fmt::format("{}.bin", index);
    spool_.write_file(path, generate_content(10'000, index));
    run_until_removed(path);
    run_agent(2300ms);
  }
  EXPECT_EQ(max_reported_file_count_, 0U);

  get_ingest().is_blocked = true;
  spool_.write_file("delayed.bin", generate_content(10'000));
  EXPECT_TRUE(run_agent(8s, [this] { return report_.backlog_file_count == 1; }));
}

TEST_F(RemoteControlTest, RequestOvertakesTheBacklogOnAMeteredLink) {
  config_.spool.rules.rules = {
      {.pattern = "*.mp4", .upload_class = {0, LinkPolicy::kUnmeteredOnly}},
      {.pattern = "backlog", .upload_class = {8}}};
  spool_.write_file("a.mp4", generate_content(500'000));
  spool_.write_file("backlog", generate_content(20'000'000));
  start_agent();
  run_agent(5s);
  send_requests({{1, "a.mp4"}});
  ASSERT_TRUE(wait_until_done(4s));
  EXPECT_FALSE(spool_.has_file("a.mp4"));
  EXPECT_TRUE(spool_.has_file("backlog"));
}

TEST_F(RemoteControlTest, CancellationStopsTheUploadAndALaterRequestResumesIt) {
  spool_.write_file("a.mp4", generate_content(5'000'000));
  send_requests({{1, "*"}});
  start_agent();
  run_until_committed(1'000'000);
  send_requests({});
  run_agent(20s);
  EXPECT_EQ(agent_->get_status().on_request_file_count, 1U);
  send_requests({{2, "*"}});
  ASSERT_TRUE(wait_until_done(10s));
  EXPECT_THAT(get_ingest().contents, testing::SizeIs(1));
}

TEST_F(RemoteControlTest, CountsOfARequestSurviveAPowerLossAtAnyTimeAfterACompletion) {
  for (std::uint64_t id = 1; id <= 10; ++id) {
    spool_.write_file("a.mp4", generate_content(1000, id));
    spool_.write_file("b.mp4", generate_content(300'000, id));
    send_requests({{id, "*"}});
    start_agent();
    agent_events_.clear();
    ASSERT_TRUE(run_agent(10s, [&] {
      return std::ranges::count(agent_events_, upload::EventKind::kCompleted,
                                &upload::UploadEvent::kind) > 0;
    }));
    run_agent(id * 2ms);
    start_agent();
    report_ = {};
    ASSERT_TRUE(wait_until_done(15s));
    EXPECT_THAT(report_.requests, ElementsAre(upload::RequestReport{id, 2, 301'000, 2, true}));
    run_until_removed("a.mp4");
  }
}

TEST_F(RemoteControlTest, MatchedFileThatARecorderDeletesIsReportedAsUnsaved) {
  for (const char* name : {"a.mp4", "b.mp4"}) spool_.write_file(name, "video");
  start_agent();
  agent_->set_paused(true);
  send_requests({{1, "*"}});
  run_agent(3s);
  remove(spool_.directory / "b.mp4");
  agent_->set_paused(false);
  ASSERT_TRUE(wait_until_done(10s));
  EXPECT_THAT(report_.requests, ElementsAre(upload::RequestReport{1, 2, 10, 1, true}));
}

TEST_F(RemoteControlTest, RequestUsesNoReserveOfAQuota) {
  config_.links["link0"] = {.is_metered = true, .monthly_quota = 1'000'000, .reserve = 1'000'000};
  config_.spool.rules.rules.push_back(
      {.pattern = "incident", .upload_class = {kMaxPriority}, .is_on_request = true});
  spool_.write_file("a.mp4", "video");
  spool_.write_file("incident", "urgent");
  send_requests({{1, "*"}});
  start_agent();
  EXPECT_FALSE(wait_until_done(20s));
  EXPECT_TRUE(spool_.has_file("a.mp4"));
  EXPECT_FALSE(spool_.has_file("incident"));
}

TEST_F(RemoteControlTest, RequestReachesNoLinkTargetAndNoIgnoredFile) {
  const TemporarySpool outside;
  outside.write_file("secret.mp4", "secret");
  std::filesystem::create_symlink(outside.directory / "secret.mp4", spool_.directory / "link.mp4");
  std::filesystem::create_directory_symlink(outside.directory, spool_.directory / "linked");
  ASSERT_TRUE(config_.spool.ignore_list.add_pattern("private.mp4"));
  spool_.write_file("private.mp4", "private");
  send_requests({{1, "*"}, {2, "linked/secret.mp4"}, {3, "[.][.]/*"}, {4, "*/secret.mp4"}});
  start_agent();
  ASSERT_TRUE(wait_until_done(10s));
  EXPECT_THAT(get_ingest().contents, IsEmpty());
}

TEST_F(RemoteControlTest, RequestForAnOpenLogEndsOnceItsBytesAreCommitted) {
  config_.spool.rules.rules = {{.pattern = "*.log",
                                .upload_class = {0, LinkPolicy::kUnmeteredOnly},
                                .settle_time = 1h,
                                .follows = true}};
  std::ofstream writer(spool_.directory / "engine.log");
  writer << "line" << std::flush;
  start_agent();
  run_agent(5s);
  send_requests({{1, "engine.log"}});
  ASSERT_TRUE(wait_until_done(5s));
  EXPECT_EQ(agent_events_.back().committed_offset, 4U);
}

TEST_F(RemoteControlTest, ExhaustedQuotaIsReportedAfterATunnelAndThenEverySixHours) {
  config_.links["link0"].monthly_quota = 1'000'000;
  start_agent();
  run_agent(5s);
  network_->add_outage(0, {get_time(), get_time() + 1min});
  agent_->add_link_bytes("link0", 1'000'000, 0);
  run_agent(100s);
  EXPECT_EQ(report_.links.at(0).quota_state, "exhausted");
  const std::uint64_t sent_bytes = network_->get_statistics(0).uplink.sent_byte_count;
  start_agent();
  run_agent(1min);
  EXPECT_EQ(network_->get_statistics(0).uplink.sent_byte_count, sent_bytes);
  report_ = {};
  run_until(get_time() + 6h);
  EXPECT_TRUE(run_agent(5s, [this] { return !report_.links.empty(); }));
  run_agent(2min);
  EXPECT_EQ(agent_->get_status().control_server, "");
  EXPECT_LT(network_->get_statistics(0).uplink.sent_byte_count, sent_bytes + 5000);
}

TEST_F(RemoteControlTest, FileThatStaysOpenCausesFewAttemptsAtAnUnreachableServer) {
  kill_server(0);
  const std::ofstream writer(spool_.directory / "open");
  last_write_time(spool_.directory / "open", std::filesystem::file_time_type::clock::now() - 1h);
  start_agent();
  run_agent(5min);
  const std::uint64_t sent_bytes = network_->get_statistics(0).uplink.sent_byte_count;
  run_agent(10min);
  EXPECT_LT((network_->get_statistics(0).uplink.sent_byte_count - sent_bytes) * (24h / 10min),
            1'000'000U);
}

TEST_F(RemoteControlTest, ReportNamesTheOldestFileAndTheErrorOfAnEarlierRun) {
  config_.spool.rules.default_rule.upload_class.link_policy = LinkPolicy::kUnmeteredOnly;
  for (const auto& [name, age] : {std::pair("kept.mp4", 3h), {"old", 2h}, {"new", 1h}}) {
    spool_.write_file(name, "content");
    last_write_time(spool_.directory / name, std::filesystem::file_time_type::clock::now() - age);
  }
  start_agent();
  run_agent(70s);
  start_agent();
  report_ = {};
  run_agent(5s);
  EXPECT_EQ(report_.oldest_file_name, "old");
  EXPECT_THAT(report_.last_error, testing::HasSubstr("links=unmetered_only"));
  EXPECT_THAT(report_.agent_version, testing::StartsWith("0."));
}

TEST_F(RemoteControlTest, RequestForAnOpenLogCoversTheLineJustBeforeIt) {
  config_.spool.rules.rules = {{.pattern = "*.log",
                                .upload_class = {0, LinkPolicy::kUnmeteredOnly},
                                .settle_time = 1h,
                                .follows = true}};
  std::ofstream writer(spool_.directory / "engine.log");
  start_agent();
  for (std::uint64_t id = 1; id <= 10; ++id) {
    run_agent(5s + id * 70ms);
    writer << "line" << std::flush;
    send_requests({{id, "engine.log"}});
    ASSERT_TRUE(run_agent(1min, [&] {
      return !report_.requests.empty() && report_.requests[0].id == id &&
             report_.requests[0].is_done;
    }));
    ASSERT_FALSE(agent_events_.empty());
    EXPECT_EQ(agent_events_.back().committed_offset, 4 * id);
  }
}

TEST_F(RemoteControlTest, UnreadableDirectoryThatCouldMatchCountsAsAnUnsavedFile) {
  const auto file_system = std::make_shared<FaultySpool>(spool_.file_system);
  file_system->faults->unreadable_directory = "camera/";
  config_.file_system = file_system;
  spool_.write_file("camera/a.mp4", "video");
  send_requests({{1, "camera/*.mp4"}, {2, "a.mp4"}, {3, "cam*/a.mp4"}, {4, "radar/*"}});
  start_agent();
  ASSERT_TRUE(wait_until_done(10s));
  using upload::RequestReport;
  EXPECT_THAT(report_.requests,
              ElementsAre(RequestReport{1, 1, 0, 0, true}, RequestReport{2, 1, 0, 0, true},
                          RequestReport{3, 1, 0, 0, true}, RequestReport{4, 0, 0, 0, true}));
}

TEST_F(RemoteControlTest, LateObservationOfARemovedFileIsNotCounted) {
  spool_.write_file("a.mp4", "video");
  start_agent();
  agent_->set_paused(true);
  send_requests({{1, "*"}});
  run_agent(3500ms);
  delays_jobs_ = true;
  agent_->handle_change("a.mp4", false);
  run_agent(10ms);
  delays_jobs_ = false;
  agent_->set_paused(false);
  run_until_removed("a.mp4");
  run_agent(100ms);
  delays_jobs_ = true;
  finish_delayed_jobs();
  run_agent(1100ms);
  delays_jobs_ = false;
  finish_delayed_jobs();
  ASSERT_TRUE(wait_until_done(10s));
  EXPECT_THAT(report_.requests, ElementsAre(upload::RequestReport{1, 1, 5, 1, true}));
}

TEST_F(RemoteControlTest, RequestByTimeSelectsAFileOfAnUnsetClockUnlessItWasSeenBefore) {
  const auto write_undated_file = [this](const std::string& name) {
    spool_.write_file(name, name);
    last_write_time(spool_.directory / name,
                    std::chrono::file_clock::from_sys(std::chrono::sys_seconds(5min)));
  };
  write_undated_file("earlier.mp4");
  start_agent();
  run_agent(1h);
  write_undated_file("incident.mp4");
  run_agent(2min);
  const Duration since = std::chrono::seconds(tls::kSimulatedWallTime.seconds) + 59min;
  send_requests({{1, "*.mp4", since.count(), (since + 5min).count()}});
  ASSERT_TRUE(wait_until_done(2min));
  EXPECT_THAT(report_.requests, ElementsAre(upload::RequestReport{1, 1, 12, 1, true}));
  EXPECT_THAT(list_complete_versions("incident.mp4"), ElementsAre("incident.mp4"));
}

TEST_F(RemoteControlTest, NewStateUploadsNothingBeforeItHasItsConfiguration) {
  config_.spool.rules.rules.clear();
  apply_settings_ = [this](const control::RemoteSettings&, bool) -> Expected<> {
    config_.spool.rules.rules = {{.pattern = "*.mp4", .is_on_request = true}};
    agent_->set_config(now_, config_);
    return {};
  };
  documents_ = {std::make_shared<upload::TruckDocument>(
      upload::TruckDocument{{DocumentKind::kFleetConfiguration, 1}, Buffer(30'000)})};
  for (const char* name : {"a.mp4", "other"}) spool_.write_file(name, "content");
  network_->add_outage(0, {0s, 70s});
  start_agent();
  run_agent(69s);
  EXPECT_NE(agent_->get_status().last_error, "");
  run_until_removed("other");
  EXPECT_THAT(get_ingest().contents, testing::SizeIs(1));
}

TEST_F(RemoteControlTest, NewStateUploadsNothingWhileItRejectsItsConfiguration) {
  bool has_conflict = true;
  apply_settings_ = [&](const control::RemoteSettings& settings, bool) -> Expected<> {
    if (!has_conflict || settings == control::RemoteSettings()) return {};
    return make_error(ErrorCause::kInvalidArgument, "conflict");
  };
  documents_ = {std::make_shared<upload::TruckDocument>(
      upload::TruckDocument{{DocumentKind::kFleetConfiguration, 1}, Buffer(100)})};
  spool_.write_file("other", "content");
  start_agent();
  EXPECT_FALSE(run_agent(5min, [this] { return !spool_.has_file("other"); }));
  EXPECT_EQ(report_.blocked_by, "configuration");
  EXPECT_TRUE(agent_->poll_drained(now_));
  EXPECT_THAT(agent_->report_outcome().error().message, testing::HasSubstr("conflict"));
  has_conflict = false;
  ASSERT_TRUE(agent_->apply_stored_settings(now_, /*is_reload=*/true));
  run_until_removed("other");
}

TEST_F(RemoteControlTest, EachSingleRunUploadsOnlyOnceItHasItsOrders) {
  config_.runs_once = true;
  config_.spool.rules.rules.clear();
  start_agent();
  run_agent(30s);
  apply_settings_ = [this](const control::RemoteSettings& settings, bool) -> Expected<> {
    if (settings == control::RemoteSettings()) return {};
    config_.spool.rules.rules = {{.pattern = "*.mp4", .is_on_request = true}};
    agent_->set_config(now_, config_);
    return {};
  };
  documents_ = {std::make_shared<upload::TruckDocument>(
      upload::TruckDocument{{DocumentKind::kFleetConfiguration, 1}, Buffer(30'000)})};
  for (const char* name : {"a.mp4", "other"}) spool_.write_file(name, "content");
  start_agent();
  run_until_removed("other");
  EXPECT_THAT(get_ingest().contents, testing::SizeIs(1));
}

TEST_F(RemoteControlTest, SingleRunFetchesItsConfigurationDespiteALongRoundTrip) {
  config_.runs_once = true;
  start_hosts({upload::make_path(8, 2700ms)});
  bool has_configuration = false;
  documents_ = {std::make_shared<upload::TruckDocument>(
      upload::TruckDocument{{DocumentKind::kFleetConfiguration, 1}, Buffer(100)})};
  spool_.write_file("other", "content");
  apply_settings_ = [&](const control::RemoteSettings&, bool) -> Expected<> {
    has_configuration = true;
    return {};
  };
  start_agent();
  has_configuration = false;
  EXPECT_TRUE(run_agent(2min, [this] { return !spool_.has_file("other"); }));
  EXPECT_TRUE(has_configuration);
}

TEST_F(RemoteControlTest, SingleRunUploadsDespiteAMalformedRequestList) {
  config_.runs_once = true;
  documents_ = {std::make_shared<upload::TruckDocument>(
      upload::TruckDocument{{DocumentKind::kRequests, 1}, Buffer(100, Buffer::value_type{0xff})})};
  spool_.write_file("other", "content");
  start_agent();
  EXPECT_TRUE(run_agent(30s, [this] { return !spool_.has_file("other"); }));
}

TEST_F(RemoteControlTest, NewStateUploadsNothingWhileOnlyTheControlConnectionFails) {
  // The agent ends a connection that delivers a document of this size.
  documents_ = {std::make_shared<upload::TruckDocument>(
      upload::TruckDocument{{DocumentKind::kFleetConfiguration, 1}, Buffer(2 * kMebibyte)})};
  spool_.write_file("other", "content");
  for (const bool runs_once : {true, false}) {
    config_.runs_once = runs_once;
    start_agent();
    EXPECT_EQ(run_agent(10min, [&] { return runs_once && agent_->poll_drained(now_); }), runs_once);
    EXPECT_TRUE(agent_->report_outcome().error().is_temporary());
    EXPECT_THAT(get_ingest().contents, IsEmpty());
  }
  documents_.clear();
  EXPECT_TRUE(run_agent(30min, [this] { return !spool_.has_file("other"); }));
}

TEST_F(RemoteControlTest, ExhaustedLinkConnectsAgainAfterAnOutageHasUsedItsAllowance) {
  config_.links["link0"].monthly_quota = 1'000'000;
  network_->add_outage(0, {0s, 1min});
  start_agent();
  agent_->add_link_bytes("link0", 1'000'000, 0);
  agent_->add_link_bytes("link0", 40'000, 0);
  run_agent(2min);
  EXPECT_THAT(report_.links, IsEmpty());
  run_until(get_time() + 6h);
  EXPECT_TRUE(run_agent(5s, [this] { return !report_.links.empty(); }));
}

TEST_F(RemoteControlTest, SystemClockAloneResetsNoQuota) {
  config_.identity.not_before -= 100 * 86'400;
  config_.identity.not_after += 100 * 86'400;
  config_.links["link0"].monthly_quota = 1'000'000;
  const Duration correct_offset = std::chrono::seconds(tls::kSimulatedWallTime.seconds) -
                                  std::chrono::system_clock::now().time_since_epoch();
  for (const Duration error : {-40 * 24h, 40 * 24h}) {
    clock_offset_ = correct_offset + error;
    start_agent();
    run_agent(5s);
    if (error < 0s) agent_->add_link_bytes("link0", 1'000'000, 0);
    run_agent(5s);
    spool_.write_file("clip", "content");
    start_agent();
    run_agent(10s);
    EXPECT_EQ(agent_->get_status().links.at(0).month_bytes, 1'000'000U);
    EXPECT_TRUE(spool_.has_file("clip"));
  }
}

TEST_F(RemoteControlTest, QuotaIsResetAfterASuspendIntoTheNextMonth) {
  config_.links["link0"].monthly_quota = 1'000'000;
  start_agent();
  run_agent(5s);
  agent_->add_link_bytes("link0", 1'000'000, 0);
  run_agent(10s);
  clock_offset_ = suspended_time_ = 32 * 24h;
  run_agent(1s);
  EXPECT_EQ(agent_->get_status().links.at(0).month_bytes, 0U);
}

TEST_F(RemoteControlTest, OpenRecordingStaysRequestedAfterTheTimeRange) {
  std::ofstream writer(spool_.directory / "a.mp4");
  writer << "first" << std::flush;
  std::filesystem::last_write_time(spool_.directory / "a.mp4",
                                   std::chrono::file_clock::now() - 2min);
  const Duration until = std::chrono::system_clock::now().time_since_epoch() - 1min;
  start_agent();
  run_agent(5s);
  send_requests({{.id = 1, .pattern = "*.mp4", .until_ns = until.count()}});
  run_agent(1min);
  writer << "last";
  writer.close();
  start_agent();
  ASSERT_TRUE(wait_until_done(1min));
  EXPECT_THAT(report_.requests, ElementsAre(upload::RequestReport{1, 1, 9, 1, true}));
}

class RequestedLogTest : public RemoteControlTest {
 protected:
  explicit RequestedLogTest(Duration rtt = 50ms) : RemoteControlTest(rtt) {}

  void start_log(LinkPolicy link_policy, bool captures = true) {
    config_.spool.rules.rules = {{.pattern = "engine.log*",
                                  .upload_class = {0, link_policy},
                                  .settle_time = 1h,
                                  .follows = true,
                                  .captures = captures}};
    writer_ << content_ << std::flush;
    start_agent();
    run_agent(1min);
  }
  // The dates of files are real. The request's virtual age must exceed the real age of a later
  // file however slow the host is, or the agent would take the difference for a clock step.
  void upload_requested_prefix(std::uint64_t size) {
    send_requests({{1, "engine.log"}});
    run_until_committed(size);
    agent_->set_paused(true);
    run_agent(2min);
    agent_->set_paused(false);
    run_agent(500ms);
  }
  void truncate_requested_log(bool makes_copy) {
    upload_requested_prefix(100'000);
    if (makes_copy) spool_.write_file("engine.log.1", content_);
    std::filesystem::resize_file(spool_.directory / "engine.log", 0);
    writer_ << "line" << std::flush;
    ASSERT_TRUE(wait_until_done(2min));
  }
  void restore_empty_server() {
    kill_server(0);
    get_ingest().contents.clear();
    start_server(0);
  }
  [[nodiscard]] std::uint64_t get_stored_size() const {
    const auto& contents = get_ingest().contents;
    return contents.empty() ? 0 : contents.begin()->second.committed_offset;
  }

  const std::string content_ = generate_content(6'000'000);
  std::ofstream writer_{spool_.directory / "engine.log", std::ios::app};
};

TEST_F(RequestedLogTest, RequestEndsAlthoughTheLogOutgrowsItsCommits) {
  start_log(LinkPolicy::kUnmeteredOnly);
  send_requests({{1, "engine.log"}});
  for (std::uint64_t count = 0; !wait_until_done(500ms); ++count) {
    ASSERT_LT(count, 40U);
    writer_ << generate_content(600'000, count + 2) << std::flush;
  }
  EXPECT_EQ(report_.requests[0].saved_file_count, 1U);
  EXPECT_GE(get_stored_size(), content_.size());
}

TEST_F(RequestedLogTest, RequestContinuesInTheCopyOfATruncatedLog) {
  start_log(LinkPolicy::kUnmeteredOnly);
  truncate_requested_log(/*makes_copy=*/true);
  EXPECT_TRUE(list_complete_versions("engine.log") == std::vector{content_});
  EXPECT_EQ(report_.requests.at(0).saved_file_count, report_.requests.at(0).matched_file_count);
}

TEST_F(RequestedLogTest, RequestOmitsTheLogThatStartsAfterATruncation) {
  start_log(LinkPolicy::kUnmeteredOnly);
  truncate_requested_log(/*makes_copy=*/true);
  EXPECT_EQ(report_.requests.at(0).matched_file_count, 1U);
  EXPECT_THAT(get_ingest().contents, testing::SizeIs(2));  // With the gap record.
}

TEST_F(RequestedLogTest, LogAfterATruncationMatchesOnlyALaterRequestAcrossARestart) {
  start_log(LinkPolicy::kUnmeteredOnly);
  upload_requested_prefix(2'000'000);
  spool_.write_file("engine.log.1", content_);
  spool_.write_file("engine.log", "line");
  run_agent(2s);
  start_agent();
  ASSERT_TRUE(wait_until_done(2min));
  EXPECT_THAT(report_.requests, ElementsAre(upload::RequestReport{1, 1, content_.size(), 1, true}));
  send_requests({{2, "engine.log"}});
  ASSERT_TRUE(run_agent(10min, [&] { return report_.requests.at(0).id == 2; }));
  ASSERT_TRUE(wait_until_done(1min));
  EXPECT_THAT(report_.requests, ElementsAre(upload::RequestReport{2, 1, 4, 1, true}));
}

TEST_F(RequestedLogTest, LogThatIsTruncatedAfterItsCommitCountsAsSaved) {
  std::ofstream recorder(spool_.directory / "engine.mp4");
  recorder << "video" << std::flush;
  start_log(LinkPolicy::kUnmeteredOnly);
  send_requests({{1, "engine.*"}});
  run_agent(30s);
  spool_.write_file("engine.log", "line");
  run_agent(5s);
  recorder.close();
  ASSERT_TRUE(wait_until_done(2min));
  EXPECT_EQ(report_.requests.at(0).matched_file_count, 2U);
  EXPECT_EQ(report_.requests.at(0).saved_file_count, 2U);
}

TEST_F(RequestedLogTest, LogThatIsTruncatedWithoutACopyIsSavedFromItsCapture) {
  start_log(LinkPolicy::kUnmeteredOnly);
  truncate_requested_log(/*makes_copy=*/false);
  EXPECT_THAT(report_.requests, ElementsAre(upload::RequestReport{1, 1, content_.size(), 1, true}));
  EXPECT_TRUE(list_complete_versions("engine.log") == std::vector{content_});
}

TEST_F(RequestedLogTest, UncapturedLogThatIsTruncatedWithoutACopyCountsAsUnsaved) {
  start_log(LinkPolicy::kUnmeteredOnly, /*captures=*/false);
  truncate_requested_log(/*makes_copy=*/false);
  EXPECT_EQ(report_.requests.at(0).saved_file_count + 1, report_.requests.at(0).matched_file_count);
}

TEST_F(RequestedLogTest, UncapturedLogThatRegrowsWhileTheAgentIsStoppedCountsAsUnsaved) {
  start_log(LinkPolicy::kUnmeteredOnly, /*captures=*/false);
  upload_requested_prefix(2'000'000);
  stop_agent();
  spool_.write_file("engine.log", generate_content(7'000'000, 2));
  start_agent();
  ASSERT_TRUE(wait_until_done(5min));
  EXPECT_EQ(report_.requests.at(0).matched_file_count, 1U);
  EXPECT_EQ(report_.requests.at(0).saved_file_count, 0U);
}

TEST_F(RequestedLogTest, LogWhoseHeaderChangesWhileTheAgentIsStoppedCountsAsSaved) {
  start_log(LinkPolicy::kUnmeteredOnly);
  upload_requested_prefix(2'000'000);
  stop_agent();
  spool_.overwrite_start("engine.log", "header");
  start_agent();
  ASSERT_TRUE(wait_until_done(5min));
  EXPECT_EQ(report_.requests.at(0).matched_file_count, 1U);
  EXPECT_EQ(report_.requests.at(0).saved_file_count, 1U);
}

TEST_F(RequestedLogTest, RequestIgnoresACommitFromBeforeARestore) {
  start_log(LinkPolicy::kUnmeteredOnly);
  send_requests({{1, "engine.log"}});
  ASSERT_TRUE(wait_until_done(1min));
  restore_empty_server();
  send_requests({{2, "engine.log"}});
  ASSERT_TRUE(run_agent(10min, [&] { return report_.requests.at(0).id == 2; }));
  ASSERT_TRUE(wait_until_done(1min));
  EXPECT_EQ(get_stored_size(), content_.size());
}

// The reply to an Open arrives after the agent has updated the progress of a new request.
class LongRttRequestedLogTest : public RequestedLogTest {
 protected:
  LongRttRequestedLogTest() : RequestedLogTest(700ms) {}
};

TEST_F(LongRttRequestedLogTest, RequestIgnoresACommitFromBeforeAnErasure) {
  start_log(LinkPolicy::kUnmeteredOnly);
  for (std::uint64_t id = 1; id <= 5; ++id) {
    send_requests({{id, "engine.log"}});
    ASSERT_TRUE(
        run_agent(1min, [&] { return !report_.requests.empty() && report_.requests[0].id == id; }));
    ASSERT_TRUE(wait_until_done(5min));
    ASSERT_EQ(get_stored_size(), content_.size()) << id;
    run_agent(1min + id * 200ms);
    get_ingest().contents.clear();
  }
}

// An expected failure: journal/bugs/restored_server_lacks_idle_log.md.
TEST_F(RequestedLogTest, IdleLogIsSentAgainAfterARestoreWithoutARequest) {
  start_log(LinkPolicy::kAny);
  ASSERT_EQ(get_stored_size(), content_.size());
  restore_empty_server();
  run_agent(10min, [&] { return get_stored_size() == content_.size(); });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_stored_size(), content_.size()), "get_stored_size");
}

TEST_F(RemoteControlTest, RequestWaitsForATemporaryFile) {
  spool_.write_file("a.mp4.part", "video");
  start_agent();
  run_agent(59min);
  send_requests({{1, "a.mp4.part"}});
  ASSERT_TRUE(wait_until_done(2min));
  EXPECT_THAT(report_.requests, ElementsAre(upload::RequestReport{1, 1, 5, 1, true}));
}

}  // namespace
}  // namespace haul::agent
