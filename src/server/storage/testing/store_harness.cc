#include "server/storage/testing/store_harness.h"

#include <algorithm>

namespace haul::storage::testing {

StoreHarness::StoreHarness(std::uint64_t seed, const StoreConfig& config)
    : config_(config), random_(seed), disk_(seed) {
  HAUL_CHECK(open_store());
}

Expected<> StoreHarness::open_store() {
  auto store = Store::open(config_, disk_, random_, now_, now_.time_since_epoch() / 1s);
  HAUL_TRY(store);
  store_ = std::move(*store);
  store_->add_observer([this](const UploadRecord& record) {
    const auto [begin, end] = writer_ids_.equal_range(record.key);
    for (auto entry = begin; entry != end; ++entry) {
      logs_[entry->second].committed_offset = record.copy.get_intact_size();
    }
  });
  return {};
}

void StoreHarness::close_store() {
  writers_.clear();
  writer_ids_.clear();
  store_.reset();
}

void StoreHarness::restart_after_power_loss() {
  close_store();
  disk_.lose_power();
  HAUL_CHECK(open_store());
}

bool StoreHarness::run_step(TimePoint limit) {
  std::vector<Task*> tasks = extra_tasks_;
  tasks.insert(tasks.end(), {&disk_, store_.get()});
  TimePoint deadline = kNever;
  for (const Task* task : tasks) deadline = std::min(deadline, task->get_next_deadline());
  now_ = std::clamp(deadline, now_, limit);
  if (deadline > limit) return false;
  for (Task* task : tasks) task->process(now_);
  return true;
}

void StoreHarness::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool StoreHarness::run_until(const std::function<bool()>& is_done, Duration timeout) {
  const TimePoint limit = now_ + timeout;
  while (!is_done()) {
    if (!run_step(limit)) return false;
  }
  return true;
}

StoreHarness::WriterId StoreHarness::open_writer(const TestFile& file, WriterPurpose purpose) {
  WriteLog& log = logs_[++last_writer_id_];
  writer_ids_.emplace(file.key, last_writer_id_);
  writers_[last_writer_id_] = store_->open_writer(
      file.key, file.make_open_state(),
      [&log](const WriterEvent& event) {
        if (const auto* released = std::get_if<BytesReleased>(&event)) {
          HAUL_CHECK(released->byte_count <= log.unreleased_bytes);
          log.unreleased_bytes -= released->byte_count;
        } else if (const auto* opened = std::get_if<WriterOpened>(&event)) {
          HAUL_CHECK(!log.append_offset && !log.failure);
          log.append_offset = opened->append_offset;
        } else {
          log.failure = std::get<WriterFailed>(event).error;
        }
      },
      purpose);
  return last_writer_id_;
}

void StoreHarness::append_range(WriterId writer_id, const TestFile& file, std::uint64_t begin,
                                std::uint64_t end, std::optional<Sha256State> base_state) {
  constexpr std::uint64_t kChunkSize = 100'000;
  logs_[writer_id].unreleased_bytes += end - begin;
  if (begin < end && std::exchange(logs_[writer_id].appended_end, end) != begin && !base_state) {
    base_state.emplace().update(file.content.view.first(begin));
  }
  for (std::uint64_t offset = begin; offset < end; offset += kChunkSize) {
    writers_.at(writer_id)->append_data(
        offset, file.content.slice(offset, std::min(kChunkSize, end - offset)),
        offset == begin ? base_state : std::nullopt);
  }
}

void StoreHarness::seal_file(WriterId writer_id, const TestFile& file) {
  store_->seal_copy(file.key, file.make_complete_state(),
                    [&log = logs_[writer_id]](const Expected<UploadRecord>& record) {
                      log.is_completed = record && record->copy.is_verified();
                      if (!record && !log.failure) log.failure = record.error();
                    });
}

WriteLog StoreHarness::upload_prefix(const TestFile& file, std::uint64_t size) {
  const WriterId writer_id = open_writer(file);
  append_range(writer_id, file, 0, size);
  merge_state(file.key, {});
  close_writer(writer_id);
  return get_log(writer_id);
}

WriteLog StoreHarness::upload_file(const TestFile& file) {
  const WriterId writer_id = open_writer(file);
  const WriteLog& log = get_log(writer_id);
  append_range(writer_id, file, 0, file.content.size());
  // An empty file needs no writer, so only this wait submits it to the admission.
  if (file.seal.size == 0) run_until([&] { return log.append_offset || log.failure; });
  if (!log.failure) seal_file(writer_id, file);
  run_until([&] { return log.is_ended(); });
  close_writer(writer_id);
  return log;
}

UploadRecord StoreHarness::find_record(const upload::VersionKey& key) {
  return wait_for_result<UploadRecord>([&](auto done) { store_->find_record(key, done); }).value();
}

Expected<UploadRecord> StoreHarness::merge_state(const upload::VersionKey& key,
                                                 const UploadState& state) {
  return wait_for_result<UploadRecord>([&](auto done) { store_->merge_state(key, state, done); });
}

std::vector<UploadRecord> StoreHarness::scan_records(ScanQuery query) {
  std::vector<UploadRecord> records;
  do {
    const ScanPage page =
        wait_for_result<ScanPage>([&](auto done) { store_->scan_records(query, done); }).value();
    records.insert(records.end(), page.records.begin(), page.records.end());
    query.after = page.next;
  } while (query.after);
  return records;
}

Expected<SharedBytes> StoreHarness::read_copy(const upload::VersionKey& key, std::uint64_t offset) {
  return wait_for_result<SharedBytes>([&](auto done) { store_->read_copy(key, offset, done); });
}

Expected<Buffer> StoreHarness::read_file(const TestFile& file) {
  const Copy copy = find_record(file.key).copy;
  if (copy.is_absent()) return make_error(ErrorCause::kNotFound, "the store has no copy");
  Buffer content;
  while (content.size() < copy.get_stored_size()) {
    const Expected<SharedBytes> bytes = read_copy(file.key, content.size());
    HAUL_TRY(bytes);
    Encoder(content).write_raw(bytes->view);
  }
  return content;
}

Expected<UploadRecord> StoreHarness::remove_file(const TestFile& file, bool keeps_objects) {
  return merge_state(file.key, find_record(file.key).state.make_tombstone(keeps_objects));
}

}  // namespace haul::storage::testing
