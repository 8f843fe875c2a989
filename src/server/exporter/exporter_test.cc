// The exporter on a simulated store, with a target in memory.
#include "server/exporter/exporter.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <set>

#include "server/exporter/keys.h"
#include "server/storage/aligned_buffer.h"
#include "server/storage/file_names.h"
#include "server/storage/testing/store_harness.h"

namespace haul::exporter {
namespace {

using namespace storage::testing;
using ::testing::HasSubstr;

struct MemoryTarget final : Target {
  struct Writer final : ObjectWriter {
    Writer(MemoryTarget& owner, std::string object_key)
        : target(owner), key(std::move(object_key)) {}
    Expected<> write_part(Bytes data) override {
      Encoder(content).write_raw(data);
      return target.check_availability();
    }
    Expected<> finish() override {
      if (target.corrupts_objects && !content.empty()) content[0] ^= 1;
      target.objects[key] = content;
      return {};
    }
    void abort() override { ++target.abort_count; }

    MemoryTarget& target;
    std::string key;
    Buffer content;
  };

  [[nodiscard]] Expected<> check_availability() const {
    if (is_down) return make_error(ErrorCause::kUnavailable, "the target is down");
    return {};
  }
  Expected<std::unique_ptr<ObjectWriter>> start_object(const std::string& key,
                                                       std::uint64_t /*size*/) override {
    return std::make_unique<Writer>(*this, key);
  }
  Expected<> read_object(const std::string& key, std::uint64_t offset, std::uint64_t length,
                         const std::function<void(Bytes)>& consumer) override {
    HAUL_TRY(check_availability());
    if (!objects.contains(key)) return make_error(ErrorCause::kNotFound, "no object {}", key);
    consumer(to_bytes(to_string_view(objects[key]).substr(offset, length)));
    return {};
  }
  // One key per page.
  Expected<KeyPage> list_keys(const std::string& directory_key,
                              const std::string& continuation) override {
    HAUL_TRY(check_availability());
    const auto next = objects.upper_bound(std::max(directory_key, continuation));
    if (next == objects.end() || !next->first.starts_with(directory_key)) return KeyPage();
    return KeyPage{{next->first}, next->first};
  }
  [[nodiscard]] bool is_durable_when_visible() const override { return true; }
  Expected<> check_external() override {
    if (!is_external) return make_error(ErrorCause::kUnavailable, "nothing is mounted");
    return {};
  }

  std::map<std::string, Buffer> objects;
  bool is_down = false;
  bool corrupts_objects = false;
  bool is_external = true;
  int abort_count = 0;
};

class ExporterTest : public ::testing::Test, public StoreHarness {
 protected:
  ExporterTest() { spdlog::set_level(spdlog::level::off); }

  void start_exporter() {
    const auto send_event = [this](const CompletionEvent& event) -> Expected<> {
      events_.push_back(event);
      if (is_webhook_down_) return make_error(ErrorCause::kUnavailable, "the webhook is down");
      return {};
    };
    exporter_ = Exporter::create(config_, get_store(), get_disk(), {target_, send_event}, hooks_,
                                 get_time());
    set_extra_tasks({exporter_.get()});
  }
  void restart_exporter() {
    restart_after_power_loss();
    start_exporter();
  }
  bool is_exported(const TestFile& file) {
    const auto object = target_->objects.find(make_object_key(file.identity));
    return object != target_->objects.end() && is_content(object->second, file);
  }
  bool is_evicted(const TestFile& file) { return find_record(file.identity).stored_size == 0; }
  // Of the preallocated blocks after each journal's last record.
  std::uint64_t count_journal_zero_bytes() {
    FileSystem& file_system = get_disk().get_file_system();
    const auto numbers =
        storage::find_file_numbers(file_system.list_files().value(), storage::kJournalPrefix);
    std::uint64_t byte_count = 0;
    for (const std::uint64_t number : numbers) {
      const auto file =
          file_system.open_file(storage::make_file_name(storage::kJournalPrefix, number)).value();
      const storage::AlignedBuffer buffer(file->get_size().value());
      const MutableBytes bytes = buffer.get_bytes();
      EXPECT_TRUE(file->read(0, bytes));
      const std::uint64_t zero_count =
          std::find_if(bytes.rbegin(), bytes.rend(), std::identity()) - bytes.rbegin();
      byte_count += zero_count / kDiskBlockSize * kDiskBlockSize;
    }
    return byte_count;
  }
  std::size_t count_event_ids() {
    std::set<std::string> ids;
    for (const CompletionEvent& event : events_) ids.insert(event.id);
    return ids.size();
  }

  ExportConfig config_{.part_bytes = 300'000};
  ReplicaHooks hooks_;
  std::shared_ptr<MemoryTarget> target_ = std::make_shared<MemoryTarget>();
  std::vector<CompletionEvent> events_;
  bool is_webhook_down_ = false;
  std::unique_ptr<Exporter> exporter_;
  TestFile file_ = make_test_file("clips/front.mp4", 1'000'001);
};

TEST_F(ExporterTest, ExportsEvictsAndStillServesEverySize) {
  start_exporter();
  for (const std::size_t size : {0, 1, 300'000, 600'000, 5'000'001}) {
    const TestFile file = make_test_file("file", size);
    upload_file(file);
    run_for(1s);
    EXPECT_TRUE(is_exported(file) && is_evicted(file)) << size;
    EXPECT_TRUE(is_content(read_file(file), file)) << size;
  }
  EXPECT_EQ(events_.size(), 5U);
  EXPECT_EQ(exporter_->get_statistics().exported_object_count, 5U);
  EXPECT_LT(get_disk().get_used_bytes() - count_journal_zero_bytes(), 500'000U);
  EXPECT_TRUE(scan_records({.set = storage::RecordSet::kUnprocessed}).empty());
}

TEST_F(ExporterTest, ExportsWhatWasSavedBeforeItWasConfigured) {
  for (int index = 0; index < 1200; ++index) upload_file(make_test_file(std::to_string(index), 1));
  restart_exporter();
  run_for(10s);
  EXPECT_EQ(exporter_->get_statistics().evicted_upload_count, 1200U);
}

TEST_F(ExporterTest, KeepsTheCopyUntilTheTargetReturnsTheRightBytes) {
  start_exporter();
  target_->is_down = true;
  upload_file(file_);
  run_for(10min);
  EXPECT_THAT(exporter_->get_statistics().export_failure, HasSubstr("the target is down"));
  EXPECT_THAT(target_->abort_count, ::testing::AllOf(::testing::Gt(10), ::testing::Lt(40)));
  target_->is_down = false;
  target_->corrupts_objects = true;
  run_for(10min);
  EXPECT_THAT(exporter_->get_statistics().export_failure, HasSubstr("SHA-256"));
  EXPECT_FALSE(is_evicted(file_));
  EXPECT_TRUE(events_.empty());
  target_->corrupts_objects = false;
  run_for(1min);
  EXPECT_TRUE(is_exported(file_) && is_evicted(file_));
}

TEST_F(ExporterTest, AnUnreadableUploadDoesNotDelayTheOthers) {
  upload_file(file_);
  get_disk().get_conditions().unreadable_offset = 500'000;
  start_exporter();
  run_for(5min);
  EXPECT_THAT(exporter_->get_statistics().export_failure, HasSubstr("Input/output error"));
  for (int index = 0; index < 3; ++index) {
    const TestFile file = make_test_file("small", 1000, index);
    upload_file(file);
    run_for(1s);
    EXPECT_TRUE(is_exported(file)) << index;
  }
}

TEST_F(ExporterTest, ReportsAFailingTargetBeforeTheFirstUpload) {
  target_->is_down = true;
  start_exporter();
  run_for(1s);
  EXPECT_THAT(exporter_->get_statistics().export_failure, HasSubstr("the target is down"));
  target_->is_down = false;
  run_for(1min);
  EXPECT_EQ(exporter_->get_statistics().export_failure, "");
}

TEST_F(ExporterTest, EvictsOnlyOnceTheTargetIsExternalAndHasTheObject) {
  const TestFile empty = make_test_file("empty", 0);
  target_->is_external = false;
  start_exporter();
  upload_file(file_);
  upload_file(empty);
  run_for(1min);
  EXPECT_TRUE(is_exported(file_));
  EXPECT_FALSE(is_evicted(file_));
  EXPECT_THAT(exporter_->get_statistics().eviction_warning, HasSubstr("nothing is mounted"));

  // The mounted file system hides the objects in the mount point.
  target_ = std::make_shared<MemoryTarget>();
  restart_exporter();
  run_for(1min);
  EXPECT_TRUE(is_exported(file_) && is_evicted(file_));
  EXPECT_TRUE(is_exported(empty));
  EXPECT_EQ(exporter_->get_statistics().eviction_warning, "");
  EXPECT_EQ(events_.size(), 2U);
}

TEST_F(ExporterTest, AnEvictedUploadIsUnavailableWhileTheTargetIsNotMounted) {
  start_exporter();
  upload_file(file_);
  run_for(1min);
  target_ = std::make_shared<MemoryTarget>();
  target_->is_external = false;
  restart_exporter();
  EXPECT_EQ(read_file(file_).error().cause, ErrorCause::kUnavailable);
}

TEST_F(ExporterTest, EvictsOnlyAfterTwoReplicasHaveTheExportRecord) {
  bool has_quorum = false;
  hooks_.replicate_state = [&](const auto&, const auto&, const storage::Callback<>& done) {
    done(has_quorum ? Expected<>() : make_error(ErrorCause::kUnavailable, "no quorum"));
  };
  hooks_.get_export_delay = [](const auto&) { return 2min; };
  start_exporter();
  upload_file(file_);
  run_for(100s);
  EXPECT_FALSE(is_exported(file_));
  run_for(100s);
  EXPECT_TRUE(is_exported(file_));
  restart_exporter();
  run_for(100s);
  EXPECT_FALSE(is_evicted(file_));
  has_quorum = true;
  run_for(1min);
  EXPECT_TRUE(is_evicted(file_));
}

TEST_F(ExporterTest, RepeatsAnEventWithOneIdUntilItIsAccepted) {
  is_webhook_down_ = true;
  start_exporter();
  upload_file(file_);
  run_for(10s);
  EXPECT_TRUE(is_evicted(file_));
  restart_exporter();
  is_webhook_down_ = false;
  run_for(1min);
  const std::size_t attempt_count = events_.size();
  restart_exporter();
  run_for(1min);
  EXPECT_GT(attempt_count, 2U);
  EXPECT_EQ(events_.size(), attempt_count);
  EXPECT_EQ(count_event_ids(), 1U);
  EXPECT_THAT(events_.back().json, HasSubstr(make_object_key(file_.identity)));

  ASSERT_TRUE(upload_file(file_).is_completed);
  run_for(1s);
  EXPECT_EQ(count_event_ids(), 2U);
  EXPECT_EQ(exporter_->get_statistics().exported_object_count, 0U);
}

TEST_F(ExporterTest, ProbesAFailingWebhookWithOneEventAndKeepsExporting) {
  is_webhook_down_ = true;
  start_exporter();
  for (int index = 0; index < 100; ++index) upload_file(make_test_file(std::to_string(index), 1));
  run_for(1min);
  EXPECT_EQ(exporter_->get_statistics().evicted_upload_count, 100U);
  events_.clear();
  run_for(5min);
  EXPECT_LE(events_.size(), 11U);
  is_webhook_down_ = false;
  run_for(1min);
  EXPECT_EQ(exporter_->get_statistics().webhook_event_count, 100U);
}

TEST_F(ExporterTest, SendsEventsOnceWithoutATarget) {
  target_.reset();
  start_exporter();
  upload_file(file_);
  run_for(1min);
  restart_exporter();
  run_for(1min);
  EXPECT_EQ(events_.size(), 1U);
  EXPECT_FALSE(is_evicted(file_));
}

TEST_F(ExporterTest, ExportsAPrefixAfterSevenIdleDays) {
  get_store().reload_config({.scrub_bytes_per_second = 0});
  start_exporter();
  upload_prefix(file_, 400'000);
  run_for(3 * 24h);
  upload_prefix(file_, 500'000);
  run_for(7 * 24h - 1min);
  EXPECT_TRUE(target_->objects.empty());
  run_for(2min);
  EXPECT_TRUE(is_evicted(file_));
  EXPECT_TRUE(is_prefix(read_file(file_), file_, 500'000));
  EXPECT_TRUE(events_.empty());
  ASSERT_TRUE(upload_file(file_).is_completed);
  run_for(1s);
  EXPECT_TRUE(is_exported(file_));
}

class PrefixExportTest : public ExporterTest {
 protected:
  static constexpr std::uint64_t kPrefixSize = 4 * kMebibyte + 1000;

  PrefixExportTest() {
    config_.partial_idle_time = 1min;
    file_ = make_test_file("file", kPrefixSize + 1);
    upload_prefix(file_, kPrefixSize);
  }

  std::string get_export_key() { return find_record(file_.identity).state.export_record->key; }
  Expected<SharedBytes> read_range(std::uint64_t offset) {
    return wait_for_result<SharedBytes>([&](const auto& callback) {
      get_store().read_record_data(file_.identity, 1, offset, callback);
    });
  }
  // As release 0.1.0 did.
  void export_without_checksums() {
    const std::string key = fmt::format(".partial/{}.{}-of-{}.1", make_object_key(file_.identity),
                                        kPrefixSize, file_.identity.size);
    ASSERT_TRUE(target_->write_object(key, file_.content.view.first(kPrefixSize)));
    ASSERT_TRUE(
        merge_state(file_.identity, {.generation = 1, .export_record = {{kPrefixSize, key}}}));
  }
};

TEST_F(PrefixExportTest, VerifiesEveryRangeOfAnEvictedPrefix) {
  start_exporter();
  run_for(2min);
  ASSERT_TRUE(is_evicted(file_));
  Buffer& object = target_->objects.at(get_export_key());
  for (const std::uint64_t offset : {0UL, 77UL, 4 * kMebibyte, kPrefixSize - 1}) {
    const SharedBytes bytes = read_range(offset).value();
    EXPECT_TRUE(std::ranges::equal(bytes.view, file_.content.view.subspan(offset, bytes.size())));
    object[offset] ^= 1;
    const Expected<SharedBytes> altered = read_range(offset);
    ASSERT_FALSE(altered) << offset;
    EXPECT_EQ(altered.error().cause, ErrorCause::kFailed);
    object[offset] ^= 1;
  }
  EXPECT_TRUE(is_prefix(read_file(file_), file_, kPrefixSize));
}

TEST_F(PrefixExportTest, RefusesAPrefixWhoseChecksumsAreReplacedOrMissing) {
  start_exporter();
  run_for(2min);
  Buffer& object = target_->objects.at(get_export_key());
  const auto checksums = target_->objects.lower_bound(".haul/checksums/");
  ASSERT_THAT(checksums->first, HasSubstr("checksums"));
  object[0] ^= 1;
  std::ranges::copy(compute_sha256(Bytes(object).first(4 * kMebibyte)), checksums->second.begin());
  EXPECT_FALSE(read_range(0));
  target_->objects.erase(checksums);
  EXPECT_FALSE(read_range(0));
}

TEST_F(PrefixExportTest, VerifiesAPrefixAfterAnIndexRebuild) {
  start_exporter();
  run_for(2min);
  close_store();
  get_disk().wipe();
  config_.rebuild_index = true;
  restart_exporter();
  run_for(1min);
  EXPECT_TRUE(is_prefix(read_file(file_), file_, kPrefixSize));
  target_->objects.at(get_export_key()).back() ^= 1;
  EXPECT_FALSE(read_file(file_));
}

TEST_F(PrefixExportTest, ReadsAPrefixThatWasEvictedWithoutChecksums) {
  export_without_checksums();
  ASSERT_TRUE(wait_for_result<storage::UploadRecord>(
      [&](const auto& callback) { get_store().drop_data(file_.identity, 1, true, callback); }));
  start_exporter();
  run_for(2min);
  ASSERT_TRUE(is_evicted(file_));
  EXPECT_TRUE(is_prefix(read_file(file_), file_, kPrefixSize));
}

TEST_F(PrefixExportTest, AddsChecksumsToAnOlderExportBeforeItEvicts) {
  export_without_checksums();
  target_->objects.at(get_export_key()).back() ^= 1;
  start_exporter();
  run_for(2min);
  ASSERT_TRUE(is_evicted(file_));
  EXPECT_TRUE(is_prefix(read_file(file_), file_, kPrefixSize));
  target_->objects.at(get_export_key()).back() ^= 1;
  EXPECT_FALSE(read_file(file_));
}

TEST_F(PrefixExportTest, ComputesNoChecksumsFromAnOlderExportWhenTheCopyIsDamaged) {
  export_without_checksums();
  const std::string old_key = get_export_key();
  ASSERT_TRUE(get_disk().flip_bit("data-"));
  get_store().reload_config({.scrub_bytes_per_second = 0});
  start_exporter();
  run_for(5min);
  EXPECT_EQ(get_export_key(), old_key);
}

TEST_F(ExporterTest, LosesNothingToAPowerLossAtAnyStep) {
  start_exporter();
  for (int step_count = 0; step_count < 80; ++step_count) {
    const TestFile file = make_test_file("file", 1000, step_count);
    upload_file(file);
    for (int step = 0; step < step_count; ++step) run_step(get_time() + 10ms);
    restart_exporter();
    ASSERT_TRUE(is_content(read_file(file), file)) << step_count;
    run_for(2s);
    ASSERT_TRUE(is_exported(file) && is_evicted(file)) << step_count;
  }
  EXPECT_EQ(count_event_ids(), 80U);
}

TEST_F(ExporterTest, RebuildsVersionsAndRemovalsFromTheTarget) {
  start_exporter();
  const TestFile second = make_test_file(file_.identity.name, 100, 2);
  const TestFile removed = make_test_file("removed", 100);
  for (const TestFile& file : {file_, second, file_, removed}) {
    upload_file(file);
    run_for(1s);
  }
  ASSERT_TRUE(remove_file(removed));
  run_for(1s);
  target_->objects[make_manifest_key({})] = {1, 2, 3};
  events_.clear();

  close_store();
  get_disk().wipe();
  config_.rebuild_index = true;
  target_->is_down = true;
  restart_exporter();
  run_for(10s);
  EXPECT_TRUE(exporter_->get_statistics().is_rebuilding);
  EXPECT_EQ(read_file(second).error().cause, ErrorCause::kUnavailable);
  EXPECT_THAT(upload_file(second).failure.value_or(storage::FailedReply()).error.message,
              HasSubstr("rebuilding"));
  target_->is_down = false;
  run_for(1min);
  EXPECT_FALSE(exporter_->get_statistics().is_rebuilding);
  EXPECT_TRUE(is_content(read_version({"truck", file_.identity.name}), file_));
  EXPECT_TRUE(is_content(read_file(second), second));
  EXPECT_EQ(read_file(removed).error().cause, ErrorCause::kNotFound);
  EXPECT_TRUE(events_.empty());
}

}  // namespace
}  // namespace haul::exporter
