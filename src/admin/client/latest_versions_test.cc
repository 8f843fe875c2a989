#include "admin/client/latest_versions.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

#include "server/storage/upgrade_ordinals.h"

namespace haul::admin {
namespace {

using catalog::CatalogEntry;

class LatestVersionsTest : public testing::Test {
 protected:
  // A `sequence` of 0 makes it incomplete.
  CatalogEntry& add_version(std::size_t name_index, std::uint64_t sequence) {
    upload::VersionKey key{"truck", fmt::format("{:07}", name_index)};
    std::ranges::generate(key.upload_id, [&] { return static_cast<std::uint8_t>(random_()); });
    return versions_[key] = {.key = key, .completion_sequence = sequence, .ordinal = {sequence}};
  }

  Expected<catalog::ListPage> list_versions(const catalog::ListQuery& query) {
    if (++page_count_ > max_page_count_) return make_error(ErrorCause::kUnavailable, "no page");
    catalog::ListPage page;
    auto version = versions_.upper_bound(query.after.value());
    for (std::size_t count = 0; count < query.limit && version != versions_.end(); ++count) {
      if (!version->second.is_removed) page.entries.push_back(version->second);
      page.next = (version++)->first;
      ++scanned_count_;
    }
    if (version == versions_.end()) page.next.reset();
    return page;
  }

  Expected<CatalogEntry> find_version(const catalog::VersionQuery& query) {
    ++query_count_;
    if (query_error_) return make_unexpected(*query_error_);
    std::vector<CatalogEntry> matches;
    for (auto version = versions_.lower_bound({query.filter.truck, query.filter.name});
         version != versions_.end() && version->first.name == query.filter.name; ++version) {
      if (!version->second.is_removed) matches.push_back(version->second);
    }
    return catalog::select_version(query, matches);
  }

  Expected<std::vector<bool>> check_candidates() {
    return check_latest_versions({std::bind_front(&LatestVersionsTest::list_versions, this),
                                  std::bind_front(&LatestVersionsTest::find_version, this)},
                                 candidates_);
  }

  std::mt19937 random_{1};
  std::map<upload::VersionKey, CatalogEntry> versions_;
  std::vector<const CatalogEntry*> candidates_;
  std::optional<Error> query_error_;
  std::size_t max_page_count_ = SIZE_MAX;
  std::size_t page_count_ = 0;
  std::size_t scanned_count_ = 0;
  std::size_t query_count_ = 0;
};

TEST_F(LatestVersionsTest, AgreesWithTheServerForRandomHistoriesAndFailedPages) {
  for (int round = 0; round < 300; ++round) {
    versions_.clear();
    candidates_.clear();
    const std::size_t stride = 1 + random_() % 20;
    for (std::size_t name_index = 0; name_index < 60; ++name_index) {
      for (std::size_t count = random_() % (random_() % 8 == 0 ? 100 : 3); count > 0; --count)
        add_version(name_index, random_() % 12).is_removed = random_() % 4 == 0;
      if (random_() % stride == 0) candidates_.push_back(&add_version(name_index, 10));
    }
    std::vector<bool> expected;
    expected.reserve(candidates_.size());
    for (const CatalogEntry* candidate : candidates_)
      expected.push_back(find_version({{"truck", candidate->key.name}})->key == candidate->key);
    page_count_ = 0;
    max_page_count_ = round % 2 == 0 ? SIZE_MAX : random_() % 6;
    EXPECT_EQ(check_candidates().value(), expected) << "round " << round;
  }
}

TEST_F(LatestVersionsTest, AdjacentNamesSharePages) {
  for (std::size_t name_index = 0; name_index < 500; ++name_index) {
    add_version(name_index, 1);
    candidates_.push_back(&add_version(name_index, 2));
  }
  EXPECT_EQ(check_candidates().value(), std::vector(500, true));
  EXPECT_EQ(page_count_ + query_count_, 2U);
}

TEST_F(LatestVersionsTest, SkipsTheNamesBetweenDistantCandidates) {
  for (std::size_t name_index = 0; name_index < 20'000; ++name_index) {
    const CatalogEntry& version = add_version(name_index, 1);
    if (name_index % 200 == 0) candidates_.push_back(&version);
  }
  EXPECT_EQ(check_candidates().value(), std::vector(100, true));
  EXPECT_LE(page_count_ + query_count_, 100U);
  EXPECT_LE(scanned_count_, 600U);
}

TEST_F(LatestVersionsTest, ReadsManyRemovedVersionsOfANameInFullPages) {
  for (int index = 0; index < 5000; ++index) add_version(0, 2).is_removed = true;
  candidates_.push_back(&add_version(0, 1));
  EXPECT_EQ(check_candidates().value(), std::vector{true});
  EXPECT_LE(page_count_, 7U);
}

TEST_F(LatestVersionsTest, TheServerRanksUnreplicatedVersionsAndUpgradeOrdinals) {
  add_version(0, 0).is_replicated = false;
  candidates_.push_back(&add_version(0, 1));
  add_version(1, storage::kUpgradeNameOrdinal.value + 1);
  candidates_.push_back(&add_version(1, UINT64_MAX));
  query_error_ = {ErrorCause::kDamaged, "no intact copy"};
  EXPECT_EQ(check_candidates().value(), std::vector(2, false));
  query_error_ = {ErrorCause::kUnavailable, "no quorum"};
  EXPECT_EQ(check_candidates().error().cause, ErrorCause::kUnavailable);
}

}  // namespace
}  // namespace haul::admin
