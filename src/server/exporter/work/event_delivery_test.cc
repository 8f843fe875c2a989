#include "server/exporter/testing/exporter_fixture.h"
#include "server/exporter/work/version_description.h"
#include "server/storage/format1_state.h"

namespace haul::exporter {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::SizeIs;

using EventTest = ExporterFixture;

TEST_F(EventTest, DeliversEveryCompletionOfAnOutageOnceWithItsFirstId) {
  webhook_->select_fault = [](const auto&) { return make_fault(ErrorCause::kUnavailable); };
  TestFile file = export_file(make_test_file("log", 100));
  file.attempt.ordinal = {2};
  export_file(file);
  EXPECT_TRUE(remove_file(export_file(make_test_file("removed", 100))));
  run_for(1min);
  EXPECT_GE(exporter_->get_statistics().undelivered_age_seconds, 60U);
  std::set<std::string> refused_ids;
  for (const auto& event : webhook_->refused_events) refused_ids.insert(event["id"]);

  restart_server();
  run_for(1min);
  ASSERT_THAT(webhook_->accepted_events, SizeIs(3));
  for (const auto& event : webhook_->accepted_events) {
    EXPECT_EQ(refused_ids.erase(event["id"]), 1U);
    EXPECT_EQ(event["removed"], event["name"] == "removed");
    EXPECT_EQ(event["export_key"].is_null(), event["name"] == "removed");
  }
  restart_server();
  run_for(1min);
  EXPECT_THAT(webhook_->accepted_events, IsEmpty());
}

// See models/repeated_event.m.
class RepeatedEventTest : public EventTest {
 protected:
  // As an agent does, whose ids are random.
  TestFile complete_version(std::uint8_t id, std::uint64_t ordinal) {
    TestFile file = make_test_file("log", 100, id);
    file.key.upload_id = {id};
    file.attempt.ordinal = {ordinal};
    return export_file(file);
  }

  std::set<std::uint64_t> list_sequences() {
    run_for(1min);
    std::set<std::uint64_t> sequences;
    for (const auto& event : webhook_->accepted_events)
      sequences.insert(event["completion_sequence"].get<std::uint64_t>());
    return sequences;
  }
};

TEST_F(RepeatedEventTest, AFileThatCompletesAgainHasOneEvent) {
  complete_version(1, 3);
  complete_version(1, 5);
  const TestFile file = complete_version(1, 1);
  EXPECT_THAT(list_sequences(), ElementsAre(3));
  for (const storage::Completion& completion : get_record(file).state.completions)
    EXPECT_TRUE(completion.is_notified);
}

TEST_F(RepeatedEventTest, ARepetitionWaitsForARejectedEvent) {
  webhook_->select_fault = [](const nlohmann::json& event) {
    return event["completion_sequence"] == 1 ? make_fault(ErrorCause::kUnavailable)
                                             : RequestFault{};
  };
  complete_version(1, 1);
  complete_version(1, 3);
  EXPECT_THAT(list_sequences(), IsEmpty());
  webhook_->select_fault = nullptr;
  run_for(10min);
  EXPECT_THAT(list_sequences(), ElementsAre(1));
}

TEST_F(RepeatedEventTest, TheLatestVersionHasTheHighestEvent) {
  complete_version(1, 1);
  complete_version(2, 2);
  complete_version(1, 3);
  complete_version(1, 5);
  EXPECT_THAT(list_sequences(), ElementsAre(1, 2, 3));
  complete_version(3, 4);
  EXPECT_THAT(list_sequences(), ElementsAre(1, 2, 3, 4, 5));
}

TEST_F(RepeatedEventTest, ACompletionAfterARemovalHasItsOwnEvent) {
  EXPECT_TRUE(remove_file(complete_version(1, 1)));
  complete_version(1, 3);
  EXPECT_THAT(list_sequences(), ElementsAre(1, 3));
}

TEST_F(EventTest, WritesNoManifestBeforeTheClusterIdIsKnown) {
  webhook_->select_fault = [](const auto&) { return make_fault(ErrorCause::kUnavailable); };
  export_file(make_test_file("log", 100));
  coordinator_->is_id_known = false;
  const std::size_t object_count = bucket_.objects.size();
  webhook_->select_fault = nullptr;
  run_for(1min);
  EXPECT_EQ(bucket_.objects.size(), object_count);
  coordinator_->is_id_known = true;
  run_for(1min);
  EXPECT_EQ(bucket_.objects.size(), object_count + 1);
}

TEST_F(EventTest, WaitsForTheObject) {
  fail_requests("truck/");
  const TestFile file = export_file(make_test_file("log", 100));
  EXPECT_THAT(webhook_->accepted_events, IsEmpty());
  select_fault_ = nullptr;
  run_for(1min);
  EXPECT_EQ(webhook_->accepted_events.at(0)["export_key"], make_content_key(file));
}

TEST_F(EventTest, AHangingReceiverDelaysNoExport) {
  webhook_->select_fault = [](const auto&) { return RequestFault{24h}; };
  coordinator_->rank.reset();
  for (int index = 0; index < 3000; ++index) save_file(make_test_file(std::to_string(index), 10));
  coordinator_->rank = 0;
  run_for(10s);
  EXPECT_EQ(exporter_->get_statistics().evicted_upload_count, 3000U);
}

TEST_F(EventTest, RejectedEventsDelayNoOtherTruck) {
  webhook_->select_fault = [](const nlohmann::json& event) {
    return event["truck"] == "truck" ? make_fault(ErrorCause::kFailed) : RequestFault{10ms};
  };
  for (int index = 0; index < 500; ++index) save_file(make_test_file(std::to_string(index), 10));
  for (std::size_t count = 1; count <= 20; ++count) {
    const TestFile file = save_file(make_test_file(std::to_string(count), 10, 1, "valid"));
    // An event follows its manifest, which waits up to 1 s for a batch.
    const TimePoint deadline = harness_->get_time() + 1100ms;
    while (!get_record(file).state.archived_attempt.is_set()) {
      ASSERT_LT(harness_->get_time(), deadline);
      run_for(10ms);
    }
    run_for(100ms);
    EXPECT_THAT(webhook_->accepted_events, SizeIs(count));
  }
  EXPECT_THAT(exporter_->get_statistics().webhook_failure, HasSubstr("truck 'truck'"));
  webhook_->select_fault = nullptr;
  run_for(1min);
  EXPECT_THAT(webhook_->accepted_events, SizeIs(520));
}

TEST_F(EventTest, StalledEventsDelayNeitherTheEventsNorTheRetriesOfAnotherTruck) {
  bool is_refused = false;
  webhook_->select_fault = [&](const nlohmann::json& event) {
    if (event["truck"] == "truck") return RequestFault{60s, Error{ErrorCause::kTimeout}};
    return std::exchange(is_refused, false) ? make_fault(ErrorCause::kUnavailable) : RequestFault();
  };
  for (int index = 0; index < 100; ++index) save_file(make_test_file(std::to_string(index), 10));
  run_for(1s);
  export_file(make_test_file("first", 10, 1, "valid"));
  EXPECT_THAT(webhook_->accepted_events, SizeIs(1));
  run_for(70s);
  is_refused = true;
  export_file(make_test_file("second", 10, 1, "valid"));
  EXPECT_THAT(webhook_->accepted_events, SizeIs(2));
}

TEST(VersionDescriptionTest, HasTheRecordingTimesAndAContentType) {
  const TestFile file = make_test_file("front.MP4", 10);
  catalog::Version version{file.key, file.make_complete_state()};
  version.state.modification_time_ns = 1'700'000'000'250'000'000;
  version.state.completions[0].unix_seconds = 1'700'000'060;
  const auto event =
      nlohmann::json::parse(make_completion_event(version, version.state.completions[0]).json);
  EXPECT_EQ(event["modification_time"], "2023-11-14T22:13:20.25Z");
  EXPECT_EQ(event["completion_time"], "2023-11-14T22:14:20Z");
  const ObjectHeader header = make_object_header(version, {});
  EXPECT_EQ(header.content_type, "video/mp4");
  EXPECT_EQ(header.metadata.at("modification-time"), "2023-11-14T22:13:20.25Z");
  EXPECT_EQ(header.metadata.at("completion-time"), "2023-11-14T22:14:20Z");
  version.key.name = "page.html";
  EXPECT_EQ(make_object_header(version, {}).content_type, "application/octet-stream");
}

// The id is the one that release 0.1.1 sent for this upload.
TEST(VersionDescriptionTest, AMigratedCompletionKeepsItsEventId) {
  const storage::format1::UploadIdentity identity{"truck-1", "log", 1,
                                                  compute_sha256(to_bytes("x"))};
  const catalog::Version version{
      storage::format1::migrate_key(identity),
      storage::format1::migrate_state(identity, {.generation = 1, .completion_sequence = 1})};
  EXPECT_EQ(make_completion_event(version, version.state.completions[0]).id,
            "a67d8634e13b9389812673bddeec1cfe");
}

}  // namespace
}  // namespace haul::exporter
