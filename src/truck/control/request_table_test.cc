#include "truck/control/request_table.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/tagged_codec.h"

namespace haul::control {
namespace {

using upload::RequestReport;

class RequestTableTest : public testing::Test {
 protected:
  Expected<> set_requests(std::vector<upload::FileRequest> requests) {
    return table_.set_requests({{upload::DocumentKind::kRequests, 1},
                                encode_tagged(upload::RequestList{std::move(requests)})},
                               clocks_);
  }
  [[nodiscard]] bool is_requested(const std::string& path, Duration modification_time,
                                  Duration birth_time = {}) const {
    return table_.is_requested({path, path, 1, modification_time.count(), birth_time.count()},
                               clocks_);
  }
  bool update_progress(const std::vector<FileStatus>& statuses, bool is_complete = true) {
    return table_.update_progress(
        [&](const FileVisitor& visit) {
          for (const FileStatus status : statuses) {
            SpoolFileView file{name_, name_, 10, 0, 0, status, true};
            if (status == FileStatus::kCaughtUp) {
              file.log_number = 1;
              file.confirmed_size = file.size;
            }
            visit(file);
          }
        },
        is_complete, clocks_);
  }

  const std::string name_ = "clip.mp4";
  Clocks clocks_{.system_time = 100h, .run_time = 1h};
  RequestTable table_{{}};
};

TEST_F(RequestTableTest, MatchesByPatternAndHalfOpenTimeRange) {
  ASSERT_TRUE(set_requests({{1, "front/*.mp4", Duration(10h).count(), Duration(11h).count()}}));
  EXPECT_TRUE(is_requested("front/a.mp4", 10h));
  EXPECT_FALSE(is_requested("front/a.mp4", 10h - 1ns));
  EXPECT_TRUE(is_requested("front/a.mp4", 11h + 15min - 1ns));
  EXPECT_FALSE(is_requested("front/a.mp4", 11h + 15min));
  EXPECT_FALSE(is_requested("rear/a.mp4", 10h));
}

TEST_F(RequestTableTest, WidenedRequestSelectsByTheExactRangeAndKeepsItsProgress) {
  upload::FileRequest request{1, "*", Duration(10h).count(), Duration(11h).count()};
  ASSERT_TRUE(request.widen_for_old_agents());
  ASSERT_TRUE(set_requests({{1, "*", request.since_ns, request.until_ns}}));  // As 0.2 stores it.
  SpoolFileView file{name_, name_, 1, Duration(12h).count()};
  file.recording_start_ns = Duration(11h).count() - 1;
  EXPECT_TRUE(table_.record_saved_file(file, clocks_));
  ASSERT_TRUE(set_requests({request}));
  EXPECT_THAT(table_.list_reports(), testing::ElementsAre(RequestReport{1, 1, 1, 1, false}));
  EXPECT_TRUE(table_.is_requested(file, clocks_));
  ++file.recording_start_ns;
  EXPECT_FALSE(table_.is_requested(file, clocks_));
}

TEST_F(RequestTableTest, WidenedRequestSelectsByTheExactPattern) {
  upload::FileRequest request{1, "./video/*.{mp4,mkv}"};
  ASSERT_TRUE(request.widen_for_old_agents());
  EXPECT_EQ(request.pattern, "video/*.m[pk][4v]");
  ASSERT_TRUE(set_requests({request}));
  EXPECT_TRUE(is_requested("video/a.mkv", 1h));
  EXPECT_FALSE(is_requested("video/a.mpv", 1h));
}

TEST_F(RequestTableTest, CoversOnlyFilesThatExistedAtItsArrival) {
  ASSERT_TRUE(set_requests({{1, "*"}}));
  clocks_ = {100h + 2min, 1h + 2min};
  EXPECT_FALSE(is_requested("new", 100h + 1min));
  EXPECT_TRUE(is_requested("was being recorded", 100h + 1min, 100h - 1min));
}

// Open; see journal/waiter-identities.md.
TEST_F(RequestTableTest, RequestOfManyFilesCountsNoLaterFileForALostOne) {
  ASSERT_TRUE(set_requests({{1, "*"}}));
  std::vector<std::string> paths;
  for (std::size_t index = 0; index <= FileSelection::kMaxFileCount; ++index)
    paths.push_back(std::to_string(index));
  const SpoolWalker walker = [&](const FileVisitor& visit) {
    for (const std::string& path : paths) {
      SpoolFileView file{path, path, 10, 0, 0, FileStatus::kQueued, true};
      file.inode = std::hash<std::string>()(path);
      visit(file);
    }
  };
  table_.update_progress(walker, /*is_complete=*/true, clocks_);
  paths.back() = "moved in later";
  walker([this](const SpoolFileView& file) { table_.record_saved_file(file, clocks_); });
  ASSERT_TRUE(update_progress({}));
  const RequestReport report = table_.list_reports().at(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(report.saved_file_count, report.matched_file_count), "saved");
}

TEST_F(RequestTableTest, ClockThatIsSetAfterTheArrivalExcludesNoFile) {
  clocks_.system_time = 1min;
  ASSERT_TRUE(set_requests({{1, "*"}}));
  EXPECT_TRUE(is_requested("clip", 99h));
  clocks_ = {100h, 1h + 10s};
  EXPECT_TRUE(is_requested("clip", 99h));
}

TEST_F(RequestTableTest, EndsAfterAScanOnceNoFileWaits) {
  ASSERT_TRUE(set_requests({{7, "*.mp4"}}));
  EXPECT_FALSE(update_progress({}, /*is_complete=*/false));
  EXPECT_FALSE(update_progress({FileStatus::kFailed, FileStatus::kCaughtUp}));
  EXPECT_THAT(table_.list_reports(), testing::ElementsAre(RequestReport{7, 2, 20, 0, false}));
  table_.record_saved_file({name_, name_, 10}, clocks_);
  EXPECT_TRUE(update_progress({FileStatus::kCaughtUp}));
  EXPECT_THAT(table_.list_reports(), testing::ElementsAre(RequestReport{7, 2, 20, 2, true}));
  EXPECT_FALSE(is_requested(name_, 1h));
}

TEST_F(RequestTableTest, FileThatVanishesOrKeepsFailingStaysMatchedAndUnsaved) {
  ASSERT_TRUE(set_requests({{7, "*.mp4"}}));
  EXPECT_FALSE(update_progress({FileStatus::kQueued, FileStatus::kQueued}));
  table_ = RequestTable(table_.get_state());
  EXPECT_TRUE(table_.update_progress(
      [&](const FileVisitor& visit) {
        visit({name_, name_, 10, 0, 0, FileStatus::kFailed, true, true});
      },
      true, clocks_));
  EXPECT_THAT(table_.list_reports(), testing::ElementsAre(RequestReport{7, 2, 20, 0, true}));
}

TEST_F(RequestTableTest, FileOfAnotherVolumeDoesNotReplaceAnAbsentOne) {
  ASSERT_TRUE(set_requests({{7, "*.mp4"}}));
  SpoolFileView file{.path = name_, .name = name_, .is_requested = true, .volume_id = 1};
  EXPECT_FALSE(
      table_.update_progress([&](const FileVisitor& visit) { visit(file); }, true, clocks_));
  file.volume_id = 2;
  table_.record_saved_file(file, clocks_);
  const auto visit_no_file = [](const FileVisitor&) {};
  EXPECT_FALSE(table_.update_progress(
      visit_no_file, true, clocks_,
      {{.counts_as_file = false, .absence_start_time = 2h, .volume_id = 1}}));
  EXPECT_TRUE(table_.update_progress(visit_no_file, true, clocks_));
  EXPECT_THAT(table_.list_reports(), testing::ElementsAre(RequestReport{7, 2, 0, 1, true}));
}

TEST_F(RequestTableTest, NameWithPatternCharactersMatchesItself) {
  ASSERT_TRUE(set_requests({{1, "camera/d[1].mp4"}}));
  EXPECT_TRUE(is_requested("camera/d[1].mp4", 1h));
}

TEST_F(RequestTableTest, RequestThatAServerOmitsKeepsItsProgress) {
  ASSERT_TRUE(set_requests({{7, "*.mp4"}}));
  ASSERT_TRUE(set_requests({}));
  table_.record_saved_file({name_, name_, 10}, clocks_);
  EXPECT_FALSE(is_requested(name_, 1h));
  ASSERT_TRUE(set_requests({{7, "*.mp4"}}));
  EXPECT_THAT(table_.list_reports(), testing::ElementsAre(RequestReport{7, 1, 10, 1, false}));
}

TEST_F(RequestTableTest, RefusesAnInvalidListAndBoundsItsRecords) {
  EXPECT_FALSE(set_requests({{1, "../*"}}));
  EXPECT_FALSE(set_requests({{1, "/etc/*"}}));
  EXPECT_FALSE(
      set_requests(std::vector<upload::FileRequest>(upload::kMaxOpenRequestCount + 1, {1, "*"})));
  for (std::uint64_t id = 1; id < 300; ++id) ASSERT_TRUE(set_requests({{id, "*"}}));
  EXPECT_EQ(table_.get_state().records.size(), 2 * upload::kMaxOpenRequestCount);
}

TEST_F(RequestTableTest, FileThatIsCreatedWhileTheAgentIsStoppedIsNotCovered) {
  clocks_.server_time = 100h;
  ASSERT_TRUE(set_requests({{1, "*"}}));
  clocks_ = {110h, 1h + 1s};
  EXPECT_FALSE(is_requested("new", 101h));
  EXPECT_TRUE(is_requested("old", 99h));
}

TEST_F(RequestTableTest, SlowClockAtTheArrivalExcludesNoFile) {
  clocks_ = {1min, 1h, 100h};
  ASSERT_TRUE(set_requests({{1, "*"}}));
  clocks_ = {110h, 1h + 1s};
  EXPECT_FALSE(is_requested("new", 101h));
  EXPECT_TRUE(is_requested("old", 99h));
}

TEST_F(RequestTableTest, EscapedPatternMatchesOneName) {
  ASSERT_TRUE(set_requests({{1, R"(a\*.mp4)"}}));
  EXPECT_TRUE(is_requested("a*.mp4", 1h));
  EXPECT_FALSE(is_requested(R"(a\*.mp4)", 1h));
}

TEST_F(RequestTableTest, GenerationAfterTheRequestMayHaveAnEarlierCoarseModificationTime) {
  ASSERT_TRUE(set_requests({{1, "*"}}));
  SpoolFileView log{name_, name_, 1, Duration(100h - 3ms).count(), Duration(100h + 1ms).count()};
  log.log_number = 1;
  EXPECT_FALSE(table_.is_requested(log, {100h + 1s, 1h + 1s}));
  log.modification_time_ns = Duration(99h).count();  // A copy of older lines.
  EXPECT_TRUE(table_.is_requested(log, {100h + 1s, 1h + 1s}));
}

TEST_F(RequestTableTest, RequestThatAnotherStateHasStartedWaitsForItsFiles) {
  const upload::RequestList list{{{1, "*"}}, {{1, 3, 30, 1}}};
  ASSERT_TRUE(
      table_.set_requests({{upload::DocumentKind::kRequests, 1}, encode_tagged(list)}, clocks_));
  EXPECT_FALSE(update_progress({}));
  clocks_.run_time += kMountTimeout;
  EXPECT_TRUE(update_progress({}));
  EXPECT_THAT(table_.list_reports(), testing::ElementsAre(RequestReport{1, 3, 30, 1, true}));
}

}  // namespace
}  // namespace haul::control
