#include "truck/source/file_source.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <bit>
#include <map>
#include <optional>
#include <vector>

#include "base/file_descriptor.h"

namespace haul::upload {
namespace {

constexpr std::uint64_t kMinBlockSize = 256 * kKibibyte;
constexpr std::uint64_t kMaxBlockCount = 65'536;
// Blocks of 64 MiB, of which a source holds four.
constexpr std::uint64_t kMaxFileSize = std::uint64_t{4096} * kGibibyte;
constexpr std::uint64_t kReadAheadSize = 2 * kMebibyte;
// One job of the hashing pass; short enough that reads of other files get their turn.
constexpr std::uint64_t kHashStepSize = 16 * kMebibyte;

using ChainingValue = decltype(Sha256State::words);

// The result of the hashing pass; immutable afterwards, so worker threads share it.
struct FileDigests {
  FileSourceOptions options;
  FileVersion version;
  std::uint64_t block_size = 0;
  // The SHA-256 state before each block. Hashing a block must lead to the next one, or to `sha256`,
  // so the block digests cost no second hash and cannot disagree with the upload's identity.
  std::vector<ChainingValue> chaining_values;
  Sha256Digest sha256{};
};

tl::unexpected<Error> make_file_error(const FileSourceOptions& options) {
  return make_system_error(errno == ENOENT ? ErrorCause::kNotFound : ErrorCause::kFailed,
                           "cannot read {}", options.path);
}

tl::unexpected<Error> make_change_error(const FileSourceOptions& options, std::string_view detail) {
  return make_error(ErrorCause::kFailed, "{} changed during its upload: {}", options.path, detail);
}

FileDescriptor open_descriptor(const FileSourceOptions& options) {
  // O_NONBLOCK keeps a FIFO from blocking the call; it has no effect on a regular file.
  constexpr int kFlags = O_RDONLY | O_CLOEXEC | O_NOCTTY | O_NONBLOCK;
  if (options.root_directory.empty()) {
    return FileDescriptor(::open(options.path.c_str(), kFlags));
  }
  const FileDescriptor root(
      ::open(options.root_directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!root.is_valid()) return {};
  open_how how{.flags = kFlags, .resolve = RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS};
  return FileDescriptor(static_cast<int>(
      ::syscall(SYS_openat2, root.get(), options.path.c_str(), &how, sizeof(how))));
}

Expected<FileVersion> read_version(const FileSourceOptions& options, int descriptor) {
  struct stat status {};
  if (descriptor < 0 || ::fstat(descriptor, &status) != 0) return make_file_error(options);
  if (!S_ISREG(status.st_mode)) {
    return make_error(ErrorCause::kFailed, "cannot read {}: not a regular file", options.path);
  }
  return make_file_version(status);
}

// A new link or new permissions move the change time but leave the content, so it is not compared.
Expected<> check_version(const FileDigests& file, int descriptor) {
  const Expected<FileVersion> version = read_version(file.options, descriptor);
  HAUL_TRY(version);
  if (version->device != file.version.device || version->inode != file.version.inode) {
    return make_change_error(file.options, "it was replaced");
  }
  if (version->size != file.version.size) {
    return make_change_error(file.options,
                             fmt::format("size={}, expected {}", version->size, file.version.size));
  }
  if (version->modification_time_ns == file.version.modification_time_ns) return {};
  return make_change_error(file.options, "it has a new modification time");
}

Expected<> read_exactly(const FileSourceOptions& options, int descriptor, std::uint64_t offset,
                        MutableBytes output) {
  while (!output.empty()) {
    const ssize_t size =
        ::pread(descriptor, output.data(), output.size(), static_cast<off_t>(offset));
    if (size < 0 && errno == EINTR) continue;
    if (size < 0) return make_file_error(options);
    if (size == 0) return make_change_error(options, fmt::format("it ends at offset {}", offset));
    offset += size;
    output = output.subspan(size);
  }
  return {};
}

Expected<SharedBytes> read_verified_block(const FileDigests& file, std::size_t index) {
  const FileDescriptor descriptor = open_descriptor(file.options);
  if (!descriptor.is_valid()) return make_file_error(file.options);
  HAUL_TRY(check_version(file, descriptor.get()));
  const std::uint64_t offset = index * file.block_size;
  const std::size_t size = std::min(file.block_size, file.version.size - offset);
  const auto buffer = std::make_shared_for_overwrite<std::uint8_t[]>(size);
  HAUL_TRY(read_exactly(file.options, descriptor.get(), offset, {buffer.get(), size}));

  Sha256State state{.words = file.chaining_values[index], .byte_count = offset};
  state.update({buffer.get(), size});
  const bool is_last = index + 1 == file.chaining_values.size();
  if (is_last ? state.compute_digest() != file.sha256
              : state.words != file.chaining_values[index + 1]) {
    return make_change_error(
        file.options, fmt::format("the {} bytes at offset {} have another SHA-256", size, offset));
  }
  return SharedBytes{buffer, {buffer.get(), size}};
}

class FileSource final : public Source, public std::enable_shared_from_this<FileSource> {
 public:
  FileSource(std::shared_ptr<const FileDigests> file, BlockingExecutor executor)
      : description_{file->options.name, file->version.size, file->sha256},
        file_(std::move(file)),
        executor_(std::move(executor)) {}

  [[nodiscard]] const SourceDescription& get_description() const override { return description_; }

  Expected<Bytes> read(std::uint64_t offset) override {
    const std::size_t index = offset / file_->block_size;
    const std::size_t end = std::min(index + get_window_size(), file_->chaining_values.size());
    for (std::size_t next = index; next < end; ++next) load_block(next);
    const Block& block = *blocks_.at(index).block;
    is_reader_waiting_ |= !block;
    if (!block) return Bytes();
    HAUL_TRY(*block);
    return (*block)->view.subspan(offset % file_->block_size);
  }

  void prefetch(std::uint64_t offset) override { load_block(offset / file_->block_size); }
  void release_buffers() override { blocks_.clear(); }
  void set_ready_handler(const std::function<void()>& handler) override {
    ready_handler_ = handler;
  }

 private:
  using Block = std::optional<Expected<SharedBytes>>;  // Empty while it is being read.

  struct CacheEntry {
    std::shared_ptr<Block> block;
    std::uint64_t last_use = 0;
  };

  // The blocks that one reader keeps loaded.
  [[nodiscard]] std::size_t get_window_size() const {
    return 1 + std::max<std::size_t>(kReadAheadSize / file_->block_size, 1);
  }

  void load_block(std::size_t index) {
    CacheEntry& entry = blocks_[index];
    entry.last_use = ++use_count_;
    if (entry.block) return;
    const auto block = entry.block = std::make_shared<Block>();
    // Two connections read at different offsets while their rates are compared.
    if (blocks_.size() > 2 * get_window_size()) {
      blocks_.erase(std::ranges::min_element(
          blocks_, {}, [](const auto& cached) { return cached.second.last_use; }));
    }
    auto result = std::make_shared<Block>();  // The worker's, until the completion.
    executor_(
        [file = file_, index, result] { *result = read_verified_block(*file, index); },
        [source = weak_from_this(), block, result] {
          *block = std::move(*result);
          const std::shared_ptr<FileSource> self = source.lock();
          if (self && std::exchange(self->is_reader_waiting_, false) && self->ready_handler_) {
            self->ready_handler_();
          }
        });
  }

  SourceDescription description_;
  std::shared_ptr<const FileDigests> file_;
  BlockingExecutor executor_;
  std::function<void()> ready_handler_;
  std::map<std::size_t, CacheEntry> blocks_;
  std::uint64_t use_count_ = 0;
  bool is_reader_waiting_ = false;
};

class HashingPass : public std::enable_shared_from_this<HashingPass> {
 public:
  HashingPass(FileSourceOptions options, BlockingExecutor executor,
              std::function<void(Expected<OpenedFile>)> handler)
      : executor_(std::move(executor)), handler_(std::move(handler)) {
    file_->options = std::move(options);
  }

  void submit_step() {
    executor_([self = shared_from_this()] { self->result_ = self->run_step(); },
              [self = shared_from_this()] { self->finish_step(); });
  }

 private:
  Expected<> open_file() {
    descriptor_ = open_descriptor(file_->options);
    const Expected<FileVersion> version = read_version(file_->options, descriptor_.get());
    HAUL_TRY(version);
    if (version->size > kMaxFileSize) {
      return make_error(ErrorCause::kFailed, "{} has size={}, above the limit of {}",
                        file_->options.path, version->size, kMaxFileSize);
    }
    file_->version = *version;
    file_->block_size = std::max(
        kMinBlockSize, std::bit_ceil((version->size + kMaxBlockCount - 1) / kMaxBlockCount));
    file_->chaining_values.reserve(version->size / file_->block_size + 1);
    return {};
  }

  Expected<> run_step() {
    if (!descriptor_.is_valid()) HAUL_TRY(open_file());
    const std::uint64_t end = std::min(file_->version.size, state_.byte_count + kHashStepSize);
    const auto buffer = std::make_unique_for_overwrite<std::uint8_t[]>(
        std::min(kMinBlockSize, file_->version.size));
    while (state_.byte_count < end) {
      if (state_.byte_count % file_->block_size == 0)
        file_->chaining_values.push_back(state_.words);
      const MutableBytes bytes(buffer.get(), std::min(kMinBlockSize, end - state_.byte_count));
      HAUL_TRY(read_exactly(file_->options, descriptor_.get(), state_.byte_count, bytes));
      state_.update(bytes);
    }
    return check_version(*file_, descriptor_.get());
  }

  void finish_step() {
    if (result_ && state_.byte_count < file_->version.size) return submit_step();
    descriptor_.reset();
    // Moved out, so that a worker that drops the last reference destroys nothing of the caller's.
    const auto handler = std::exchange(handler_, nullptr);
    if (!result_) return handler(make_unexpected(result_.error()));
    file_->sha256 = state_.compute_digest();
    handler(OpenedFile{std::make_shared<FileSource>(file_, std::exchange(executor_, nullptr)),
                       file_->version});
  }

  BlockingExecutor executor_;
  std::function<void(Expected<OpenedFile>)> handler_;
  std::shared_ptr<FileDigests> file_ = std::make_shared<FileDigests>();
  Sha256State state_;
  Expected<> result_;
  FileDescriptor descriptor_;
};

}  // namespace

FileVersion make_file_version(const struct stat& status) {
  const auto to_nanoseconds = [](const timespec& time) {
    return static_cast<std::int64_t>(std::uint64_t{1'000'000'000} * time.tv_sec + time.tv_nsec);
  };
  return {status.st_dev, status.st_ino, static_cast<std::uint64_t>(status.st_size),
          to_nanoseconds(status.st_mtim), to_nanoseconds(status.st_ctim)};
}

void open_file_source(FileSourceOptions options, const BlockingExecutor& executor,
                      std::function<void(Expected<OpenedFile>)> handler) {
  std::make_shared<HashingPass>(std::move(options), executor, std::move(handler))->submit_step();
}

}  // namespace haul::upload
