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
  store_->set_reply_sink(
      [this](const IngestReply& reply) { logs_[reply.writer_id].record_reply(reply); });
  return {};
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

WriterId StoreHarness::open_writer(const OpenRequest& request) {
  store_->handle_request({++last_writer_id_, request});
  return last_writer_id_;
}

WriterId StoreHarness::open_replica_writer(const UploadIdentity& identity,
                                           std::uint64_t generation) {
  store_->open_replica_writer(
      ++last_writer_id_, identity, generation,
      [this](const IngestReply& reply) { logs_[reply.writer_id].record_reply(reply); });
  return last_writer_id_;
}

void StoreHarness::append_range(WriterId writer_id, const TestFile& file, std::uint64_t begin,
                                std::uint64_t end) {
  constexpr std::uint64_t kChunkSize = 100'000;
  logs_[writer_id].unreleased_bytes += end - begin;
  for (; begin < end; begin += kChunkSize) {
    store_->handle_request(
        {writer_id,
         AppendRequest{begin, file.content.slice(begin, std::min(kChunkSize, end - begin))}});
  }
}

WriterLog StoreHarness::upload_prefix(const TestFile& file, std::uint64_t size) {
  const WriterId writer_id = open_writer({file.identity});
  append_range(writer_id, file, 0, size);
  const WriterLog& log = get_log(writer_id);
  run_until([&] {
    return log.is_ended() || (size < file.identity.size && log.committed_offset >= size);
  });
  close_writer(writer_id);
  return log;
}

UploadRecord StoreHarness::find_record(const UploadIdentity& identity) {
  return wait_for_result<UploadRecord>([&](auto done) { store_->find_record(identity, done); })
      .value();
}

Expected<UploadRecord> StoreHarness::merge_state(const UploadIdentity& identity,
                                                 const UploadState& state) {
  return wait_for_result<UploadRecord>(
      [&](auto done) { store_->merge_state(identity, state, done); });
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

Expected<Buffer> StoreHarness::read_version(const VersionQuery& query) {
  const auto entry =
      wait_for_result<CatalogEntry>([&](auto done) { store_->find_version(query, done); });
  HAUL_TRY(entry);
  Buffer content;
  while (content.size() < entry->committed_offset) {
    const auto bytes = wait_for_result<SharedBytes>(
        [&](auto done) { store_->read_data(*entry, content.size(), done); });
    HAUL_TRY(bytes);
    Encoder(content).write_raw(bytes->view);
  }
  return content;
}

Expected<Buffer> StoreHarness::read_file(const TestFile& file) {
  return read_version({file.identity.truck, file.identity.name, file.identity.sha256, true});
}

Expected<> StoreHarness::remove_file(const TestFile& file) {
  return wait_for_result<void>([&](auto done) {
    store_->remove_upload(file.identity.truck, file.identity.name, file.identity.sha256, done);
  });
}

}  // namespace haul::storage::testing
