// Every release must open the data directories of the earlier ones.
#include <gmock/gmock.h>

#include <filesystem>

#include "base/file.h"
#include "server/storage/file_names.h"
#include "server/storage/format_file.h"
#include "server/storage/frame.h"
#include "server/storage/migration.h"
#include "server/storage/testing/store_harness.h"

namespace haul::storage::testing {
namespace {

std::filesystem::path get_sample_directory(std::uint32_t format_version) {
  return fmt::format("{}/src/server/storage/testing/format_{}", HAUL_SOURCE_DIR, format_version);
}

// Independent of the random generator, which may change.
TestFile make_sample_file(const std::string& name, std::size_t size) {
  Buffer content(size);
  for (std::size_t index = 0; index < size; ++index) content[index] = name[index % name.size()];
  const upload::Seal seal{size, compute_sha256(content)};
  return {
      {"truck", name, upload::derive_upload_id(seal)}, seal, SharedBytes::take(std::move(content))};
}

// The current format has a sample once it is released.
constexpr std::uint32_t kNewestSampleVersion = 2;

class FormatTest : public ::testing::Test, public StoreHarness {
 protected:
  FormatTest() : StoreHarness(1, {.journal_bytes = 64 * kKibibyte}) {}

  void write_disk_file(const std::string& name, Bytes content) {
    const AlignedBuffer buffer(content.size());
    std::ranges::copy(content, buffer.get_bytes().begin());
    ASSERT_TRUE(write_file_atomically(get_disk().get_file_system(), name, [&](File& file) {
      return file.write(0, buffer.get_bytes());
    }));
  }

  void load_sample(std::uint32_t format_version) {
    close_store();
    get_disk().wipe();
    for (const auto& entry :
         std::filesystem::directory_iterator(get_sample_directory(format_version))) {
      write_disk_file(entry.path().filename(),
                      to_bytes(haul::read_file(entry.path(), kMebibyte).value()));
    }
  }

  TestFile in_table_ = make_sample_file("in/table", 5000);
  TestFile in_journal_ = make_sample_file("in/journal", 100);
  TestFile partial_ = make_sample_file("partial", 3000);
  TestFile removed_ = make_sample_file("removed", 10);
};

TEST_F(FormatTest, OpensAndContinuesTheSampleOfEveryVersion) {
  for (std::uint32_t version = 1; version <= kNewestSampleVersion; ++version) {
    load_sample(version);
    ASSERT_TRUE(open_store());
    EXPECT_TRUE(is_content(read_file(in_table_), in_table_));
    EXPECT_TRUE(is_content(read_file(in_journal_), in_journal_));
    EXPECT_EQ(find_record(in_table_.key).state.exports.at(0).key, "key");
    EXPECT_TRUE(find_record(removed_.key).state.is_removed());
    EXPECT_EQ(get_store().get_statistics().stored_bytes, 6101U);
    const WriteLog log = upload_file(partial_);
    EXPECT_EQ(log.append_offset, 1001U);
    EXPECT_TRUE(log.is_completed);
  }
}

class MigrationCrashTest : public FormatTest,
                           public ::testing::WithParamInterface<std::uint32_t> {};

INSTANTIATE_TEST_SUITE_P(Formats, MigrationCrashTest, ::testing::Range(1U, kFormatVersion));

TEST_P(MigrationCrashTest, MigratesToTheSameRecordsThroughKillsPowerLossesAndDiskErrors) {
  load_sample(GetParam());
  const std::uint64_t max_step_count = GetParam() == 1 ? 45 : 7;
  const auto sample = get_disk().take_snapshot();
  ASSERT_TRUE(open_store());
  const std::vector<UploadRecord> expected = scan_records({});
  ASSERT_EQ(expected.size(), 4U);
  SimulatedDisk& disk = get_disk();
  SeededRandom random(1);
  int interrupted_count = 0;
  for (int round = 0; round < 500; ++round) {
    close_store();
    disk.restore_snapshot(*sample);
    for (int crash_count = 0; crash_count < 3; ++crash_count) {
      disk.get_conditions().sync_failure_probability = random.draw_bool(0.2) ? 0.1 : 0;
      // Inside a job, each file operation is a step. The migration writes several tables.
      disk.submit([&] { migrate_directory(disk.get_file_system(), {.journal_bytes = 100}); },
                  [] {});
      for (std::uint64_t count = random.draw_below(max_step_count);
           count > 0 && disk.get_next_deadline() != kNever; --count) {
        disk.process(std::max(get_time(), disk.get_next_deadline()));
      }
      interrupted_count += disk.get_next_deadline() == kNever ? 0 : 1;
      random.draw_bool(0.5) ? disk.lose_power() : disk.kill_process();
    }
    disk.get_conditions() = {};
    ASSERT_TRUE(open_store()) << round;
    restart_after_power_loss();
    ASSERT_EQ(read_format_file(disk.get_file_system()).value().version, kFormatVersion) << round;
    ASSERT_EQ(scan_records({}), expected) << round;
    ASSERT_TRUE(is_content(read_file(in_journal_), in_journal_)) << round;
  }
  EXPECT_GT(interrupted_count, 500);
}

TEST_F(FormatTest, LeavesFormatOneUnchangedOnADiskWithoutSpaceForTheMigration) {
  load_sample(1);
  FileSystem& file_system = get_disk().get_file_system();
  const std::vector<std::string> names = file_system.list_files().value();
  get_disk().get_conditions().capacity_bytes = get_disk().get_used_bytes() + 40'000;
  EXPECT_EQ(migrate_directory(file_system, {.journal_bytes = 100}).error().cause,
            ErrorCause::kNoSpace);
  EXPECT_EQ(file_system.list_files().value(), names);
}

TEST_F(FormatTest, MigratesFormatTwoOnAFullDisk) {
  load_sample(2);
  FileSystem& file_system = get_disk().get_file_system();
  ASSERT_EQ(read_format_file(file_system).value().version, 2U);
  get_disk().get_conditions().capacity_bytes = get_disk().get_used_bytes();
  ASSERT_TRUE(migrate_directory(file_system, {}));
  EXPECT_EQ(read_format_file(file_system).value().version, kFormatVersion);
}

TEST_F(FormatTest, FreesWhatACrashOfFormatOneLeftAfterASegmentsLastExtent) {
  load_sample(1);
  FileSystem& file_system = get_disk().get_file_system();
  const std::uint64_t number = find_file_numbers(*file_system.list_files(), kSegmentPrefix).at(0);
  const auto segment = file_system.open_file(make_file_name(kSegmentPrefix, number)).value();
  const std::uint64_t position = segment->get_size().value();
  const AlignedBuffer block(kDiskBlockSize);
  std::ranges::fill(block.get_bytes(), 'x');
  ASSERT_TRUE(segment->write(position, block.get_bytes()) && segment->sync());
  ASSERT_TRUE(open_store());
  EXPECT_TRUE(upload_file(partial_).is_completed);
  run_for(1s);
  restart_after_power_loss();
  ASSERT_TRUE(segment->read(position, block.get_bytes()));
  EXPECT_EQ(std::ranges::count(block.get_bytes(), 'x'), 0);
  for (const TestFile* file : {&in_table_, &in_journal_, &partial_}) {
    EXPECT_TRUE(is_content(read_file(*file), *file));
  }
}

TEST_F(FormatTest, RefusesANewerVersion) {
  load_sample(kNewestSampleVersion);
  const AlignedBuffer frames = encode_frame(0, encode(std::uint64_t{1}));
  const MutableBytes frame = frames.get_bytes().first(kFrameHeaderSize + sizeof(std::uint64_t));
  store_big_endian(&frame[8], kFormatVersion + 1);
  store_big_endian(&frame[4], compute_crc32c(frame.subspan(8)));
  write_disk_file(std::string(kFormatFileName), frames.get_bytes());
  EXPECT_THAT(open_store().error().message,
              ::testing::HasSubstr(fmt::format("has format version {}", kFormatVersion + 1)));
}

// Run it once with --gtest_also_run_disabled_tests when a format is released.
TEST_F(FormatTest, DISABLED_WritesTheSampleOfTheCurrentVersion) {
  for (const TestFile& file : {in_table_, removed_}) upload_file(file);
  upload_prefix(partial_, 1001);
  ASSERT_TRUE(remove_file(removed_));
  ASSERT_TRUE(merge_state(
      in_table_.key, {.exports = {{.key = "key", .attempt = in_table_.attempt, .size = 5000}}}));
  run_for(2min);  // The scrub replaces the journal by a table.
  upload_file(in_journal_);

  const std::filesystem::path directory = get_sample_directory(kFormatVersion);
  ASSERT_TRUE(std::filesystem::create_directory(directory));
  FileSystem& file_system = get_disk().get_file_system();
  const std::vector<std::string> names = file_system.list_files().value();
  for (const std::string& name : names) {
    const std::shared_ptr<File> file = file_system.open_file(name).value();
    const AlignedBuffer content(file->get_size().value());
    ASSERT_TRUE(file->read(0, content.get_bytes()));
    ASSERT_TRUE(haul::write_file_atomically(directory / name, to_string_view(content.get_bytes())));
  }
}

}  // namespace
}  // namespace haul::storage::testing
