// No byte of a deleted version stays in any file of the store.
#include <gmock/gmock.h>

#include "server/storage/file_names.h"
#include "server/storage/frame.h"
#include "server/storage/testing/store_harness.h"

namespace haul::storage::testing {
namespace {

using ::testing::Contains;
using ::testing::IsEmpty;
using ::testing::StartsWith;

// The journal is small, so that a few commits replace it by a table.
constexpr StoreConfig kErasureConfig{.scrub_bytes_per_second = 0, .journal_bytes = 64 * kKibibyte};
constexpr std::string_view kMarker = "erase-me";
// Not a multiple of the 64 bytes of a SHA-256 block.
constexpr std::size_t kCommitSize = 1000;

TestFile make_marked_file() {
  const auto content = std::make_shared<std::string>();
  while (content->size() < 20 * kCommitSize) *content += kMarker;
  TestFile file = make_test_file("marked", content->size());
  file.content = {content, to_bytes(*content)};
  file.seal.sha256 = compute_sha256(file.content.view);
  return file;
}

std::vector<std::string> list_files_with_marker(StoreHarness& harness) {
  FileSystem& file_system = harness.get_disk().get_file_system();
  std::vector<std::string> names = file_system.list_files().value();
  std::erase_if(names, [&](const std::string& name) {
    const auto file = file_system.open_file(name).value();
    const AlignedBuffer buffer(file->get_size().value());
    EXPECT_TRUE(file->read(0, buffer.get_bytes()));
    return to_string_view(buffer.get_bytes()).find(kMarker) == std::string_view::npos;
  });
  return names;
}

// Alternates the commits of `file` and `other`, so that they share segments and tables.
void upload_prefixes(StoreHarness& harness, const TestFile& file, const TestFile& other) {
  for (std::size_t count = 1; count <= 12; ++count) {
    harness.upload_prefix(file, count * kCommitSize);
    harness.upload_prefix(other, count * kCommitSize);
    harness.run_for(50ms);
  }
}

TEST(ErasureTest, RemovalPurgesTheIndexDespiteAPowerLossAndKeepsOtherPrefixes) {
  const TestFile file = make_marked_file();
  const TestFile other = make_test_file("other", 30 * kCommitSize);
  for (int step_count = 0; step_count < 120; ++step_count) {
    StoreHarness harness(step_count, kErasureConfig);
    upload_prefixes(harness, file, other);
    ASSERT_THAT(list_files_with_marker(harness), Contains(StartsWith(std::string(kTablePrefix))));
    ASSERT_TRUE(harness.remove_file(file));
    for (int step = 0; step < step_count; ++step) harness.run_step(harness.get_time() + 1min);
    harness.restart_after_power_loss();
    harness.run_for(10s);
    ASSERT_THAT(list_files_with_marker(harness), IsEmpty()) << step_count;
    EXPECT_TRUE(harness.find_record(file.key).state.is_removed());
    EXPECT_EQ(harness.upload_file(other).append_offset, 12 * kCommitSize);
    EXPECT_TRUE(is_content(harness.read_file(other), other));
  }
}

TEST(ErasureTest, FormerReplicaKeepsNoByteOfAnErasedRecord) {
  const TestFile file = make_marked_file();
  StoreHarness harness(1, kErasureConfig);
  upload_prefixes(harness, file, make_test_file("other", 30 * kCommitSize));
  ASSERT_TRUE(harness.upload_file(file).is_completed);
  harness.run_for(1min);
  ASSERT_TRUE(harness.wait_for_result<void>(
      [&](const auto& callback) { harness.get_store().erase_record(file.key, callback); }));
  harness.run_for(10s);
  EXPECT_THAT(list_files_with_marker(harness), IsEmpty());
}

TEST(ErasureTest, StartFreesABatchThatACrashKeptOutOfTheIndex) {
  const TestFile file = make_marked_file();
  const TestFile other = make_test_file("other", kCommitSize);
  StoreHarness harness(1, kErasureConfig);
  ASSERT_TRUE(harness.upload_file(other).is_completed);
  harness.append_range(harness.open_writer(file), file, 0, kCommitSize);
  ASSERT_TRUE(harness.run_until([&] { return !list_files_with_marker(harness).empty(); }));
  harness.close_store();
  harness.get_disk().process(harness.get_time() + 10ms);  // The batch's write and sync.
  harness.get_disk().kill_process();
  ASSERT_THAT(list_files_with_marker(harness), Contains(StartsWith(std::string(kSegmentPrefix))));
  ASSERT_TRUE(harness.open_store());
  EXPECT_THAT(list_files_with_marker(harness), IsEmpty());
  EXPECT_TRUE(is_content(harness.read_file(other), other));
}

TEST(ErasureTest, BytesThatDoNotExtendTheCopyAreNotWritten) {
  const TestFile file = make_test_file("marked", kCommitSize);
  TestFile divergent_file = make_marked_file();
  divergent_file.key = file.key;
  StoreHarness harness(1, kErasureConfig);
  const StoreHarness::WriterId writer_id = harness.open_writer(divergent_file);
  harness.append_range(writer_id, file, 0, kCommitSize);
  harness.append_range(writer_id, divergent_file, kCommitSize, 10 * kCommitSize,
                       Sha256State{.byte_count = kCommitSize});
  ASSERT_TRUE(harness.run_until([&] { return harness.get_log(writer_id).is_ended(); }));
  EXPECT_THAT(list_files_with_marker(harness), IsEmpty());
}

}  // namespace
}  // namespace haul::storage::testing
