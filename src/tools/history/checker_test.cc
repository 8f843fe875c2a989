#include "tools/history/checker.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <sstream>

#include "base/random.h"
#include "tools/history/history_file.h"

namespace haul::history {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint64_t kSize = 100;

TimePoint at(std::int64_t seconds) { return TimePoint(std::chrono::seconds(seconds)); }
Version make_version(const std::string& sha256) { return {"truck", "file", sha256}; }

// Each add_* takes the invocation and the answer time in seconds.
class CheckerTest : public testing::Test {
 protected:
  Upload& add_upload(int begin, int end, const std::string& sha256,
                     Outcome outcome = Outcome::kSucceeded) {
    return history_.uploads.emplace_back(
        Upload{{at(begin), at(end)}, make_version(sha256), kSize, sha256, outcome});
  }
  void add_prefix(int begin, int end, const std::string& sha256, std::uint64_t offset) {
    add_upload(begin, end, sha256, Outcome::kUnknown).reports = {{at(end), offset}};
  }
  void add_remove(int begin, int end, const std::string& sha256,
                  Outcome outcome = Outcome::kSucceeded) {
    history_.removes.push_back({{at(begin), at(end)}, {"truck", "file", sha256}, outcome});
  }
  Get& add_get(int begin, int end, const std::string& returned_sha256, std::uint64_t size = kSize) {
    Get& get = add_failed_get(begin, end, Outcome::kSucceeded);
    get.returned_size = size;
    get.matching_upload_ids = {returned_sha256};
    return get;
  }
  Get& add_failed_get(int begin, int end, Outcome outcome) {
    return history_.gets.emplace_back(
        Get{.interval = {at(begin), at(end)}, .selector = {"truck", "file"}, .outcome = outcome});
  }
  void add_list(int begin, int end, std::vector<ListEntry> entries) {
    history_.lists.push_back({{at(begin), at(end)}, "truck", std::move(entries)});
  }
  std::vector<Rule> find_violated_rules() const {
    std::vector<Rule> rules;
    for (const Violation& violation : check_history(history_).violations) {
      rules.push_back(violation.rule);
    }
    return rules;
  }

  History history_;
};

TEST_F(CheckerTest, RejectsNotFoundAfterCompletion) {
  add_upload(0, 1, "x");
  add_failed_get(2, 3, Outcome::kNotFound);
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kLostData));
}

TEST_F(CheckerTest, AcceptsUnavailableAndConcurrentNotFound) {
  add_upload(0, 3, "x");
  add_failed_get(1, 2, Outcome::kNotFound);
  add_failed_get(4, 5, Outcome::kUnknown);
  EXPECT_THAT(find_violated_rules(), IsEmpty());
}

TEST_F(CheckerTest, RejectsResumeOffsetBelowTheCommitOfAnEarlierUpload) {
  add_prefix(0, 1, "x", 50);
  add_upload(4, 6, "x", Outcome::kUnknown).reports = {{at(5), 10, true}};
  history_.copy_losses = {{{at(2), at(3)}}, {{at(2)}, make_version("y")}};
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kLostData));
  history_.copy_losses.push_back({{at(2)}, make_version("x")});
  EXPECT_THAT(find_violated_rules(), IsEmpty());
}

TEST_F(CheckerTest, AcceptsListEntryWithoutOffsetButNoLowerOffset) {
  add_prefix(0, 1, "x", 10);
  add_list(2, 3, {{make_version("x"), kSize, 50}});
  add_list(4, 5, {{make_version("x"), kSize}});
  EXPECT_THAT(find_violated_rules(), IsEmpty());
  add_list(6, 7, {{make_version("x"), kSize, 10}});
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kLostData));
}

TEST_F(CheckerTest, RejectsMaxOffsetBelowAnEarlierAnswerOrAboveTheSize) {
  add_prefix(0, 1, "x", 50);
  add_list(4, 5, {{.version = make_version("x"), .max_offset = 60}});
  add_list(6, 7, {{make_version("x"), kSize, 50}});
  EXPECT_THAT(find_violated_rules(), IsEmpty());
  history_.lists[0].entries[0].max_offset = 49;
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kLostData));
  history_.lists[0].entries[0].max_offset = kSize + 1;
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kInvalidAnswer));
}

TEST_F(CheckerTest, RejectsFinalListEntryWithoutOffsetAfterCompletion) {
  add_upload(0, 1, "x");
  add_list(4, 5, {{make_version("x"), kSize}});
  EXPECT_THAT(find_violated_rules(), IsEmpty());
  history_.lists[0].is_final = true;
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kLostData));
}

TEST_F(CheckerTest, CopyLossPermitsALowerResumeOffsetButNoShorterAnswer) {
  add_upload(0, 3, "x", Outcome::kUnknown).reports = {{at(1), 50}, {at(2), 10, true}};
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kLostData));
  history_.copy_losses.push_back({{at(1)}});
  EXPECT_THAT(find_violated_rules(), IsEmpty());
  add_get(4, 5, "x", 10).allows_partial = true;
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kLostData));
}

TEST_F(CheckerTest, CommitsContinueFromAPermittedFallOfTheOffset) {
  history_.copy_losses.push_back({{at(2), at(2)}, make_version("x")});
  std::vector<OffsetReport>& reports = add_upload(0, 9, "x", Outcome::kUnknown).reports;
  reports = {{at(1), 50}, {at(3), 10, true}, {at(4), 20}, {at(5), 30}};
  EXPECT_THAT(find_violated_rules(), IsEmpty());
  // Below the preceding commit.
  reports = {{at(1), 50}, {at(3), 10, true}, {at(4), 20}, {at(5), 15}};
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kLostData));
  // Below the resume offset.
  reports = {{at(1), 50}, {at(3), 10, true}, {at(4), 5}};
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kLostData));
  // Only a resume offset may fall.
  reports = {{at(1), 50}, {at(4), 20}};
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kLostData));
  // The copy loss follows the fall.
  reports = {{at(0), 50}, {at(1), 10, true}};
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kLostData));
}

TEST_F(CheckerTest, RejectsDecreasingOffsetWithinOneUpload) {
  add_upload(0, 9, "x").reports = {{at(1), 50}, {at(2), 10}};
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kLostData));
  add_remove(1, 2, "x");
  EXPECT_THAT(find_violated_rules(), IsEmpty());
}

TEST_F(CheckerTest, RejectsPartialGetShorterThanCommittedOffset) {
  add_prefix(0, 1, "x", 50);
  add_get(2, 3, "x", 40).allows_partial = true;
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kLostData));
}

TEST_F(CheckerTest, RejectsPartialGetOfASupersededVersion) {
  add_prefix(0, 1, "x", 50);
  add_upload(2, 3, "y");
  add_get(4, 5, "x", 50).allows_partial = true;
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kStaleVersion));
}

TEST_F(CheckerTest, AttemptWithoutASealMakesNoVersionTheLatest) {
  add_upload(0, 1, "x");
  add_upload(2, 3, "y");
  add_upload(4, 5, "x", Outcome::kUnknown);
  add_get(6, 7, "x");
  EXPECT_THAT(find_violated_rules(), IsEmpty());
  history_.uploads.back().may_complete = false;
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kStaleVersion));
}

TEST_F(CheckerTest, RejectsLossOfDataThatOnlyAReadShowed) {
  add_upload(0, 1, "x", Outcome::kUnknown);
  add_list(2, 3, {{make_version("x"), kSize, 70, false}});
  EXPECT_THAT(find_violated_rules(), IsEmpty());
  add_list(4, 5, {});
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kLostData));
}

TEST_F(CheckerTest, RejectsIncompleteEntryAfterCompletion) {
  add_upload(0, 1, "x");
  add_list(2, 3, {{make_version("x"), kSize, kSize, false}});
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kLostData));
}

TEST_F(CheckerTest, RejectsAlteredBytes) {
  add_upload(0, 1, "x");
  add_get(2, 3, "x").matching_upload_ids.clear();
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kWrongBytes));
}

TEST_F(CheckerTest, RejectsTruncatedContentAndOtherVersion) {
  add_upload(0, 1, "x");
  add_upload(0, 1, "y");
  add_get(2, 3, "x", kSize - 1);
  add_get(2, 3, "x").selector.sha256 = "y";
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kWrongBytes, Rule::kWrongBytes));
}

TEST_F(CheckerTest, RejectsDataBeforeItsUpload) {
  add_get(0, 1, "x");
  add_upload(2, 3, "x");
  add_list(4, 5, {{make_version("x"), kSize, kSize, true}, {make_version("y"), kSize, 1, false}});
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kPhantomData, Rule::kPhantomData));
}

TEST_F(CheckerTest, RejectsOffsetAboveSizeAndDuplicateEntry) {
  add_prefix(0, 1, "x", kSize + 1);
  add_list(2, 3, {{make_version("x"), kSize, 1, false}, {make_version("x"), kSize, 1, false}});
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kInvalidAnswer, Rule::kInvalidAnswer));
}

TEST_F(CheckerTest, RejectsDataAfterRemoval) {
  add_upload(0, 1, "x");
  add_remove(2, 3, "x");
  add_get(6, 7, "x");
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kResurrection));
  add_upload(4, 5, "x");
  EXPECT_THAT(find_violated_rules(), IsEmpty());
}

TEST_F(CheckerTest, RejectsRemovalOfALaterUpload) {
  add_upload(0, 1, "x");
  add_remove(2, 3, "x");
  add_upload(4, 5, "x");
  add_failed_get(6, 7, Outcome::kNotFound);
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kLostData));
}

TEST_F(CheckerTest, AcceptsLateEffectOfUnansweredRemoval) {
  add_upload(0, 1, "x");
  add_remove(2, 3, "x", Outcome::kUnknown);
  add_get(4, 5, "x");
  add_failed_get(6, 7, Outcome::kNotFound);
  EXPECT_THAT(find_violated_rules(), IsEmpty());
}

TEST_F(CheckerTest, RejectsSupersededVersionAfterRepeatedCompletion) {
  add_upload(0, 1, "x");
  add_upload(2, 3, "y");
  add_upload(4, 5, "x");
  add_get(6, 7, "y");
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kStaleVersion));
}

TEST_F(CheckerTest, RejectsReadsThatDisagreeOnConcurrentCompletions) {
  add_upload(0, 1, "x");
  add_upload(0, 1, "y");
  add_get(2, 3, "x");
  EXPECT_THAT(find_violated_rules(), IsEmpty());
  add_get(4, 5, "y");
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kStaleVersion));
}

TEST_F(CheckerTest, RejectsCancelledUploadThatBecomesTheLatest) {
  add_upload(0, 1, "x", Outcome::kUnknown);
  add_upload(2, 3, "y");
  add_get(4, 5, "x");
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kStaleVersion));
}

TEST_F(CheckerTest, OrdersTheFilesOfAnAgentByTheirAppearance) {
  add_upload(0, 5, "x").instance_number = 1;
  add_upload(1, 3, "y");
  add_get(6, 7, "x");
  EXPECT_THAT(find_violated_rules(), IsEmpty());
  history_.uploads.back().instance_number = 2;
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kStaleVersion));
}

TEST_F(CheckerTest, RejectsSealOfAnAgentThatOvertakesALaterSend) {
  add_upload(0, 5, "x", Outcome::kUnknown).instance_number = 1;
  add_upload(2, 3, "y");
  add_get(6, 7, "x");
  EXPECT_THAT(find_violated_rules(), IsEmpty());
  history_.uploads.front().sealed_at = at(1);
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kStaleVersion));
}

TEST_F(CheckerTest, RejectsRefusedRemovalThatCoversALaterUpload) {
  add_remove(0, 1, "x", Outcome::kUnknown);
  add_upload(2, 3, "x");
  add_failed_get(4, 5, Outcome::kNotFound);
  EXPECT_THAT(find_violated_rules(), IsEmpty());
  history_.removes.back().is_refused = true;
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kLostData));
}

TEST_F(CheckerTest, RejectsReturnOfAnAttemptBelowARemovedOne) {
  add_upload(0, 1, "x", Outcome::kUnknown);
  add_upload(2, 3, "x");
  add_remove(4, 5, "x");
  add_get(6, 7, "x");
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kResurrection));
}

TEST_F(CheckerTest, RemovalByHashCoversEachVersionWithThatHash) {
  add_upload(0, 1, "x");
  add_upload(0, 1, "x").version.upload_id = "second";
  add_remove(2, 3, "x");
  add_get(4, 5, "second");
  EXPECT_THAT(find_violated_rules(), ElementsAre(Rule::kResurrection));
  history_.removes.back().selector.upload_id = "x";
  EXPECT_THAT(find_violated_rules(), IsEmpty());
}

// Applies random operations atomically to a reference model, then widens their intervals.
class RandomHistoryTest : public CheckerTest {
 protected:
  void generate_history(std::uint64_t seed, double loss_probability) {
    SeededRandom random(seed);
    std::vector<std::string> completed;
    history_ = {};
    for (int now = 10; now < 1000; now += 4) {
      const int begin = now - static_cast<int>(random.draw_below(9));
      const int end = now + static_cast<int>(random.draw_below(9));
      const std::string sha256 = std::to_string(random.draw_below(3));
      const std::uint64_t choice = random.draw_below(10);
      if (choice < 3) {
        add_upload(begin, end, sha256);
        std::erase(completed, sha256);
        if (!random.draw_bool(loss_probability)) completed.push_back(sha256);
      } else if (choice < 4) {
        const bool was_found = std::erase(completed, sha256) > 0;
        add_remove(begin, end, sha256, was_found ? Outcome::kSucceeded : Outcome::kNotFound);
      } else if (completed.empty()) {
        add_failed_get(begin, end, Outcome::kNotFound);
      } else {
        add_get(begin, end, completed.back());
      }
    }
  }
};

TEST_F(RandomHistoryTest, AcceptsEveryLinearizableHistory) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    generate_history(seed, 0);
    ASSERT_THAT(find_violated_rules(), IsEmpty()) << "seed " << seed;
  }
}

TEST_F(RandomHistoryTest, RejectsHistoriesThatLoseCompletions) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    generate_history(seed, 0.5);
    ASSERT_THAT(find_violated_rules(), Contains(Rule::kStaleVersion)) << "seed " << seed;
  }
}

TEST(HistoryFileTest, ParsesRecordsThatTheCheckerRejects) {
  std::istringstream input(
      R"({"operation": "upload", "invoked_ns": 1, "answered_ns": 3, "truck": "t", "name": "n", )"
      R"("sha256": "x", "size": 9, "outcome": "unknown", )"
      R"("reports": [{"received_ns": 2, "offset": 5}]})"
      "\r\n\r\n"
      R"({"operation": "list", "invoked_ns": 4, "answered_ns": 5, "truck": null, "entries": []})");
  const auto history = parse_history(input);
  ASSERT_TRUE(history);
  const CheckResult result = check_history(*history);
  ASSERT_EQ(result.violations.size(), 1U);
  EXPECT_THAT(result.violations[0].message, HasSubstr("shows offset 5"));
}

TEST(HistoryFileTest, ParsesAFinalList) {
  std::istringstream input(R"({"operation": "list", "invoked_ns": 4, "answered_ns": 5, )"
                           R"("entries": [], "is_final": true})");
  EXPECT_TRUE(parse_history(input).value().lists.at(0).is_final);
}

TEST(HistoryFileTest, NamesTheLineOfAnInvalidRecord) {
  std::istringstream input("\n{\"operation\": \"copy\"}\n");
  EXPECT_THAT(parse_history(input).error().message, HasSubstr("line 2: operation is \"copy\""));
}

}  // namespace
}  // namespace haul::history
