// What the index costs after many uploads were stored, exported and evicted. See
// journal/figures-0.1.1.md.
//
//   index_growth DIRECTORY UPLOAD_COUNT
//
// Fills an empty directory, and then measures queries. Run it again with a count of 0 to measure
// start-up and the memory of a server that only holds the records.
#include <sys/resource.h>

#include <ctime>

#include "os/runtime/thread_disk.h"
#include "server/storage/store.h"

namespace haul::storage {
namespace {

constexpr std::uint64_t kTruckCount = 900;  // Three replicas of 12,000 trucks on 40 servers.
constexpr std::uint64_t kConcurrentUploadCount = 1000;
constexpr std::uint64_t kLookupCount = 1000;

// Most files are empty, since reclamation frees only a few thousand copies a second.
Buffer make_content(std::uint64_t number) { return number % 16 == 0 ? encode(number) : Buffer(); }

upload::Seal make_seal(std::uint64_t number) {
  const Buffer content = make_content(number);
  return {content.size(), compute_sha256(content)};
}

upload::VersionKey make_version_key(std::uint64_t number) {
  return {fmt::format("truck-{:05}", number % kTruckCount), fmt::format("camera/{:09}.bin", number),
          upload::derive_upload_id(make_seal(number))};
}

std::uint64_t measure_index_bytes(const std::filesystem::path& directory) {
  std::uint64_t byte_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (!entry.path().filename().native().starts_with("index-")) continue;
    std::error_code error;  // A merge may have removed the file.
    const std::uint64_t size = entry.file_size(error);
    if (!error) byte_count += size;
  }
  return byte_count;
}

// Takes each upload through the steps of a server with an export target.
class Workload {
 public:
  Workload(Store& store, std::uint64_t upload_count) : store_(store), upload_count_(upload_count) {
    for (std::uint64_t index = 0; index < kConcurrentUploadCount; ++index) start_upload();
  }

  [[nodiscard]] std::uint64_t get_finished_count() const { return finished_count_; }

 private:
  void start_upload() {
    if (started_count_ == upload_count_) return;
    const std::uint64_t number = ++started_count_;
    const upload::VersionKey key = make_version_key(number);
    const upload::Seal seal = make_seal(number);
    UploadState state{.latest_attempt = {upload::Ordinal::create(1, number % 1000).value()},
                      .expected_size = seal.size,
                      .modification_time_ns = store_.get_unix_seconds() * 1'000'000'000};
    const auto writer = store_.open_writer(key, state, [](const WriterEvent&) {});
    writer->append_data(0, SharedBytes::take(make_content(number)), std::nullopt);
    state.seal = seal;
    state.completions = {{state.latest_attempt, store_.get_unix_seconds()}};
    store_.seal_copy(key, state, [this, seal](const Expected<UploadRecord>& record) {
      export_upload(record.value(), seal);
    });
  }

  void export_upload(const UploadRecord& record, const upload::Seal& seal) {
    const ExportRecord object{
        .key = fmt::format("{}/{}@{}", record.key.truck, record.key.name, to_hex(seal.sha256)),
        .is_copy = true,
        .attempt = record.state.latest_attempt,
        .size = seal.size,
        .sha256 = seal.sha256,
        .tag = to_hex(record.key.upload_id)};
    store_.merge_state(
        record.key, {.exports = {object}},
        [this](const Expected<UploadRecord>& exported) { evict_copy(exported.value()); });
  }

  void evict_copy(const UploadRecord& exported) {
    store_.begin_eviction(exported.key);
    store_.drop_copy(exported, DropReason::kEvicted, [this](const Expected<UploadRecord>& record) {
      HAUL_CHECK(record && record->copy.get_stored_size() == 0);
      store_.mark_processed(*record, [this](const Expected<>&) {
        ++finished_count_;
        start_upload();
      });
    });
  }

  Store& store_;
  std::uint64_t upload_count_;
  std::uint64_t started_count_ = 0;
  std::uint64_t finished_count_ = 0;
};

template <typename Operation>
double measure_seconds(Operation operation) {
  const TimePoint start = runtime::read_clock();
  operation();
  return to_seconds(runtime::read_clock() - start);
}

void measure_queries(runtime::EventLoop& loop, Store& store) {
  const std::uint64_t record_count = store.get_statistics().complete_upload_count;
  SeededRandom random(1);
  const double lookup_seconds = measure_seconds([&] {
    for (std::uint64_t index = 0; index < kLookupCount; ++index) {
      const upload::VersionKey key = make_version_key(1 + random.draw_below(record_count));
      bool is_done = false;
      store.scan_records({.truck = key.truck, .name = key.name},
                         [&](const Expected<ScanPage>& page) {
                           HAUL_CHECK(page && page->records.at(0).key == key);
                           is_done = true;
                         });
      loop.run_until([&] { return is_done; });
    }
  });
  std::uint64_t listed_count = 0;
  const double list_seconds = measure_seconds([&] {
    ScanQuery query;
    do {
      bool is_done = false;
      store.scan_records(query, [&](const Expected<ScanPage>& page) {
        listed_count += page.value().records.size();
        query.after = page->next;
        is_done = true;
      });
      loop.run_until([&] { return is_done; });
    } while (query.after);
  });
  HAUL_CHECK(listed_count == record_count);
  fmt::print("{} records: find {:.2f} ms, list {:.1f} s\n", record_count,
             1e3 * lookup_seconds / kLookupCount, list_seconds);
}

Expected<> run_benchmark(const std::filesystem::path& directory, std::uint64_t upload_count) {
  runtime::EventLoop loop;
  const auto disk = runtime::open_thread_disk(loop, directory);
  HAUL_TRY(disk);
  SecureRandom random;
  const TimePoint start = runtime::read_clock();
  const auto store = Store::open({}, **disk, random, start, std::time(nullptr));
  HAUL_TRY(store);
  fmt::print("start-up {:.2f} s\n", to_seconds(runtime::read_clock() - start));
  const auto task = loop.add_task(**store);

  const Workload workload(**store, upload_count);
  std::uint64_t peak_bytes = 0;
  double summed_bytes_per_record = 0;
  std::uint64_t sample_count = 0;
  const double fill_seconds = measure_seconds([&] {
    while (workload.get_finished_count() < upload_count) {
      const std::uint64_t next_count =
          std::min(upload_count, workload.get_finished_count() + upload_count / 1000 + 1);
      loop.run_until([&] { return workload.get_finished_count() >= next_count; });
      const std::uint64_t byte_count = measure_index_bytes(directory);
      peak_bytes = std::max(peak_bytes, byte_count);
      if (next_count < upload_count / 2) continue;
      summed_bytes_per_record += static_cast<double>(byte_count) / static_cast<double>(next_count);
      ++sample_count;
    }
  });
  if (sample_count > 0) {
    fmt::print("fill {:.0f} s, peak index {} MB, mean of the second half {:.0f} bytes per record\n",
               fill_seconds, peak_bytes / 1'000'000,
               summed_bytes_per_record / static_cast<double>(sample_count));
  }
  measure_queries(loop, **store);
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  fmt::print("index {} MB, peak memory {} MiB\n", measure_index_bytes(directory) / 1'000'000,
             usage.ru_maxrss / 1024);
  return {};
}

}  // namespace
}  // namespace haul::storage

int main(int argc, char** argv) {
  if (argc != 3) {
    fmt::print(stderr, "usage: index_growth DIRECTORY UPLOAD_COUNT\n");
    return 2;
  }
  const auto result = haul::storage::run_benchmark(argv[1], std::stoull(argv[2]));
  if (!result) fmt::print(stderr, "{}\n", result.error().message);
  return result ? 0 : 1;
}
