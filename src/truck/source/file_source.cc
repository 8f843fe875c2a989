#include "truck/source/file_source.h"

#include <fcntl.h>

#include "truck/source/hashing_reader.h"
#include "truck/source/posix_file.h"
#include "upload/protocol/recording.h"

namespace haul::upload {
namespace {

struct OpenedPath {
  FileDescriptor descriptor;
  FileStat stat;
};

Expected<OpenedPath> open_path(const std::string& path) {
  // O_NONBLOCK keeps a FIFO from blocking the call; it has no effect on a regular file.
  FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOCTTY | O_NONBLOCK));
  if (!descriptor.is_valid()) return make_file_error("read", path);
  const auto stat = read_stat_at(descriptor.get(), "", path);
  HAUL_TRY(stat);
  if (!*stat) return make_error(ErrorCause::kFailed, "cannot read {}: not a regular file", path);
  return OpenedPath{std::move(descriptor), **stat};
}

// The files of /proc have a size of 0, whatever their content.
Expected<> check_end_of_file(const OpenedPath& file, const std::string& path) {
  std::array<std::uint8_t, 1> byte{};
  const Expected<std::size_t> size = read_at(file.descriptor, file.stat.size, byte, path);
  HAUL_TRY(size);
  if (*size == 0) return {};
  return make_error(ErrorCause::kContentMismatch,
                    "{} has bytes beyond its size={}: it grows, or is not a stored file; send it "
                    "as standard input",
                    path, file.stat.size);
}

// Opens its path for each call, and fails unless the file there is unmodified.
class UnmodifiedFile final : public ReadableFile {
 public:
  UnmodifiedFile(std::string path, const FileStat& stat) : path_(std::move(path)), stat_(stat) {}

  Expected<FileStat> read_stat() override {
    return open_unmodified().map([](const OpenedPath& file) { return file.stat; });
  }

  Expected<std::size_t> read(std::uint64_t offset, MutableBytes output) override {
    const Expected<OpenedPath> file = open_unmodified();
    HAUL_TRY(file);
    return read_at(file->descriptor, offset, output, path_);
  }

 private:
  [[nodiscard]] Expected<OpenedPath> open_unmodified() const {
    Expected<OpenedPath> file = open_path(path_);
    if (!file && file.error().cause == ErrorCause::kNotFound) {
      return make_error(ErrorCause::kContentMismatch,
                        "{} was renamed or deleted during its upload, and may have changed", path_);
    }
    if (!file || is_unmodified(file->stat, stat_)) return file;
    return make_error(ErrorCause::kContentMismatch, "{} changed during its upload: {}", path_,
                      describe_change(file->stat));
  }

  [[nodiscard]] std::string describe_change(const FileStat& stat) const {
    if (!is_same_file(stat, stat_)) return "it was replaced";
    if (stat.size != stat_.size) return fmt::format("size={}, expected {}", stat.size, stat_.size);
    return "it has a new modification time";
  }

  std::string path_;
  FileStat stat_;
};

// Owned by the jobs of the hashing pass, and then by the source.
struct HashedFile {
  HashedFile(const FileSourceOptions& options, const FileStat& file_stat,
             const BlockingExecutor& executor)
      : name(options.name),
        stat(file_stat),
        file(std::make_shared<UnmodifiedFile>(options.path, stat)),
        jobs(executor),
        reader(file, options.path, executor, stat.size, {}, [this] {
          if (ready_handler) ready_handler();
        }) {}

  std::string name;
  FileStat stat;
  std::shared_ptr<ReadableFile> file;
  JobScope jobs;
  std::function<void()> ready_handler;
  HashingReader reader;
};

class FileSource final : public CheckedFileSource {
 public:
  explicit FileSource(std::shared_ptr<HashedFile> file)
      : CheckedFileSource(
            file->name, {file->stat.size, file->reader.get_end_state().compute_digest()},
            file->stat.modification_time_ns,
            find_recording_start({file->stat.birth_time_ns, file->stat.modification_time_ns})),
        file_(std::move(file)) {}

  Expected<Bytes> read(std::uint64_t offset) override { return file_->reader.read(offset); }
  void prefetch(std::uint64_t offset) override { file_->reader.load_block(offset); }
  void release_before(std::uint64_t offset) override { file_->reader.release_before(offset); }
  void release_buffers() override { release_before(get_seal().size); }
  void set_ready_handler(const std::function<void()>& handler) override {
    file_->ready_handler = handler;
  }
  void check_unmodified(std::function<void(const Expected<>&)> handler) override {
    file_->jobs.submit_job(
        [file = file_->file] { return file->read_stat().map([](const FileStat&) {}); },
        std::move(handler));
  }

 private:
  std::shared_ptr<HashedFile> file_;
};

void continue_hashing(const std::shared_ptr<HashedFile>& file, const FileSourceHandler& handler) {
  if (file->reader.get_hashed_size() == file->stat.size) {
    return handler(std::make_shared<FileSource>(file));
  }
  file->reader.hash_bytes(file->stat.size, /*caches_bytes=*/false,
                          [file, handler](const Expected<FileStat>& stat) {
                            if (!stat) return handler(make_unexpected(stat.error()));
                            continue_hashing(file, handler);
                          });
}

}  // namespace

void open_file_source(FileSourceOptions options, const BlockingExecutor& executor,
                      FileSourceHandler handler) {
  const auto stat = std::make_shared<Expected<FileStat>>();
  auto job = [stat, path = options.path] {
    *stat = open_path(path).and_then([&](const OpenedPath& file) -> Expected<FileStat> {
      HAUL_TRY(check_file_size(path, file.stat.size));
      HAUL_TRY(check_end_of_file(file, path));
      return file.stat;
    });
  };
  executor(std::move(job),
           [stat, executor, options = std::move(options), handler = std::move(handler)] {
             if (!*stat) return handler(make_unexpected(stat->error()));
             continue_hashing(std::make_shared<HashedFile>(options, **stat, executor), handler);
           });
}

}  // namespace haul::upload
