// The store on a real disk, without a network. See
// journal/figures-0.1.1.md.
//
//   storage_benchmark hash
//   storage_benchmark DIRECTORY [NAME=NUMBER...]     The names are the fields of Options.
#include <algorithm>
#include <ctime>
#include <deque>
#include <map>
#include <thread>

#include "os/runtime/thread_disk.h"
#include "server/storage/parallel_sha256.h"
#include "server/storage/store.h"

namespace haul::storage {
namespace {

constexpr std::size_t kChunkSize = 16 * kKibibyte;  // One TLS record.
constexpr Attempt kAttempt{.ordinal = {1}};
constexpr std::uint64_t kMaxUnreleasedBytes = 256 * kMebibyte;
constexpr std::uint64_t kMaxUploadUnreleasedBytes = 16 * kMebibyte;

struct Options {
  double upload_count = 400;  // At a time.
  double file_size = 64e6;
  double file_count = 1e12;
  double seconds = 5;
  double gbit_per_s = 1000;  // Offered by all uploads together.
  double sync_ms = 0;        // Added to every sync, to imitate a slower device.
};

Expected<Options> parse_options(std::span<char*> arguments) {
  Options options;
  const std::map<std::string, double*> fields{
      {"upload_count", &options.upload_count}, {"file_size", &options.file_size},
      {"file_count", &options.file_count},     {"seconds", &options.seconds},
      {"gbit_per_s", &options.gbit_per_s},     {"sync_ms", &options.sync_ms}};
  for (const std::string argument : arguments) {
    const std::size_t separator = argument.find('=');
    const auto field = fields.find(argument.substr(0, separator));
    if (separator == std::string::npos || field == fields.end()) {
      return make_error(ErrorCause::kInvalidArgument, "unknown option '{}'", argument);
    }
    *field->second = std::stod(argument.substr(separator + 1));
  }
  return options;
}

double read_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

class SlowFile final : public File {
 public:
  SlowFile(std::shared_ptr<File> file, Duration delay) : file_(std::move(file)), delay_(delay) {}
  Expected<> read(std::uint64_t offset, MutableBytes output) override {
    return file_->read(offset, output);
  }
  Expected<> write(std::uint64_t offset, Bytes data) override { return file_->write(offset, data); }
  Expected<> sync() override {
    std::this_thread::sleep_for(delay_);
    return file_->sync();
  }
  Expected<> punch_hole(std::uint64_t offset, std::uint64_t length) override {
    return file_->punch_hole(offset, length);
  }
  Expected<std::uint64_t> get_size() override { return file_->get_size(); }

 private:
  std::shared_ptr<File> file_;
  Duration delay_;
};

// Concurrent syncs do not delay each other.
class SlowDisk final : public Disk, private FileSystem {
 public:
  SlowDisk(std::unique_ptr<Disk> disk, Duration delay)
      : files_(disk->get_file_system()), delay_(delay), disk_(std::move(disk)) {}
  ~SlowDisk() override { disk_.reset(); }  // Waits for the jobs, which use this object.
  FileSystem& get_file_system() override { return *this; }
  void submit(std::function<void()> job, std::function<void()> completion) override {
    disk_->submit(std::move(job), std::move(completion));
  }

 private:
  Expected<std::shared_ptr<File>> create_file(const std::string& name) override {
    return files_.create_file(name).map([this](const auto& file) -> std::shared_ptr<File> {
      return std::make_shared<SlowFile>(file, delay_);
    });
  }
  Expected<std::shared_ptr<File>> open_file(const std::string& name) override {
    return files_.open_file(name);
  }
  Expected<> rename_file(const std::string& old_name, const std::string& new_name) override {
    return files_.rename_file(old_name, new_name);
  }
  Expected<> remove_file(const std::string& name) override { return files_.remove_file(name); }
  Expected<std::vector<std::string>> list_files() override { return files_.list_files(); }
  Expected<> sync_directory() override {
    std::this_thread::sleep_for(delay_);
    return files_.sync_directory();
  }
  Expected<DiskSpace> get_space() override { return files_.get_space(); }

  FileSystem& files_;
  Duration delay_;
  std::unique_ptr<Disk> disk_;
};

// Uploads that append in turn, within the offered rate and a server's limits on unsynced bytes.
// Each is followed by a new one when it completes.
class Load final : public Task {
 public:
  Load(const Options& options, Store& store)
      : options_(options), store_(store), uploads_(options.upload_count) {
    Buffer content(options.file_size);
    SeededRandom(1).fill_bytes(content);
    sha256_ = compute_sha256(content);
    content_ = SharedBytes::take(std::move(content));
    start_time_ = runtime::read_clock();
    start_cpu_seconds_ = read_cpu_seconds();
    for (std::size_t index = 0; index < uploads_.size(); ++index) open_upload(index);
  }

  void process(TimePoint now) override {
    now_ = now;
    const double allowed_bytes = to_seconds(now - start_time_) * options_.gbit_per_s * 1e9 / 8;
    while (!ready_indexes_.empty() && static_cast<double>(sent_bytes_) < allowed_bytes &&
           unreleased_bytes_ < kMaxUnreleasedBytes) {
      const std::size_t index = ready_indexes_.front();
      ready_indexes_.pop_front();
      uploads_[index].is_queued = false;
      append_chunk(index);
    }
  }
  [[nodiscard]] TimePoint get_next_deadline() const override { return now_ + 1ms; }

  [[nodiscard]] bool is_finished() const {
    return error_ || static_cast<double>(latencies_.size()) >= options_.file_count ||
           to_seconds(now_ - start_time_) >= options_.seconds;
  }

  // Latency is from the last byte of a file to its completion.
  Expected<> print_result() {
    if (error_) return make_unexpected(*error_);
    const double seconds = to_seconds(runtime::read_clock() - start_time_);
    const double gigabytes =
        1e-9 * static_cast<double>(store_.get_statistics().committed_byte_count);
    std::ranges::sort(latencies_);
    const auto get_latency_ms = [&](std::size_t percent) {
      return latencies_.empty() ? 0
                                : 1e3 * to_seconds(latencies_[latencies_.size() * percent / 100]);
    };
    fmt::print("{:.2f} Gbit/s, {:.3f} CPU-s/GB, {:.0f} files/s, p50 {:.1f} ms, p99 {:.1f} ms\n",
               8 * gigabytes / seconds, (read_cpu_seconds() - start_cpu_seconds_) / gigabytes,
               static_cast<double>(latencies_.size()) / seconds, get_latency_ms(50),
               get_latency_ms(99));
    return {};
  }

 private:
  struct Upload {
    upload::VersionKey key;
    std::unique_ptr<CopyWriter> writer;
    std::uint64_t sent_offset = 0;
    std::uint64_t unreleased_bytes = 0;
    TimePoint last_append_time;
    bool is_queued = false;
  };

  void open_upload(std::size_t index) {
    if (static_cast<double>(opened_count_) >= options_.file_count) return;
    Upload& upload = uploads_[index];
    upload.sent_offset = 0;
    upload.key = {
        fmt::format("truck-{}", index), fmt::format("camera/{:09}.bin", ++opened_count_), {1}};
    upload.writer = store_.open_writer(
        upload.key, {.latest_attempt = kAttempt, .expected_size = content_.size()},
        [this, index](const WriterEvent& event) { handle_event(index, event); });
    queue_upload(index);
  }

  void handle_event(std::size_t index, const WriterEvent& event) {
    if (const auto* failed = std::get_if<WriterFailed>(&event)) {
      error_ = failed->error;
    } else if (const auto* released = std::get_if<BytesReleased>(&event)) {
      unreleased_bytes_ -= released->byte_count;
      uploads_[index].unreleased_bytes -= released->byte_count;
      queue_upload(index);
    }
  }

  void seal_upload(std::size_t index) {
    store_.seal_copy(
        uploads_[index].key,
        {.latest_attempt = kAttempt,
         .seal = {{content_.size(), sha256_}},
         .completions = {{kAttempt}}},
        [this, index](const Expected<UploadRecord>& record) {
          if (!record) error_ = record.error();
          latencies_.push_back(runtime::read_clock() - uploads_[index].last_append_time);
          open_upload(index);
        });
  }

  void queue_upload(std::size_t index) {
    Upload& upload = uploads_[index];
    if (upload.sent_offset < content_.size() &&
        upload.unreleased_bytes < kMaxUploadUnreleasedBytes &&
        !std::exchange(upload.is_queued, true)) {
      ready_indexes_.push_back(index);
    }
  }

  void append_chunk(std::size_t index) {
    Upload& upload = uploads_[index];
    const std::size_t size = std::min(kChunkSize, content_.size() - upload.sent_offset);
    upload.writer->append_data(upload.sent_offset, content_.slice(upload.sent_offset, size),
                               std::nullopt);
    upload.sent_offset += size;
    upload.unreleased_bytes += size;
    upload.last_append_time = now_;
    sent_bytes_ += size;
    unreleased_bytes_ += size;
    if (upload.sent_offset == content_.size()) seal_upload(index);
    queue_upload(index);
  }

  Options options_;
  Store& store_;
  SharedBytes content_;
  Sha256Digest sha256_{};
  std::vector<Upload> uploads_;
  std::deque<std::size_t> ready_indexes_;
  std::uint64_t opened_count_ = 0;
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t unreleased_bytes_ = 0;
  std::vector<Duration> latencies_;
  std::optional<Error> error_;
  TimePoint start_time_;
  TimePoint now_;
  double start_cpu_seconds_ = 0;
};

Expected<> measure_ingest(const std::filesystem::path& directory, const Options& options) {
  runtime::EventLoop loop;
  auto real_disk = runtime::open_thread_disk(loop, directory);
  HAUL_TRY(real_disk);
  SlowDisk disk(std::move(*real_disk), from_seconds(options.sync_ms / 1e3));
  SecureRandom random;
  const auto opened = Store::open({}, disk, random, runtime::read_clock(), std::time(nullptr));
  HAUL_TRY(opened);
  Store& store = **opened;
  Load load(options, store);
  const auto load_task = loop.add_task(load, runtime::TaskPhase::kInput);
  const auto store_task = loop.add_task(store);
  loop.run_until([&] { return load.is_finished(); });
  return load.print_result();
}

void measure_hashing() {
  constexpr std::size_t kPieceSize = 260'000;
  constexpr std::size_t kTotalSize = 1'000'000'000;
  for (const std::size_t stream_count : {1, 2, 3, 4, 8, 12, 16, 24, 48}) {
    const Buffer content(stream_count * kPieceSize, 1);
    std::vector<Sha256State> states(stream_count);
    std::vector<HashUpdate> updates;
    updates.reserve(stream_count);
    for (Sha256State& state : states) {
      updates.push_back({&state, Bytes(content).subspan(updates.size() * kPieceSize, kPieceSize)});
    }
    const double start = read_cpu_seconds();
    for (std::size_t size = 0; size < kTotalSize; size += content.size()) update_hashes(updates);
    fmt::print("{} streams: {:.3f} CPU-s/GB\n", stream_count, read_cpu_seconds() - start);
  }
}

Expected<> run_benchmark(std::span<char*> arguments) {
  if (arguments.empty())
    return make_error(ErrorCause::kInvalidArgument, "expected 'hash' or a directory");
  if (std::string_view(arguments[0]) != "hash") {
    return parse_options(arguments.subspan(1)).and_then([&](const Options& options) {
      return measure_ingest(arguments[0], options);
    });
  }
  measure_hashing();
  return {};
}

}  // namespace
}  // namespace haul::storage

int main(int argc, char** argv) {
  const auto result = haul::storage::run_benchmark(std::span(argv, argc).subspan(1));
  if (!result) fmt::print(stderr, "{}\n", result.error().message);
  return result ? 0 : 1;
}
