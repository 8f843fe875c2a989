// Drains and requests succeed only for the files that they have selected.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/tagged_codec.h"
#include "truck/agent/io/testing/agent_fixture.h"

namespace haul::agent {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

class WaiterTest : public AgentFixture {
 protected:
  WaiterTest() {
    server_hooks_.handle_truck_report = [this](const auto&, const upload::TruckReport& report) {
      requests_ = report.requests;
    };
    server_hooks_.list_documents = [this](auto&&...) { return documents_; };
    server_hooks_.accept_document = [](auto&&...) { return true; };
    kill_server(0);
    start_server(0);
  }

  // The agent learns of the files, and cannot save them until save_files().
  void start_with_files(const std::vector<std::string>& names) {
    for (const std::string& name : names) spool_.write_file(name, name);
    get_ingest().open_failure = ingest::FailedReply{{ErrorCause::kUnavailable, "rebuilding"}};
    start_agent();
    run_agent(5s);
  }
  void save_files() { get_ingest().open_failure.reset(); }

  control::DrainStatus poll_drain(Duration timeout) {
    control::DrainStatus status;
    run_agent(timeout, [&] {
      agent_->handle_local_request(now_, control::DrainQuery{.id = 1},
                                   [&](const auto& reply) { status = reply.value().drain; });
      return status.is_scanned && status.pending_count == 0;
    });
    return status;
  }

  void request_clips() {
    config_.spool.rules.rules = {{.pattern = "*.mp4", .is_on_request = true}};
    start_with_files({"a.mp4", "b.mp4"});
    documents_ = {std::make_shared<upload::TruckDocument>(upload::TruckDocument{
        {upload::DocumentKind::kRequests, 1}, encode_tagged(upload::RequestList{{{1, "*.mp4"}}})})};
    servers_[0].server->send_documents("truck");
    run_agent(5s);
  }
  void expect_request_counts(std::uint64_t matched_count, std::uint64_t saved_count) {
    run_agent(5s);
    save_files();
    ASSERT_TRUE(run_agent(2min, [this] { return !requests_.empty() && requests_[0].is_done; }));
    EXPECT_EQ(requests_[0].matched_file_count, matched_count);
    EXPECT_EQ(requests_[0].saved_file_count, saved_count);
  }

  std::vector<upload::TruckDocumentPtr> documents_;
  std::vector<upload::RequestReport> requests_;
};

TEST_F(WaiterTest, DrainNamesAFileThatLeavesUnsaved) {
  start_with_files({"deleted", "replaced", "renamed", "scratch.tmp"});
  EXPECT_EQ(poll_drain(3s).pending_count, 3U);
  remove(spool_.directory / "deleted");
  remove(spool_.directory / "scratch.tmp");
  rename(spool_.directory / "renamed", spool_.directory / "replaced");
  save_files();
  const control::DrainStatus status = poll_drain(2min);
  EXPECT_EQ(status.blocked_count, 2U);
  EXPECT_THAT(status.files,
              ElementsAre(FieldsAre("deleted", "deleted"), FieldsAre("replaced", "deleted")));
  EXPECT_THAT(list_complete_versions("replaced"), ElementsAre("renamed"));
}

TEST_F(WaiterTest, DrainNamesAnExpiredLog) {
  config_.spool.rules.rules = {
      {.pattern = "*.log", .follows = true, .is_expendable = true, .max_age = 30s}};
  start_with_files({"engine.log"});
  EXPECT_THAT(poll_drain(2min).files, ElementsAre(FieldsAre("engine.log", "deleted")));
}

TEST_F(WaiterTest, DrainFollowsRenamesAndHardLinks) {
  start_with_files({"a", "b"});
  create_hard_link(spool_.directory / "b", spool_.directory / "link");
  run_agent(5s);
  EXPECT_EQ(poll_drain(3s).pending_count, 3U);
  rename(spool_.directory / "a", spool_.directory / "c");
  save_files();
  const control::DrainStatus status = poll_drain(2min);
  EXPECT_EQ(status.pending_count + status.blocked_count, 0U);
  EXPECT_EQ(get_ingest().contents.size(), 3U);
}

TEST_F(WaiterTest, RequestCountsNoLaterFileForALostOne) {
  const TemporarySpool outside;
  outside.write_file("c.mp4", "recorded before the request");
  request_clips();
  remove(spool_.directory / "a.mp4");
  rename(outside.directory / "c.mp4", spool_.directory / "c.mp4");
  expect_request_counts(2, 1);
  EXPECT_TRUE(spool_.has_file("c.mp4"));
}

TEST_F(WaiterTest, RequestCountsAnOverwrittenFileAsLostAlsoAfterARestart) {
  request_clips();
  run_agent(2min);
  stop_agent();
  spool_.write_file("a.mp4", "a later recording");
  start_agent();
  expect_request_counts(2, 1);
}

TEST_F(WaiterTest, DrainTellsAnAppendFromAnOverwrite) {
  start_with_files({"appended", "overwritten", "both"});
  EXPECT_EQ(poll_drain(3s).pending_count, 3U);
  for (const char* name : {"appended", "both", "appended"}) {
    spool_.append_to_file(name, " row");
    EXPECT_EQ(poll_drain(5s).pending_count, 3U);
  }
  for (const char* name : {"overwritten", "both"}) spool_.write_file(name, "a longer recording");
  save_files();
  EXPECT_THAT(poll_drain(2min).files,
              ElementsAre(FieldsAre("both", "deleted"), FieldsAre("overwritten", "deleted")));
  EXPECT_THAT(list_complete_versions("appended"), ElementsAre("appended row row"));
}

TEST_F(WaiterTest, RequestTellsAnAppendFromAnOverwrite) {
  request_clips();
  run_agent(2min);
  for (const char* name : {"a.mp4", "b.mp4", "a.mp4"}) {
    spool_.append_to_file(name, " row");
    run_agent(10s);
  }
  spool_.write_file("b.mp4", "a longer recording");
  expect_request_counts(2, 1);
  EXPECT_THAT(list_complete_versions("a.mp4"), ElementsAre("a.mp4 row row"));
}

// Open; see journal/waiter-identities.md.
TEST_F(WaiterTest, DrainAcceptsAnAppendToALargeFile) {
  spool_.write_file("large", std::string(17 * kMebibyte, 'a'));
  start_with_files({});
  EXPECT_EQ(poll_drain(3s).pending_count, 1U);
  spool_.append_to_file("large", " row");
  const std::uint64_t deleted_count = poll_drain(5s).deleted_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(deleted_count, 0U), "deleted_count");
}

TEST_F(WaiterTest, RequestFollowsARenamedFile) {
  request_clips();
  rename(spool_.directory / "a.mp4", spool_.directory / "c.mp4");
  expect_request_counts(2, 2);
}

}  // namespace
}  // namespace haul::agent
