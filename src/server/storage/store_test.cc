// The behaviour of a single server's store without crashes.
#include <gmock/gmock.h>

#include "server/storage/testing/store_harness.h"

namespace haul::storage::testing {
namespace {

using ::testing::HasSubstr;

class StoreTest : public ::testing::Test, public StoreHarness {
 protected:
  void expect_refusal(const TestFile& file, ErrorCause cause, const std::string& text) {
    const FailedReply failure = upload_file(file).failure.value_or(FailedReply());
    EXPECT_EQ(failure.error.cause, cause);
    EXPECT_THAT(failure.error.message, HasSubstr(text));
  }
  std::uint64_t get_generation(const TestFile& file) {
    return find_record(file.identity).state.generation;
  }
};

TEST_F(StoreTest, StoresFilesOfEverySize) {
  for (const std::size_t size : {0, 1, 4095, 4096, 4097, 1'048'577, 10'000'000}) {
    const TestFile file = make_test_file("file", size);
    const WriterLog log = upload_file(file);
    EXPECT_TRUE(log.is_completed) << size;
    EXPECT_EQ(log.unreleased_bytes, 0U) << size;
    restart_after_power_loss();
    EXPECT_TRUE(is_content(read_file(file), file)) << size;
  }
  EXPECT_EQ(get_store().get_statistics().complete_upload_count, 7U);
}

TEST_F(StoreTest, CompletesAfterTwoSyncsWithoutWaitingForTheCommitInterval) {
  upload_file(make_test_file("first", 1));
  get_disk().get_conditions().sync_latency = 5ms;
  const TimePoint start = get_time();
  ASSERT_TRUE(upload_file(make_test_file("second", 100'000)).is_completed);
  EXPECT_LT(get_time() - start, 11ms);
}

TEST_F(StoreTest, CommitsTwoThousandSlowUploadsWithinASecondInFewBatches) {
  get_disk().get_conditions().sync_latency = 5ms;
  TestFile file = make_test_file("", 10'000);
  std::vector<WriterId> writer_ids;
  for (int index = 0; index < 2000; ++index) {
    file.identity.name = std::to_string(index);
    writer_ids.push_back(open_writer({file.identity}));
    append_range(writer_ids.back(), file, 0, 1000);
    run_for(100us);
  }
  run_for(800ms);
  for (const WriterId id : writer_ids) ASSERT_EQ(get_log(id).committed_offset, 1000U);
  EXPECT_LT(get_store().get_statistics().batch_count, 10U);
}

TEST_F(StoreTest, AddsPiecesOfASimilarSizeToADueBatch) {
  std::vector<WriterId> writer_ids;
  for (const std::uint64_t size : {10'000, 2'000'000, 4'200'000}) {
    const TestFile file = make_test_file(std::to_string(size), 5'000'000);
    writer_ids.push_back(open_writer({file.identity}));
    append_range(writer_ids.back(), file, 0, size);
  }
  run_for(30ms);
  EXPECT_EQ(get_log(writer_ids[0]).committed_offset, 0U);
  EXPECT_EQ(get_log(writer_ids[1]).committed_offset, 2'000'000U);
  EXPECT_EQ(get_store().get_statistics().batch_count, 1U);
}

TEST_F(StoreTest, ResumesAfterRestartFromTheStoredHashState) {
  const TestFile file = make_test_file("file", 300'001);
  upload_prefix(file, 123'457);
  restart_after_power_loss();
  EXPECT_TRUE(is_prefix(read_file(file), file, 123'457));
  EXPECT_EQ(read_version({"truck", "file"}).error().cause, ErrorCause::kNotFound);

  const WriterId writer_id = open_writer({file.identity, 1, 123'457});
  append_range(writer_id, file, 123'457, file.identity.size);
  ASSERT_TRUE(run_until([&] { return get_log(writer_id).is_completed; }));
  EXPECT_EQ(get_log(writer_id).opened.value_or(OpenedReply()).resume_offset, 123'457U);
  EXPECT_TRUE(is_content(read_version({"truck", "file"}), file));
}

TEST_F(StoreTest, CombinesTwoWritersAndIgnoresGapsAndExcessBytes) {
  const TestFile file = make_test_file("file", 5000);
  const WriterId first = open_writer({file.identity});
  const WriterId second = open_writer({file.identity});
  run_for(1ms);
  append_range(first, file, 0, 2000);
  append_range(second, file, 3000, 4000);
  append_range(second, file, 1000, 3000);
  run_for(1s);
  EXPECT_EQ(get_log(first).committed_offset, 3000U);
  append_range(second, make_test_file("longer", 6000), 3000, 6000);
  run_for(1s);
  for (const WriterId id : {first, second}) {
    EXPECT_TRUE(get_log(id).is_completed);
    EXPECT_EQ(get_log(id).unreleased_bytes, 0U);
  }
  EXPECT_TRUE(is_content(read_file(file), file));
}

TEST_F(StoreTest, CommitsTheDataOfAWriterThatClosesBeforeItIsOpen) {
  const TestFile file = make_test_file("file", 5000);
  const WriterId writer_id = open_writer({file.identity});
  append_range(writer_id, file, 0, 2000);
  close_writer(writer_id);
  run_for(1s);
  EXPECT_TRUE(is_prefix(read_file(file), file, 2000));
}

TEST_F(StoreTest, OrdersVersionsByTheirLastCompletion) {
  const TestFile first = make_test_file("file", 100, 1);
  const TestFile second = make_test_file("file", 100, 2);
  for (const TestFile* file : {&first, &second, &first, &second}) {
    ASSERT_TRUE(upload_file(*file).is_completed);
    restart_after_power_loss();
    EXPECT_TRUE(is_content(read_version({"truck", "file"}), *file));
  }
  EXPECT_TRUE(is_content(read_file(first), first));
}

TEST_F(StoreTest, EndsTheGenerationOnAHashMismatch) {
  const TestFile file = make_test_file("file", 500'000);
  const std::uint64_t used_bytes = get_disk().get_used_bytes();
  expect_refusal({file.identity, make_test_file("other", 500'000, 2).content}, ErrorCause::kFailed,
                 "expected " + to_hex(file.identity.sha256));
  run_for(1s);
  EXPECT_LT(get_disk().get_used_bytes(), used_bytes + 100'000);
  EXPECT_EQ(read_file(file).error().cause, ErrorCause::kNotFound);
  EXPECT_TRUE(upload_file(file).is_completed);
  EXPECT_EQ(get_generation(file), 2U);
}

TEST_F(StoreTest, RemovalFailsTheWriterAndFreesTheSpace) {
  const TestFile file = make_test_file("file", 4'000'000);
  const WriterId writer_id = open_writer({file.identity});
  append_range(writer_id, file, 0, 3'000'000);
  run_for(1s);
  ASSERT_TRUE(remove_file(file));
  EXPECT_TRUE(get_log(writer_id).failure.value_or(FailedReply()).should_reopen);
  EXPECT_EQ(remove_file(file).error().cause, ErrorCause::kNotFound);
  restart_after_power_loss();
  run_for(1s);
  EXPECT_LT(get_disk().get_used_bytes(), 200'000U);
  EXPECT_TRUE(upload_file(file).is_completed);
  EXPECT_EQ(get_generation(file), 2U);
}

TEST_F(StoreTest, StartsANewGenerationIfTheTruckWasToldMoreThanTheDiskHas) {
  const TestFile file = make_test_file("file", 5000);
  const WriterId writer_id = open_writer({file.identity, 3, 1000});
  run_for(1s);
  EXPECT_EQ(get_log(writer_id).opened.value_or(OpenedReply()).generation, 4U);
}

TEST_F(StoreTest, ListsInIdentityOrderWhateverBytesTheNamesHave) {
  using namespace std::string_literals;
  std::vector<UploadIdentity> expected;
  for (const std::string& name : {"a"s, "a\0"s, "a\0\1"s, "a\1"s, "../b"s, "\xff\xff"s, "a/b"s}) {
    for (const char* truck : {"t", "t2"}) {
      const TestFile file = make_test_file(name, 10, 1, truck);
      upload_file(file);
      if (file.identity.truck == "t") expected.push_back(file.identity);
    }
  }
  std::ranges::sort(expected);
  std::vector<UploadIdentity> actual;
  ListQuery query{.truck = "t", .limit = 2};
  do {
    const auto page =
        wait_for_result<ListPage>([&](auto done) { get_store().list_uploads(query, done); });
    for (const CatalogEntry& entry : page->entries) actual.push_back(entry.identity);
    query.after = page->next;
  } while (query.after);
  EXPECT_EQ(actual, expected);
}

TEST_F(StoreTest, RefusesWhatCannotFinishAndAcceptsItOnceSpaceIsFree) {
  get_disk().get_conditions().capacity_bytes = 5'000'000;
  run_for(2s);
  const TestFile admitted = make_test_file("admitted", 3'000'000);
  const TestFile refused = make_test_file("refused", 3'000'000);
  upload_prefix(admitted, 1000);
  expect_refusal(refused, ErrorCause::kUnavailable, "disk is full");
  EXPECT_TRUE(upload_file(admitted).is_completed);
  ASSERT_TRUE(remove_file(admitted));
  run_for(100ms);
  EXPECT_TRUE(upload_file(refused).is_completed);
}

TEST_F(StoreTest, KeepsSpaceFreeForAMergeOfTheIndex) {
  for (int index = 0; index < 100; ++index) {
    upload_file(make_test_file(std::to_string(index) + std::string(3000, 'n'), 1));
  }
  run_for(2min);  // The scrub writes the entries to a table of 2 MB.
  get_disk().get_conditions().capacity_bytes = get_disk().get_used_bytes() + 3'500'000;
  expect_refusal(make_test_file("large", 2'000'000), ErrorCause::kUnavailable, "disk is full");
  EXPECT_TRUE(upload_file(make_test_file("small", 100'000)).is_completed);
}

TEST_F(StoreTest, SurvivesADiskThatAnotherProgramFills) {
  const TestFile file = make_test_file("file", 3'000'000);
  upload_prefix(file, 1'000'000);
  get_disk().get_conditions().capacity_bytes = get_disk().get_used_bytes();
  expect_refusal(file, ErrorCause::kUnavailable, "No space left");
  restart_after_power_loss();
  EXPECT_TRUE(is_prefix(read_file(file), file, 1'000'000));
  expect_refusal(file, ErrorCause::kUnavailable, "No space left");
  get_disk().get_conditions().capacity_bytes = 10'000'000;
  run_for(1s);
  EXPECT_TRUE(upload_file(file).is_completed);
  EXPECT_TRUE(is_content(read_file(file), file));
}

TEST_F(StoreTest, ExpiresAReservationButKeepsTheData) {
  const TestFile file = make_test_file("file", 100'000);
  upload_prefix(file, 1000);
  run_for(1min);
  EXPECT_EQ(get_store().get_statistics().reserved_bytes, 99'000U);
  run_for(15min);
  EXPECT_EQ(get_store().get_statistics().reserved_bytes, 0U);
  EXPECT_TRUE(is_prefix(read_file(file), file, 1000));
}

TEST_F(StoreTest, AppliesTheQuotaToEachTruckAcrossRestarts) {
  upload_file(make_test_file("first", 6000));
  restart_after_power_loss();
  get_store().reload_config({.max_upload_bytes = 20'000, .truck_quota_bytes = 10'000});
  expect_refusal(make_test_file("second", 6000), ErrorCause::kUnavailable, "truck_quota=10000");
  expect_refusal(make_test_file("large", 20'001), ErrorCause::kFailed, "max_upload_size=20000");
  expect_refusal(make_test_file(std::string(5000, 'n'), 1), ErrorCause::kFailed, "5000 bytes");
  EXPECT_TRUE(upload_file(make_test_file("second", 6000, 1, "other")).is_completed);
}

}  // namespace
}  // namespace haul::storage::testing
