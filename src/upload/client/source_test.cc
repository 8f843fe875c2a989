// Sources that grow, late ordinals and Seals, epochs and priorities.
#include "upload/client/testing/growing_source.h"
#include "upload/client/testing/upload_fixture.h"

namespace haul::upload {
namespace {

using testing::HasSubstr;

std::shared_ptr<GrowingSource> make_live_source(std::size_t size) {
  auto log = std::make_shared<GrowingSource>("log");
  log->append_bytes(size);
  log->finish_content();
  log->description.rank = Rank::kLive;
  return log;
}

class SourceTest : public UploadFixture {
 protected:
  std::shared_ptr<GrowingSource> enqueue_growing(std::shared_ptr<GrowingSource> source,
                                                 std::size_t size, bool is_finished = true) {
    source->description.expected_size = size;
    source->append_bytes(size);
    if (is_finished) source->finish_content();
    last_id_ = enqueue_source(source);
    return source;
  }
  std::shared_ptr<GrowingSource> enqueue_growing(const std::string& name, std::size_t size,
                                                 bool is_finished = true) {
    return enqueue_growing(std::make_shared<GrowingSource>(name), size, is_finished);
  }
  // Returns the time from now until the event of `kind` for `name`.
  Duration measure_event_delay(const std::string& name, EventKind kind) {
    const Duration start_time = get_time();
    events_.clear();
    EXPECT_TRUE(run_until(start_time + 100s, [&] {
      return std::ranges::any_of(events_, [&](const TimedEvent& event) {
        return event.kind == kind && event.description.name == name;
      });
    }));
    return get_time() - start_time;
  }

  UploadId last_id_ = 0;
};

TEST_F(SourceTest, WithAnOrdinalTheFirstFileNeedsThreeRoundTripsAndTheNextOne) {
  start_hosts({make_path(100, 500ms)});
  enqueue_growing("first", 1000);
  EXPECT_LT(measure_event_delay("first", EventKind::kCompleted), 1700ms);
  enqueue_growing("second", 1000);
  EXPECT_LT(measure_event_delay("second", EventKind::kCompleted), 600ms);
  EXPECT_EQ(servers_[0].ingest->reservation_count, 0U);
}

TEST_F(SourceTest, AnEpochCostsTheFirstFileOneRoundTripAndNoRepeatedByte) {
  start_hosts({make_path(100, 500ms)});
  const auto source = enqueue_growing(std::make_shared<GrowingSource>("file", Ordinal{}), 20'000);
  client_->reserve_ordinal("", 6, [&](TimePoint, const Expected<Ordinal>& epoch) {
    EXPECT_TRUE(servers_[0].ingest->contents.empty());
    source->set_ordinal(Ordinal::create(epoch.value().get_epoch(), 1).value());
  });
  expect_all_saved();
  EXPECT_LT(get_time(), 2400ms);
  EXPECT_EQ(events_.back().ordinal.get_epoch(), 7U);
  EXPECT_EQ(client_->get_status().counters.payload_bytes, 20'000U);
}

TEST_F(SourceTest, AnEpochIsRequestedUntilAServerGrantsIt) {
  start_hosts({make_path(10, 50ms)}, 2);
  for (const ServerHost& host : servers_) {
    host.ingest->reservation_failure =
        ingest::FailedReply{{ErrorCause::kUnavailable, "one current replica"}};
  }
  std::optional<std::uint64_t> result;
  client_->reserve_ordinal("", 0, [&](TimePoint, const Expected<Ordinal>& epoch) {
    result = epoch.value().get_epoch();
  });
  run_until(100s);
  EXPECT_FALSE(result);
  servers_[1].ingest->reservation_failure.reset();
  run_until(125s);
  EXPECT_EQ(result, 1U);
}

TEST_F(SourceTest, ReservationsOfDifferentNamesRunTogether) {
  start_hosts({make_path(10, 50ms)});
  std::vector<std::string> granted_names;
  for (const char* name : {"log", "cancelled", ""}) {
    client_->reserve_ordinal(name, 1, [&, name](TimePoint, const Expected<Ordinal>& ordinal) {
      if (ordinal) granted_names.emplace_back(name);
    });
  }
  client_->cancel_reservation("cancelled");
  run_until(2s);
  EXPECT_EQ(granted_names, (std::vector<std::string>{"", "log"}));
}

TEST_F(SourceTest, AnIdleFollowedFileHoldsNothingAndDoesNotTimeOut) {
  start_hosts({make_path(10, 50ms)});
  const auto source = enqueue_growing("log", 100, false);
  run_until(1s);
  source->append_bytes(100);
  EXPECT_LT(measure_event_delay("log", EventKind::kCommitted), 110ms);
  run_until(5s);
  EXPECT_EQ(servers_[0].ingest->get_writer_count(), 0U);
  run_until(200s);
  EXPECT_EQ(servers_[0].server->get_counters().session_count, 0U);
  EXPECT_EQ(driver_.get_next_deadline(), kNever);
  source->append_bytes(1'000'000);
  source->finish_content();
  expect_all_saved();
  EXPECT_EQ(client_->get_status().counters.payload_bytes, 1'000'200U);
}

TEST_F(SourceTest, RefusesAServerPrefixOfOtherContent) {
  start_hosts({make_path(10, 50ms)});
  enqueue_growing("log", 1000, false);
  run_until(1s);
  client_->cancel_upload(last_id_);
  const auto other = std::make_shared<GrowingSource>("log", Ordinal{2}, 2);
  other->description.is_resumed = true;
  enqueue_growing(other, 5000);
  measure_event_delay("log", EventKind::kFailed);
  ASSERT_EQ(events_.size(), 1U);
  EXPECT_EQ(events_[0].error.cause, ErrorCause::kContentMismatch);
  EXPECT_EQ(events_[0].committed_offset, 0U);
  EXPECT_EQ(servers_[0].ingest->appended_bytes, 1000U);
}

TEST_F(SourceTest, CompletesASealedIdAgainOnlyWithTheSameContent) {
  start_hosts({make_path(10, 50ms)});
  enqueue_growing("file", 500'000);
  expect_all_saved();
  enqueue_growing("file", 500'000);
  expect_all_saved();
  enqueue_growing(std::make_shared<GrowingSource>("file", Ordinal{2}, 2), 500'000);
  run_to_end();
  EXPECT_THAT(events_.back().error.message, HasSubstr("already sealed"));
  enqueue_growing("file", 500'001, false);
  run_to_end();
  EXPECT_EQ(events_.back().error.cause, ErrorCause::kContentMismatch);
}

TEST_F(SourceTest, AStoredSealStillCountsAfterAnOpenedWithoutIt) {
  start_hosts({make_path(10, 50ms)});
  const auto source = std::make_shared<GrowingSource>("file");
  source->description.checks_order = true;
  enqueue_growing(source, 1000, false);
  measure_event_delay("file", EventKind::kCommitted);
  std::optional<Seal>& stored_seal = servers_[0].ingest->contents.begin()->second.seal;
  for (const std::optional<Seal>& seal : {std::optional(Seal{.size = 5000}), {}}) {
    kill_server(0);
    stored_seal = seal;
    start_server(0);
    source->append_bytes(1000);
    measure_event_delay("file", EventKind::kCommitted);
  }
  source->finish_content();
  run_to_end();
  EXPECT_THAT(events_.back().error.message, HasSubstr("already sealed"));
  EXPECT_FALSE(stored_seal);
}

TEST_F(SourceTest, AResumedIdIsStoredUnlessThisProcessHasDrawnIt) {
  start_hosts({make_path(10, 50ms)});
  for (const bool has_drawn_id : {false, true}) {
    const auto source = std::make_shared<GrowingSource>(has_drawn_id ? "drawn" : "stored");
    source->description.checks_order = source->description.is_resumed = true;
    source->description.has_drawn_id = has_drawn_id;
    enqueue_growing(source, 1000);
    expect_all_saved();
    EXPECT_EQ(servers_[0].ingest->open_requests.back().id_origin,
              has_drawn_id ? ingest::IdOrigin::kOwn : ingest::IdOrigin::kStored);
  }
}

TEST_F(SourceTest, ASourceThatWaitsForItsDiskDelaysNoOther) {
  start_hosts({make_path(10, 50ms)});
  const auto slow = enqueue_growing("slow", 20'000'000);
  slow->set_blocked(true);
  enqueue_growing("other", 1000);
  EXPECT_LT(measure_event_delay("other", EventKind::kCompleted), 300ms);
  slow->set_blocked(false);
  expect_all_saved();
}

TEST_F(SourceTest, AnUrgentFileTakesTheNextRangeEvenWithoutOpenCredit) {
  server_config_.open_credit_budget = 1;
  start_hosts({make_path(8, 50ms)});
  for (int index = 0; index < 20; ++index) enqueue_file(std::to_string(index), 1'000'000);
  run_until(3s);
  enqueue_file("urgent", 200'000, 1);
  EXPECT_LT(measure_event_delay("urgent", EventKind::kCompleted), 700ms);
  expect_all_saved();
}

TEST_F(SourceTest, ALiveFileDoesNotWaitBehindAnOlderOneOfItsPriority) {
  start_hosts({make_path(8, 50ms)});
  enqueue_file("video", 10'000'000);
  run_until(3s);
  const auto log = std::make_shared<GrowingSource>("log");
  log->description.rank = Rank::kLive;
  enqueue_growing(log, 100, false);
  EXPECT_LT(measure_event_delay("log", EventKind::kCommitted), 500ms);
}

class TwoClientsTest : public SourceTest {
 protected:
  // The second client starts while the first sends `first_size` bytes.
  void start_clients(std::size_t first_size, std::shared_ptr<Source> source, Priority priority) {
    start_hosts({make_path(1, 50ms)});
    enqueue_file("bulk", first_size);
    run_until(2s);
    second_client_.emplace(driver_, client_config_, [this](TimePoint, const UploadEvent&) {
      last_event_time_ = get_time();
    });
    second_client_->enqueue_upload(std::move(source), priority);
  }

  Duration last_event_time_{};  // Of the second client.
  std::optional<Client> second_client_;
};

TEST_F(TwoClientsTest, AClientYieldsItsLinksToAMoreUrgentOneWithoutTimingOut) {
  start_clients(2'000'000,
                std::make_shared<MemorySource>("urgent", SharedBytes::take(Buffer(9'000'000))), 5);
  run_until(75s);
  EXPECT_LT(client_->get_status().sent_bytes, 500'000U);
  expect_all_saved();
  EXPECT_LT(last_event_time_, 84s);
}

TEST_F(TwoClientsTest, AClientYieldsItsLinksToTheLiveUploadOfAnother) {
  start_clients(4'000'000, make_live_source(2'000'000), 0);
  run_until(40s);
  expect_all_saved();
  EXPECT_LT(last_event_time_, 22s);
}

TEST_F(SourceTest, ALiveUploadClaimsItsLinkOnlyForALastingBacklog) {
  start_hosts({make_path(1, 50ms)});
  enqueue_source(make_live_source(1'000'000));
  run_until(900ms);
  EXPECT_EQ(driver_.get_link_claims().find_priority(nullptr, 0), 0);
  run_until(2s);
  EXPECT_GT(driver_.get_link_claims().find_priority(nullptr, 0), 0);
}

TEST_F(SourceTest, AClientYieldsOneSubflowAndContinuesOnAnother) {
  start_hosts({make_path(1, 50ms), make_path(1, 80ms)});
  enqueue_file("file", 6'000'000);
  run_until(2s);
  client_config_.interface_policy.overrides[1] = mptcp::InterfaceUse::kBackup;
  Duration live_time = Duration::max();
  Client live_client(driver_, client_config_,
                     [&](TimePoint, const UploadEvent&) { live_time = get_time(); });
  live_client.enqueue_upload(make_live_source(2'000'000), 0);
  run_until(42s);
  expect_all_saved();
  EXPECT_LT(live_time, 22s);
}

// A stalled connection delivers Committed without the Receipt for the same bytes.
TEST_F(SourceTest, CommittedBytesAreNotReadAgainWhileTheirReceiptIsMissing) {
  start_hosts({make_path(60, 200ms), make_path(20, 30ms, {{emulator::StripOptionsConfig{}}})});
  for (Duration time = 2s; time < 26s; time += 4s) {
    network_->add_outage(1, {time, time + 1500ms, emulator::Directions::kUplink});
    const Duration start_time = time + time / 25;
    network_->add_outage(0, {start_time, start_time + 1500ms, emulator::Directions::kDownlink});
  }
  const auto source = enqueue_growing("stream", 100'000'000);
  std::size_t event_index = 0;
  run_until(100s, [&] {
    for (; event_index < events_.size(); ++event_index) {
      const TimedEvent& event = events_[event_index];
      if (event.kind == EventKind::kCompleted || event.kind == EventKind::kFailed) return true;
      source->first_offset = event.committed_offset;
    }
    return false;
  });
  expect_all_saved();
}

TEST_F(SourceTest, AClientDoesNotClaimItsUnusedBackupLink) {
  start_hosts({make_path(1, 50ms), make_path(10, 50ms)});
  ClientConfig config = client_config_;
  config.interface_policy.overrides[1] = mptcp::InterfaceUse::kBackup;
  Client live_client(driver_, config, [](TimePoint, const UploadEvent&) {});
  live_client.enqueue_upload(make_live_source(10'000'000), 0);
  run_until(2s);
  enqueue_file("file", 2'000'000);
  EXPECT_LT(measure_event_delay("file", EventKind::kCompleted), 10s);
}

TEST_F(SourceTest, AClientYieldsItsLinkDespiteAnUnclaimedBackupLink) {
  client_config_.interface_policy.overrides[1] = mptcp::InterfaceUse::kBackup;
  start_hosts({make_path(1, 50ms), make_path(10, 50ms)});
  enqueue_file("file", 4'000'000);
  run_until(2s);
  ClientConfig config = client_config_;
  config.interface_policy.overrides[1] = mptcp::InterfaceUse::kDisabled;
  Duration live_time{};
  Client live_client(driver_, config,
                     [&](TimePoint, const UploadEvent&) { live_time = get_time(); });
  live_client.enqueue_upload(make_live_source(2'000'000), 0);
  run_until(40s);
  expect_all_saved();
  EXPECT_LT(live_time, 22s);
}

}  // namespace
}  // namespace haul::upload
