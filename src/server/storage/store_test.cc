// The behaviour of the store's writers without crashes.
#include <gmock/gmock.h>

#include "server/storage/testing/store_harness.h"

namespace haul::storage::testing {
namespace {

using ::testing::HasSubstr;

class StoreTest : public ::testing::Test, public StoreHarness {};

Sha256State hash_prefix(const TestFile& file, std::size_t size) {
  Sha256State state;
  state.update(file.content.view.first(size));
  return state;
}

TEST_F(StoreTest, StoresFilesOfEverySize) {
  for (const std::size_t size : {0, 1, 4095, 4096, 4097, 1'048'577, 10'000'000}) {
    const TestFile file = make_test_file("file", size);
    const WriteLog log = upload_file(file);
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
    file.key.name = std::to_string(index);
    writer_ids.push_back(open_writer(file));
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
    writer_ids.push_back(open_writer(file));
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
  const UploadRecord record = find_record(file.key);
  EXPECT_EQ(record.copy.get_hash_state(), hash_prefix(file, 123'457));
  EXPECT_EQ(record.state.latest_attempt, file.attempt);
  EXPECT_EQ(record.state.get_known_size(), 123'457U);

  const WriterId writer_id = open_writer(file);
  append_range(writer_id, file, 123'457, file.seal.size, hash_prefix(file, 123'457));
  seal_file(writer_id, file);
  ASSERT_TRUE(run_until([&] { return get_log(writer_id).is_completed; }));
  EXPECT_EQ(get_log(writer_id).append_offset, 123'457U);
  EXPECT_TRUE(is_content(read_file(file), file));
}

TEST_F(StoreTest, RefusesAnAppendThatExtendsOtherBytes) {
  for (const bool is_prefix_synced : {false, true}) {
    for (const std::uint64_t offset : {1500, 2000}) {
      const TestFile file = make_test_file(fmt::format("{} {}", is_prefix_synced, offset), 5000);
      const TestFile other = make_test_file("other", 5000, 2);
      const WriterId first = open_writer(file);
      append_range(first, file, 0, 2000, Sha256State());
      if (is_prefix_synced) run_for(1s);
      const WriterId second = open_writer(file);
      append_range(second, other, offset, offset + 100, hash_prefix(other, offset));
      append_range(second, other, offset + 100, 3000);
      run_for(1s);
      EXPECT_EQ(get_log(first).failure.value_or(Error()).cause, ErrorCause::kCancelled);
      EXPECT_EQ(get_log(second).failure.value_or(Error()).cause, ErrorCause::kContentMismatch);
      EXPECT_EQ(get_log(second).unreleased_bytes, 0U);
      EXPECT_TRUE(is_prefix(read_file(file), file, 2000));
      EXPECT_TRUE(upload_file(file).is_completed);
    }
  }
}

TEST_F(StoreTest, CommitsFlushedBytesWithoutWaiting) {
  const TestFile file = make_test_file("file", 100);
  const auto writer = get_store().open_writer(file.key, {.latest_attempt = file.attempt},
                                              [](const WriterEvent&) {});
  writer->append_data(0, file.content, std::nullopt);
  writer->flush_data();
  run_for(5ms);
  EXPECT_EQ(find_record(file.key).copy.get_stored_size(), 100U);
}

TEST_F(StoreTest, CommitsSmallAndUrgentFilesWhileBulkBatchesOccupyEveryWriter) {
  std::vector<WriterId> bulk_writers;
  for (int index = 0; index < 8; ++index) {
    const TestFile file = make_test_file(fmt::format("bulk-{}", index), 9 * kMebibyte);
    bulk_writers.push_back(open_writer(file));
    append_range(bulk_writers.back(), file, 0, 8 * kMebibyte);
  }
  run_for(2ms);
  const TestFile urgent = make_test_file("urgent", 200'000);
  const auto writer = get_store().open_writer(
      urgent.key, {.latest_attempt = urgent.attempt}, [](const WriterEvent&) {},
      WriterPurpose::kUrgentUpload);
  writer->append_data(0, urgent.content.slice(0, 100'000), std::nullopt);
  writer->flush_data();
  EXPECT_TRUE(upload_file(make_test_file("small", 100'000)).is_completed);
  EXPECT_EQ(find_record(urgent.key).copy.get_stored_size(), 100'000U);
  for (const WriterId writer_id : bulk_writers) EXPECT_EQ(get_log(writer_id).committed_offset, 0U);
}

TEST_F(StoreTest, CombinesTwoWritersAndIgnoresGapsAndExcessBytes) {
  const TestFile file = make_test_file("file", 5000);
  const WriterId first = open_writer(file);
  const WriterId second = open_writer(file);
  run_for(1ms);
  append_range(first, file, 0, 2000);
  append_range(second, file, 3000, 4000);
  append_range(second, file, 1000, 3000);
  run_for(1s);
  EXPECT_EQ(get_log(first).committed_offset, 3000U);
  merge_state(file.key, file.make_complete_state());
  append_range(second, make_test_file("longer", 6000), 3000, 6000);
  run_for(1s);
  EXPECT_TRUE(find_record(file.key).copy.is_verified());
  for (const WriterId id : {first, second}) {
    EXPECT_EQ(get_log(id).unreleased_bytes, 0U);
  }
  EXPECT_TRUE(is_content(read_file(file), file));
}

TEST_F(StoreTest, CommitsTheDataOfAWriterThatClosesBeforeItIsOpen) {
  const TestFile file = make_test_file("file", 5000);
  const WriterId writer_id = open_writer(file);
  append_range(writer_id, file, 0, 2000);
  close_writer(writer_id);
  run_for(1s);
  EXPECT_TRUE(is_prefix(read_file(file), file, 2000));
}

TEST_F(StoreTest, RefusesAWrongOrEarlySealAndKeepsTheBytes) {
  const TestFile file = make_test_file("file", 5000);
  const auto seal_with = [&](const upload::Seal& seal) {
    UploadState state = file.make_complete_state();
    state.seal = seal;
    return wait_for_result<UploadRecord>(
        [&](auto done) { get_store().seal_copy(file.key, state, done); });
  };
  upload_prefix(file, 4000);
  EXPECT_EQ(seal_with(file.seal).error().cause, ErrorCause::kCancelled);
  upload_prefix(file, 5000);
  EXPECT_THAT(seal_with({.size = 5000}).error().message, HasSubstr(to_hex(file.seal.sha256)));
  EXPECT_EQ(seal_with(make_test_file("", 4000).seal).error().cause, ErrorCause::kContentMismatch);
  EXPECT_FALSE(find_record(file.key).state.seal);
  EXPECT_TRUE(seal_with(file.seal));
  EXPECT_EQ(seal_with({.size = 5000}).error().cause, ErrorCause::kContentMismatch);
}

TEST_F(StoreTest, KeepsACopyThatAMergedSealContradictsUntilItIsDropped) {
  const TestFile file = make_test_file("file", 5000);
  upload_prefix({file.key, file.seal, make_test_file("", 5000, 2).content}, 5000);
  const UploadRecord record = merge_state(file.key, file.make_complete_state()).value();
  EXPECT_TRUE(record.copy.is_mismatched());
  EXPECT_EQ(upload_file(file).failure.value_or(Error()).cause, ErrorCause::kContentMismatch);
  wait_for_result<UploadRecord>(
      [&](auto done) { get_store().drop_copy(record, DropReason::kMismatched, done); });
  EXPECT_TRUE(upload_file(file).is_completed);
}

TEST_F(StoreTest, DropsACopyThatAnEmptySealContradicts) {
  const TestFile empty_file = make_test_file("file", 0);
  TestFile longer_file = make_test_file("file", 5000);
  longer_file.key = empty_file.key;
  upload_prefix(longer_file, 5000);
  const UploadRecord record = merge_state(empty_file.key, empty_file.make_complete_state()).value();
  ASSERT_TRUE(record.copy.is_mismatched());
  wait_for_result<UploadRecord>(
      [&](auto done) { get_store().drop_copy(record, DropReason::kMismatched, done); });
  EXPECT_EQ(find_record(empty_file.key).copy, Copy{VerifiedCopy{0}});
}

TEST_F(StoreTest, VerifiesTheCopyAgainWhenAMergeReplacesTheSeal) {
  const TestFile shorter = make_test_file("file", 4000);
  TestFile longer = make_test_file("file", 5000);
  longer.key = shorter.key;
  longer.attempt.ordinal = {2};
  upload_file(shorter);
  EXPECT_FALSE(merge_state(longer.key, longer.make_complete_state())->copy.is_verified());
  run_for(1s);
  EXPECT_EQ(find_record(longer.key).copy, Copy{PrefixCopy{hash_prefix(longer, 4000)}});
  EXPECT_TRUE(upload_file(longer).is_completed);
}

TEST_F(StoreTest, EvictsOnlyIfNothingReliedOnTheCopySinceTheCheckBegan) {
  const TestFile file = make_test_file("file", 5000);
  upload_file(file);
  const auto try_eviction = [&](const std::function<void()>& during_check) {
    const UploadRecord record = find_record(file.key);
    get_store().begin_eviction(file.key);
    during_check();
    return wait_for_result<UploadRecord>(
               [&](auto done) { get_store().drop_copy(record, DropReason::kEvicted, done); })
        ->copy.is_absent();
  };
  std::vector<DropReason> reasons;
  get_store().add_drop_observer(
      [&](const UploadRecord&, DropReason reason) { reasons.push_back(reason); });
  EXPECT_FALSE(try_eviction([&] { upload_prefix(file, 0); }));
  EXPECT_FALSE(try_eviction([&] { seal_file(0, file); }));
  EXPECT_FALSE(try_eviction([&] { merge_state(file.key, {.latest_attempt = {{2}}}); }));
  const WriterId writer_id = open_writer(file);
  EXPECT_FALSE(try_eviction([&] { close_writer(writer_id); }));
  EXPECT_TRUE(try_eviction([] {}));
  EXPECT_EQ(reasons, std::vector{DropReason::kEvicted});
}

TEST_F(StoreTest, RemovalFailsTheWriterAndFreesTheSpace) {
  TestFile file = make_test_file("file", 4'000'000);
  const WriterId writer_id = open_writer(file);
  append_range(writer_id, file, 0, 3'000'000);
  run_for(1s);
  ASSERT_TRUE(remove_file(file));
  EXPECT_EQ(get_log(writer_id).failure.value_or(Error()).cause, ErrorCause::kRemoved);
  restart_after_power_loss();
  EXPECT_EQ(upload_file(file).failure.value_or(Error()).cause, ErrorCause::kRemoved);
  run_for(1s);
  EXPECT_LT(get_disk().get_used_bytes(), 200'000U);
  file.attempt.ordinal = {2};
  EXPECT_TRUE(upload_file(file).is_completed);
}

TEST_F(StoreTest, KeepsTheBytesOnlyForAnAttemptThatAdoptedThemBeforeTheTombstone) {
  for (const bool is_adopted : {false, true}) {
    TestFile file = make_test_file(is_adopted ? "adopted" : "opened", 5000);
    upload_prefix(file, 3000);
    const UploadState tombstone = find_record(file.key).state.make_tombstone(false);
    file.attempt.ordinal = {2};
    open_writer(file);
    ASSERT_TRUE(merge_state(file.key, {.latest_attempt = file.attempt}));
    ASSERT_TRUE(wait_for_result<UploadRecord>([&](auto callback) {
      get_store().adopt_copy(file.key, is_adopted ? UploadState{} : tombstone, file.attempt,
                             callback);
    }));
    const UploadRecord record = merge_state(file.key, tombstone).value();
    EXPECT_EQ(record.state.get_known_size(), is_adopted ? 3000U : 0U);
    EXPECT_EQ(record.copy.is_absent(), !is_adopted);
    EXPECT_TRUE(!is_adopted || is_prefix(read_file(file), file, 3000));
  }
}

}  // namespace
}  // namespace haul::storage::testing
