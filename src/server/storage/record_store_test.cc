// Records, their sets and metadata.
#include <gtest/gtest.h>

#include "server/storage/testing/store_harness.h"

namespace haul::storage::testing {
namespace {

class RecordStoreTest : public ::testing::Test, public StoreHarness {
 protected:
  RecordStoreTest() : StoreHarness(1, {.journal_bytes = 64 * kKibibyte}) {}

  TestFile file_ = make_test_file("file", 5000);
};

TEST_F(RecordStoreTest, ScansInKeyOrderWhateverBytesTheNamesHave) {
  using namespace std::string_literals;
  const std::vector names{"../b"s, "a"s, "a\0"s, "a\0\1"s, "a\1"s, "a/b"s, "\xff\xff"s};
  for (const std::string& name : names) {
    for (const char* truck : {"t", "t2"}) upload_file(make_test_file(name, 10, 1, truck));
  }
  const auto list_names = [&](const std::string& prefix) {
    std::vector<std::string> found;
    for (const UploadRecord& record :
         scan_records({.truck = "t", .name_prefix = prefix, .limit = 2})) {
      found.push_back(record.key.name);
    }
    return found;
  };
  EXPECT_EQ(list_names(""), names);
  EXPECT_EQ(list_names("a\0"s), (std::vector{"a\0"s, "a\0\1"s}));
  EXPECT_EQ(list_names("\xff"), std::vector{"\xff\xff"s});
}

TEST_F(RecordStoreTest, ARecordStaysUnprocessedIfItChangedMeanwhile) {
  const auto mark_processed = [&](const UploadRecord& record) {
    ASSERT_TRUE(
        wait_for_result<void>([&](auto done) { get_store().mark_processed(record, done); }));
  };
  upload_prefix(file_, 1000);
  const UploadRecord partial = scan_records({.set = RecordSet::kPartial}).at(0);
  upload_file(file_);
  mark_processed(partial);
  EXPECT_TRUE(scan_records({.set = RecordSet::kPartial}).empty());
  mark_processed(scan_records({.set = RecordSet::kUnprocessed}).at(0));
  EXPECT_TRUE(scan_records({.set = RecordSet::kUnprocessed}).empty());
  remove_file(file_);
  EXPECT_EQ(scan_records({.set = RecordSet::kUnprocessed}).size(), 1U);
}

TEST_F(RecordStoreTest, KeepsTheHighestEpochAndDoesNotCountReservations) {
  const upload::VersionKey key = make_reservation_key("truck", "");
  merge_state(key, {.reserved_ordinal = upload::Ordinal::create(7, 0).value()});
  EXPECT_EQ(get_store().get_statistics().partial_upload_count, 0U);
  EXPECT_TRUE(scan_records({.set = RecordSet::kUnprocessed}).empty());
  wait_for_result<void>([&](auto done) { get_store().erase_record(key, done); });
  restart_after_power_loss();
  EXPECT_EQ(get_store().get_highest_epoch("truck"), 7U);
  EXPECT_EQ(get_store().get_highest_epoch("other"), 0U);
}

TEST_F(RecordStoreTest, CommitsAppendedBytesBeforeAMerge) {
  append_range(open_writer(file_), file_, 0, 2000);
  EXPECT_EQ(merge_state(file_.key, {})->copy.get_stored_size(), 2000U);
}

TEST_F(RecordStoreTest, ScansOnlyWhatChanged) {
  for (int index = 0; index < 300; ++index) upload_file(make_test_file(std::to_string(index), 1));
  const std::uint64_t cursor = get_store().get_change_sequence();
  merge_state(make_test_file("1", 1).key, {});
  for (int index = 0; index < 300; index += 10) {
    remove_file(make_test_file(std::to_string(index), 1));
  }
  restart_after_power_loss();
  const std::vector<UploadRecord> changed = scan_records({.changed_after = cursor, .limit = 7});
  EXPECT_EQ(changed.size(), 30U);
  for (const UploadRecord& record : changed) EXPECT_FALSE(record.state.is_live());
  EXPECT_EQ(scan_records({.limit = 7}).size(), 300U);
}

TEST_F(RecordStoreTest, ErasesARecordWithoutATombstone) {
  upload_file(file_);
  wait_for_result<void>([&](auto done) { get_store().erase_record(file_.key, done); });
  restart_after_power_loss();
  EXPECT_TRUE(scan_records({}).empty());
  EXPECT_EQ(get_store().get_statistics().stored_bytes, 0U);
}

TEST_F(RecordStoreTest, KeepsMetadataAndTheStoreIdUntilTheDiskIsWiped) {
  const std::uint64_t store_id = get_store().get_store_id();
  wait_for_result<void>([&](auto done) { get_store().put_metadata("key", {1, 2}, done); });
  restart_after_power_loss();
  EXPECT_EQ(get_store().get_metadata("key"), (Buffer{1, 2}));
  EXPECT_EQ(get_store().get_store_id(), store_id);
  close_store();
  get_disk().wipe();
  ASSERT_TRUE(open_store());
  EXPECT_TRUE(get_store().get_metadata("key").empty());
  EXPECT_NE(get_store().get_store_id(), store_id);
}

}  // namespace
}  // namespace haul::storage::testing
