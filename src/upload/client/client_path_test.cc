// Striping over links that cannot join, and links that fail, rewrite bytes or are captive portals.
#include "upload/client/testing/upload_fixture.h"

namespace haul::upload {
namespace {

using emulator::Directions;
using emulator::MiddleboxConfig;
using emulator::RewritePayloadConfig;
using mptcp::InterfaceUse;
using testing::ElementsAre;

const MiddleboxConfig kStrip{emulator::StripOptionsConfig{}};

// The DSS checksum does not detect this.
MiddleboxConfig make_word_swapper(double probability, Directions directions = Directions::kUplink) {
  return {RewritePayloadConfig{probability, RewritePayloadConfig::Mode::kSwapWords, directions},
          1s};
}

class ClientPathTest : public UploadFixture {
 protected:
  [[nodiscard]] ClientCounters get_counters() const { return client_->get_status().counters; }
  [[nodiscard]] mptcp::PathState get_path_state(InterfaceId id) const {
    return client_->get_status().paths.at(id).state;
  }
  [[nodiscard]] std::vector<LinkKind> list_link_kinds() const {
    std::vector<LinkKind> kinds;
    for (const LinkStatus& link : client_->get_status().paths) kinds.push_back(link.kind);
    return kinds;
  }
};

// The pool is idle on a multipath link, beside a link that strips options.
class DeferredLinkTest : public ClientPathTest {
 protected:
  void connect_pool(double rate_mbit, Duration stripped_rtt = 60ms) {
    client_config_.idle_timeout.reset();
    start_hosts({make_path(rate_mbit, 50ms), make_path(20, stripped_rtt, {kStrip})});
    run_until(5s);
    ASSERT_EQ(get_counters().opened_connection_count, 1U);
  }
};

TEST_F(DeferredLinkTest, SmallFilesOpenNoPlainConnection) {
  connect_pool(20);
  enqueue_file("first", 100'000);
  enqueue_file("second", 10'000);
  expect_all_saved();
  EXPECT_EQ(get_counters().opened_connection_count, 1U);
}

TEST_F(DeferredLinkTest, ALargeFileUsesTheStrippedLink) {
  connect_pool(20);
  enqueue_file("clip", 5'000'000);
  expect_all_saved();
  EXPECT_GT(get_sent_bytes(1), 1'500'000U);
}

TEST_F(DeferredLinkTest, ALargeFileOpensNoPlainConnectionBeforeTheServerHasOpenedIt) {
  connect_pool(20);
  servers_[0].ingest->unanswered_prefix = "clip";
  enqueue_file("clip", 5'000'000);
  run_until(6s);
  EXPECT_EQ(get_counters().opened_connection_count, 1U);
}

TEST_F(DeferredLinkTest, ASmallFileUsesTheStrippedLinkIfTheOtherIsSlow) {
  connect_pool(0.2);
  enqueue_file("file", 200'000);  // 8 s on the first link.
  expect_all_saved();
  EXPECT_LT(get_time(), 7s);
}

TEST_F(DeferredLinkTest, ASmallFileSurvivesTheLossOfTheMultipathLink) {
  connect_pool(20, 140ms);
  network_->add_outage(0, {5050ms});
  enqueue_file("file", 100'000);
  ASSERT_TRUE(run_until(7s, [this] { return !find_events(EventKind::kCompleted).empty(); }));
}

TEST_F(DeferredLinkTest, ALinkThatIsTooLongForAFailoverConnectsAtOnce) {
  connect_pool(20, 300ms);
  enqueue_file("file", 10'000);
  run_until(5010ms);
  EXPECT_EQ(get_counters().opened_connection_count, 2U);
}

TEST_F(DeferredLinkTest, ALinkThatHasBecomeTooLongConnectsAtOnce) {
  client_config_.idle_timeout.reset();
  emulator::PathConfig modem = make_path(20, 60ms, {kStrip});
  modem.rtt_steps = {{5s, 800ms}};
  start_hosts({make_path(20, 50ms), modem});
  run_until(40s);
  enqueue_file("file", 10'000);
  run_until(40010ms);
  EXPECT_EQ(get_counters().opened_connection_count, 2U);
}

TEST_F(DeferredLinkTest, APoolThatStaysBusyConnectsOnEveryLink) {
  connect_pool(20);
  servers_[0].ingest->blocked_name = "file";
  enqueue_file("file", 10'000);
  run_until(11s);
  EXPECT_EQ(get_counters().opened_connection_count, 2U);
}

// The connection holds megabytes of "clip" when its fast path fails.
class BacklogFailoverTest : public ClientPathTest {
 protected:
  void fail_fast_path(std::vector<MiddleboxConfig> middleboxes = {}) {
    start_hosts({make_path(50, 20ms), make_path(0.5, 80ms, std::move(middleboxes))});
    network_->add_outage(0, {3s});
    enqueue_file("clip", 20'000'000);
    run_until(8s);
  }
  [[nodiscard]] std::uint64_t get_committed_bytes() const {
    return client_->get_status().committed_bytes;
  }
};

TEST_F(BacklogFailoverTest, AnUrgentFileOvertakesTheBacklog) {
  fail_fast_path();
  enqueue_file("incident", 10'000, 9);
  run_until(11s);
  ASSERT_EQ(find_events(EventKind::kCompleted).size(), 1U);
  EXPECT_EQ(find_events(EventKind::kCompleted)[0].description.name, "incident");
  const std::uint64_t start_bytes = get_committed_bytes();
  run_until(31s);
  EXPECT_GT(get_committed_bytes() - start_bytes, 1'000'000U);
  EXPECT_LT(find_longest_commit_gap(), 2s);
}

TEST_F(BacklogFailoverTest, AFileOfEqualPriorityReplacesNoConnection) {
  fail_fast_path();
  const std::uint64_t start_count = get_counters().opened_connection_count;
  enqueue_file("other", 10'000);
  run_until(20s);
  // The failed link alone gets a plain connection.
  EXPECT_LE(get_counters().opened_connection_count - start_count, 1U);
  EXPECT_EQ(list_link_kinds().at(1), LinkKind::kSubflow);
}

TEST_F(BacklogFailoverTest, TheBacklogContinuesIfTheLinkDropsNewConnections) {
  fail_fast_path({{emulator::DropSynConfig{emulator::DropSynConfig::Scope::kAll}, 2s}});
  enqueue_file("incident", 10'000, 9);
  const std::uint64_t start_bytes = get_committed_bytes();
  run_until(28s);
  EXPECT_GT(get_committed_bytes() - start_bytes, 1'000'000U);
  EXPECT_EQ(list_link_kinds().at(1), LinkKind::kSubflow);
}

// The server has stopped reading "clip", whose bytes fill the connection.
class ThrottledConnectionTest : public ClientPathTest {
 protected:
  void throttle_clip() {
    server_config_.max_session_unreleased_bytes = 64 * kKibibyte;
    start_hosts({make_path(20, 20ms)});
    enqueue_file("clip", 20'000'000);
    run_until(1s);
    servers_[0].ingest->is_blocked = true;
    run_until(3s);
  }
};

TEST_F(ThrottledConnectionTest, AnUrgentOpenOvertakesTheUnreadBytes) {
  throttle_clip();
  enqueue_file("incident", 10'000, 9);
  run_until(4500ms);
  EXPECT_EQ(servers_[0].ingest->open_requests.back().key.name, "incident");
  servers_[0].ingest->is_blocked = false;
  expect_all_saved();
}

TEST_F(ThrottledConnectionTest, AnUrgentOpenThatStaysUnansweredCostsOneConnection) {
  throttle_clip();
  servers_[0].ingest->unanswered_prefix = "incident";
  enqueue_file("incident", 10'000, 9);
  run_until(14s);
  EXPECT_EQ(get_counters().opened_connection_count, 2U);
}

TEST_F(ClientPathTest, AClientWithABackupConnectionYieldsWithoutTimingOut) {
  client_config_.interface_policy.overrides[1] = InterfaceUse::kBackup;
  start_hosts({make_path(4, 20ms), make_path(1, 80ms, {kStrip})});
  ClientConfig config = client_config_;
  config.interface_policy.overrides[1] = InterfaceUse::kDisabled;
  Client urgent_client(driver_, config, [](TimePoint, const UploadEvent&) {});
  Buffer content(40'000'000);
  SeededRandom(1).fill_bytes(content);
  urgent_client.enqueue_upload(
      std::make_shared<MemorySource>("urgent", SharedBytes::take(std::move(content))), 5);
  run_until(2s);
  enqueue_file("file", 2'000'000);
  expect_all_saved();
}

TEST_F(ClientPathTest, ContinuesWithin2SecondsEvenAt700Milliseconds) {
  start_hosts({make_path(2, 50ms, {kStrip}), make_path(2, 700ms, {kStrip})});
  network_->add_outage(0, {5s});
  enqueue_file("file", 2'000'000);
  expect_all_saved();
  EXPECT_LT(find_longest_commit_gap(), 2s);
  EXPECT_EQ(events_.back().open_count, 1U);
}

TEST_F(ClientPathTest, ConnectsOnALongPathAtOnceWhenANewConnectionFallsSilent) {
  start_hosts({make_path(2, 50ms), make_path(2, 700ms, {kStrip})});
  network_->add_outage(0, {120ms});
  enqueue_file("file", 1000);
  expect_all_saved();
  // Three round trips and the wait for a multipath handshake take 3 s.
  EXPECT_LT(get_time(), 3800ms);
}

TEST_F(ClientPathTest, LetsTheTransportRecoverFromAnMtuBlackHole) {
  emulator::PathConfig path = make_path(4, 220ms);
  path.mtu = 1400;
  start_hosts({path});
  enqueue_file("file", 600'000);
  run_until(4s);
  servers_[0].server->close_all_sessions();
  enqueue_file("next", 600'001);
  expect_all_saved();
  EXPECT_LE(get_counters().opened_connection_count, 10U);
}

TEST_F(ClientPathTest, EveryStrippingInterfaceHasAConnection) {
  start_hosts(
      {make_path(2, 30ms, {kStrip}), make_path(1, 50ms, {kStrip}), make_path(1, 600ms, {kStrip})});
  network_->add_outage(0, {5s});
  network_->add_outage(1, {5s});
  enqueue_file("file", 2'000'000);
  expect_all_saved();
  EXPECT_LT(find_longest_commit_gap(), 2s);
}

TEST_F(ClientPathTest, PlainTcpContinuesWhenMultipathFails) {
  start_hosts({make_path(4, 30ms), make_path(1, 300ms, {kStrip})});
  network_->add_outage(0, {4s});
  enqueue_file("file", 2'500'000);
  expect_all_saved();
  EXPECT_LT(find_longest_commit_gap(), 2s);
}

TEST_F(ClientPathTest, KeepsTheConnectionThroughAShortInterruption) {
  start_hosts({make_path(4, 20ms, {kStrip}), make_path(1, 900ms, {kStrip})});
  network_->add_outage(0, {4s, 4300ms});
  enqueue_file("file", 4'000'000);
  expect_all_saved();
  EXPECT_EQ(servers_[0].server->get_counters().authenticated_session_count, 2U);
}

TEST_F(ClientPathTest, AddsTheRatesOfSubflowsAndPlainConnections) {
  start_hosts({make_path(2, 20ms, {kStrip}), make_path(4, 60ms), make_path(4, 70ms)});
  enqueue_file("file", 10'000'000);
  run_until(5s);
  EXPECT_THAT(list_link_kinds(),
              ElementsAre(LinkKind::kPlain, LinkKind::kSubflow, LinkKind::kSubflow));
  const LinkStatus link = client_->get_status().paths[0];
  EXPECT_EQ(link.cause, "strips_options");
  EXPECT_EQ(link.limit, SendLimit::kNetwork);
  EXPECT_NEAR(link.bytes_per_second, 235'000, 35'000);
  expect_all_saved();
  EXPECT_LT(get_time(), 9200ms);
}

class UnjoinableLinksTest : public ClientPathTest,
                            public testing::WithParamInterface<MiddleboxConfig> {};

TEST_P(UnjoinableLinksTest, AllCarryTheUploadAndRepeatFewBytes) {
  start_hosts({make_path(4, 40ms, {GetParam()}), make_path(4, 60ms, {GetParam()}),
               make_path(2, 90ms, {GetParam()})});
  enqueue_file("file", 10'000'000);
  expect_all_saved();
  EXPECT_LT(get_time(), 9200ms);
  EXPECT_EQ(get_counters().opened_connection_count, 3U);
  EXPECT_LT(get_counters().payload_bytes, 10'200'000U);
  EXPECT_EQ(find_events(EventKind::kOpened).size(), 1U);
}

INSTANTIATE_TEST_SUITE_P(Middleboxes, UnjoinableLinksTest,
                         testing::Values(kStrip,
                                         MiddleboxConfig{emulator::TerminatingProxyConfig{}}));

// Each is added to a modem that alone needs 10.8 s, and most win the race.
class HarmfulLinkTest : public ClientPathTest,
                        public testing::WithParamInterface<emulator::PathConfig> {};

TEST_P(HarmfulLinkTest, CostsAtMost3PercentAndOneReconnection) {
  start_hosts({make_path(4, 60ms), GetParam()});
  enqueue_file("file", 5'000'000);
  expect_all_saved();
  EXPECT_LT(to_seconds(get_time()), 10.8 * 1.03 + 4 * 0.06);
}

emulator::PathConfig make_portal(emulator::CaptivePortalConfig::Mode mode) {
  return make_path(50, 4ms, {{emulator::CaptivePortalConfig{mode}}});
}

INSTANTIATE_TEST_SUITE_P(
    Links, HarmfulLinkTest,
    testing::Values(
        make_portal(emulator::CaptivePortalConfig::Mode::kSilent),
        make_portal(emulator::CaptivePortalConfig::Mode::kClose),
        make_portal(emulator::CaptivePortalConfig::Mode::kHttp),
        make_portal(emulator::CaptivePortalConfig::Mode::kTls), make_path(0.04, 10ms),
        make_path(0.04, 10ms, {kStrip}),
        make_path(50, 10ms, {{emulator::TerminatingProxyConfig{8'000'000, false, 0.05}}}),
        make_path(4, 10ms, {make_word_swapper(0.2)}),
        make_path(4, 10ms, {kStrip, make_word_swapper(0.2)}),
        make_path(4, 10ms, {{emulator::ForgeDataAckConfig{0.2}}}),
        make_path(4, 10ms, {{emulator::ResizePayloadConfig{0.2, 3}}}),
        make_path(4, 10ms, {{emulator::RewritePayloadConfig{0.2}}}),
        make_path(4, 10ms, {{emulator::AlterOptionConfig{0.3}}}),
        make_path(4, 10ms,
                  {{emulator::ProactiveAckConfig{}}, {emulator::PolicerConfig{0.01, 3000}}}),
        make_path(
            4, 10ms,
            {kStrip, {emulator::ProactiveAckConfig{}}, {emulator::PolicerConfig{0.01, 3000}}}),
        make_path(50, 700ms, {{emulator::TerminatingProxyConfig{8'000'000, false, 0.05}}}),
        make_path(0.04, 700ms)));

TEST_F(ClientPathTest, UsesALongLossyLinkUntilNearTheEnd) {
  emulator::PathConfig long_path = make_path(10, 700ms, {kStrip});
  long_path.loss = 0.05;
  start_hosts({make_path(20, 30ms, {kStrip}), long_path});
  enqueue_file("file", 60'000'000);
  expect_all_saved();
  EXPECT_LT(get_time(), 22s);  // The first link alone takes 25 s.
}

TEST_F(ClientPathTest, ACaptivePortalAloneIsNoPermanentFailure) {
  emulator::PathConfig portal = make_portal(emulator::CaptivePortalConfig::Mode::kTls);
  portal.middleboxes[0].until = 20s;
  start_hosts({portal});
  enqueue_file("file", 1000);
  run_until(10s);
  EXPECT_THAT(client_->get_status().last_error, testing::HasSubstr("captive portal"));
  expect_all_saved();
  EXPECT_LT(get_time(), 22s);
}

TEST_F(ClientPathTest, ReconnectsALinkBesideAFirstConnectionThatHasFallenBack) {
  start_hosts({make_path(0.5, 10ms,
                         {{emulator::StripOptionsConfig{.option = emulator::OptionFilter::kDss}}}),
               make_path(4, 60ms, {kStrip, {emulator::InjectResetConfig{1s}}})});
  enqueue_file("file", 2'000'000);
  expect_all_saved();
  EXPECT_LT(get_time(), 5s);
}

TEST_F(ClientPathTest, UsesPlainTcpOnTheOnlyLinkWhenItAltersOptions) {
  start_hosts({make_path(4, 30ms, {{emulator::AlterOptionConfig{0.4}, 1s}})});
  enqueue_file("file", 2'000'000);
  expect_all_saved();
  EXPECT_LT(get_time(), 7s);
}

TEST_F(ClientPathTest, DegradesToOneConnectionWithoutCredit) {
  server_config_.max_reassembly_bytes = 0;
  start_hosts({make_path(1, 20ms, {kStrip}), make_path(8, 60ms, {kStrip})});
  enqueue_file("file", 5'000'000);
  expect_all_saved();
  EXPECT_LT(get_time(), 7s);
}

TEST_F(ClientPathTest, LeavesAConnectionWhoseRateCollapses) {
  emulator::PathConfig collapsing = make_path(4, 20ms, {kStrip});
  collapsing.uplink.rate_steps = {{3s, 0.5}};
  start_hosts({collapsing, make_path(2, 60ms)});
  enqueue_file("file", 4'000'000);
  expect_all_saved();
  EXPECT_LT(get_time(), 19s);
}

TEST_F(ClientPathTest, LeavesASlowConnectionThatHasBufferedTheWholeFile) {
  start_hosts({make_path(0.1, 20ms), make_path(4, 60ms, {kStrip})});
  enqueue_file("file", 100'000);
  expect_all_saved();
  EXPECT_LT(get_time(), 3s);
}

TEST_F(ClientPathTest, ContinuesElsewhereWhenOnlyRepliesStillArrive) {
  emulator::PathConfig collapsing = make_path(4, 20ms);
  collapsing.uplink.rate_steps = {{3s, 0.001}};
  start_hosts({collapsing, make_path(2, 200ms, {kStrip})});
  enqueue_file("file", 2'500'000);
  expect_all_saved();
  EXPECT_LT(find_longest_commit_gap(), 2s);
}

TEST_F(ClientPathTest, UsesABackupInterfaceOnlyDuringAnOutage) {
  client_config_.interface_policy.overrides[1] = InterfaceUse::kBackup;
  start_hosts({make_path(2, 20ms, {kStrip}), make_path(4, 60ms, {kStrip})});
  network_->add_outage(0, {3s, 5s});
  enqueue_file("file", 4'000'000);
  run_until(3s);
  EXPECT_LT(get_sent_bytes(1), 5000U);
  expect_all_saved();
  EXPECT_LT(find_longest_commit_gap(), 2s);
  EXPECT_EQ(get_path_state(0), mptcp::PathState::kActive);
}

TEST_F(ClientPathTest, ReturnsToMultipathWhenStrippingEnds) {
  const MiddleboxConfig strip{emulator::StripOptionsConfig{}, 0s, 3s};
  start_hosts({make_path(1, 20ms, {strip}), make_path(0.5, 60ms, {strip})});
  enqueue_file("file", 12'000'000);
  run_until(5s);
  EXPECT_FALSE(client_->get_status().is_multipath);
  run_until(40s);
  EXPECT_TRUE(client_->get_status().is_multipath);
  EXPECT_EQ(client_->get_status().connection_count, 1U);
}

TEST_F(ClientPathTest, ReconnectsWhenAForgedDataAckLosesBytes) {
  start_hosts({make_path(4, 50ms, {{emulator::ForgeDataAckConfig{0.05}, 1s, 1500ms}})});
  enqueue_file("file", 2'000'000);
  expect_all_saved();
  EXPECT_GE(get_counters().opened_connection_count, 2U);
  EXPECT_LT(find_longest_commit_gap(), 2s);
}

class RewritingPathTest : public ClientPathTest, public testing::WithParamInterface<InterfaceId> {
 protected:
  void upload_through(const MiddleboxConfig& rewriter) {
    std::vector paths{make_path(3, 30ms), make_path(3, 50ms), make_path(3, 70ms)};
    paths[GetParam()].middleboxes = {rewriter};
    start_hosts(paths);
    enqueue_file("file", 18'000'000);
    expect_all_saved();
  }
};

TEST_P(RewritingPathTest, IsLeftOutOfTheNextMultipathConnection) {
  upload_through(make_word_swapper(0.02));
  // One ends the multipath connection, and one on its own connection identifies the link.
  EXPECT_EQ(get_counters().record_failure_count, 2U);
  for (InterfaceId id = 0; id < 3; ++id) {
    EXPECT_EQ(list_link_kinds()[id] == LinkKind::kSubflow, id != GetParam()) << id;
  }
  EXPECT_LT(find_longest_commit_gap(), 1s);
}

INSTANTIATE_TEST_SUITE_P(EachInterface, RewritingPathTest, testing::Values(0, 1, 2));

TEST_F(ClientPathTest, IsolatesAPathThatRewritesReplies) {
  start_hosts(
      {make_path(3, 20ms, {make_word_swapper(0.5, Directions::kDownlink)}), make_path(3, 70ms)});
  enqueue_file("file", 3'000'000);
  expect_all_saved();
  EXPECT_NE(list_link_kinds()[0], LinkKind::kSubflow);
  EXPECT_LT(find_longest_commit_gap(), 2s);
}

TEST_F(ClientPathTest, UsesARewritingPathWhenNoOtherWorks) {
  start_hosts({make_path(3, 30ms), make_path(3, 50ms, {make_word_swapper(0.005)})});
  network_->add_outage(0, {4s});
  enqueue_file("file", 4'000'000);
  expect_all_saved();
  EXPECT_GE(get_counters().record_failure_count, 2U);
}

TEST_F(ClientPathTest, MakesProgressWhenEveryPathRewritesSometimes) {
  start_hosts({make_path(3, 30ms, {make_word_swapper(0.01)}),
               make_path(3, 50ms, {make_word_swapper(0.01)})});
  enqueue_file("file", 3'000'000);
  expect_all_saved();
  EXPECT_GT(get_counters().record_failure_count, 5U);
  EXPECT_LT(find_longest_commit_gap(), 2s);
}

TEST_F(ClientPathTest, FailsExplicitlyWhenEverySegmentIsRewritten) {
  start_hosts({make_path(3, 30ms, {make_word_swapper(1)})});
  enqueue_file("file", 3'000'000);
  run_to_end();
  EXPECT_EQ(events_.back().kind, EventKind::kFailed);
  EXPECT_EQ(events_.back().error.cause, ErrorCause::kTimeout);
  EXPECT_LT(get_time(), 68s);
  // One multipath and one plain handshake in each attempt, about once a second.
  EXPECT_LT(get_counters().opened_connection_count, 130U);
}

}  // namespace
}  // namespace haul::upload
