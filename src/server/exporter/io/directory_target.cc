#include "server/exporter/io/directory_target.h"

#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>

#include "base/file.h"
#include "os/runtime/worker_pool.h"
#include "server/exporter/io/mount_table.h"
#include "server/exporter/io/object_directory.h"
#include "server/exporter/io/progress_relay.h"

namespace haul::exporter {
namespace {

constexpr std::size_t kMaxMountTableSize = 64 * kMebibyte;
constexpr Duration kCleanupInterval = 1h;
constexpr std::uint64_t kMinDirectoryBytesPerSecond = 256 * kKibibyte;

// Blocking. An error's message continues "the directory ...".
Expected<> check_root(const DirectoryConfig& config, const std::filesystem::path& root) {
  struct statx root_status {};
  struct statx data_status {};
  if (::statx(AT_FDCWD, root.c_str(), 0, STATX_MNT_ID, &root_status) != 0 ||
      ::statx(AT_FDCWD, config.data_directory.c_str(), 0, 0, &data_status) != 0) {
    return make_system_error(ErrorCause::kUnavailable, "cannot be compared with {}",
                             config.data_directory.native());
  }
  if (root_status.stx_dev_major == data_status.stx_dev_major &&
      root_status.stx_dev_minor == data_status.stx_dev_minor) {
    return make_error(ErrorCause::kUnavailable, "is on the same device as the data directory");
  }
  if (config.is_trusted) return {};
  const Expected<std::string> mount_table = read_file("/proc/self/mountinfo", kMaxMountTableSize);
  HAUL_TRY(mount_table);
  return check_durable_mount(*mount_table, root_status.stx_mnt_id,
                             (root_status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0);
}

// Blocking. A start without the mount may have left `.haul` in the mount point.
Expected<> check_plain_root(const DirectoryConfig& config, const std::filesystem::path& root) {
  struct stat status {};
  std::error_code error;
  const std::filesystem::path directory = std::filesystem::canonical(config.directory, error);
  if (error || ::stat(root.c_str(), &status) != 0) {
    return make_system_error(ErrorCause::kUnavailable, "cannot resolve export directory {}",
                             config.directory.native());
  }
  return check_boot_mounts("/etc/fstab", directory, status.st_dev).map_error([&](Error failure) {
    failure.message =
        fmt::format("export directory {} {}", config.directory.native(), failure.message);
    return failure;
  });
}

// Runs the operations of an ObjectDirectory on worker threads. A multipart upload's id is the key
// of its temporary file.
class DirectoryTarget final : public Target, private Task {
 public:
  DirectoryTarget(runtime::EventLoop& loop, DirectoryConfig config)
      : loop_(loop), config_(std::move(config)) {
    const auto clean_up = [this](TimePoint) {
      workers_.submit([this] { ObjectDirectory(config_.directory).remove_abandoned_files(); });
    };
    clean_up({});
    cleanup_timer_ = loop.add_timer(kCleanupInterval, clean_up);
  }

  void put_object(ObjectHeader header, Payload payload, Callback<WriteResult> callback) override {
    submit_request(payload.size, std::move(callback),
                   [=](const ObjectDirectory& objects) -> Expected<WriteResult> {
                     const Expected<std::string> temporary_key =
                         objects.create_temporary_file(header.key);
                     HAUL_TRY(temporary_key);
                     auto result = objects.write_payload(*temporary_key, 0, payload).and_then([&] {
                       return objects.publish_file(*temporary_key, header);
                     });
                     if (!result || !*result)
                       ::unlink((objects.get_root() / *temporary_key).c_str());
                     return result;
                   });
  }

  void start_multipart(ObjectHeader header, Callback<std::string> callback) override {
    submit_request(0, std::move(callback), [=](const ObjectDirectory& objects) {
      return objects.create_temporary_file(header.key);
    });
  }

  void put_part(MultipartUpload upload, std::size_t part_index, Payload payload,
                Callback<WriteReceipt> callback) override {
    submit_request(payload.size, std::move(callback), [=](const ObjectDirectory& objects) {
      return objects.write_payload(upload.id, part_index * upload.part_size, payload).map([] {
        return WriteReceipt();
      });
    });
  }

  void complete_multipart(MultipartUpload upload, std::vector<UploadedPart> /*parts*/,
                          Callback<WriteResult> callback) override {
    submit_request(0, std::move(callback), [=](const ObjectDirectory& objects) {
      return objects.publish_file(upload.id, upload.header);
    });
  }

  void abort_multipart(MultipartUpload upload, Callback<> callback) override {
    submit_request(0, std::move(callback), [=](const ObjectDirectory& objects) -> Expected<> {
      const std::string path = objects.get_root() / upload.id;
      if (::unlink(path.c_str()) == 0 || errno == ENOENT) return {};
      return make_system_error(ErrorCause::kIo, "cannot delete {}", path);
    });
  }

  void head_object(std::string key, Callback<ObjectInfo> callback) override {
    submit_request(0, std::move(callback),
                   [=](const ObjectDirectory& objects) { return objects.head_object(key); });
  }

  void get_observed_object(std::string key, std::uint64_t offset, std::size_t length,
                           const ProgressObserver& observer,
                           Callback<ObjectRange> callback) override {
    const ProgressObserver relay = relay_progress(loop_, observer, callback);
    submit_request(length, std::move(callback), [=](const ObjectDirectory& objects) {
      return objects.get_object(key, offset, length, relay);
    });
  }

  void delete_object(std::string key, Callback<> callback) override {
    submit_request(0, std::move(callback),
                   [=](const ObjectDirectory& objects) { return objects.delete_object(key); });
  }

  void list_objects(std::string prefix, std::string after, Callback<KeyPage> callback) override {
    submit_request(0, std::move(callback), [=](const ObjectDirectory& objects) {
      return objects.list_objects(prefix, after);
    });
  }

  void check_external(Callback<> callback) override {
    submit_request(
        0, std::move(callback),
        [this](const ObjectDirectory& objects) { return check_mount(objects.get_root()); },
        /*needs_archive=*/false);
  }

  [[nodiscard]] bool has_reliable_tags() const override { return false; }

 private:
  using RequestId = std::pair<TimePoint, std::uint64_t>;  // The deadline, and a serial number.

  // The timeout handler owns the operation, so a request that times out in the workers' queue frees
  // its payload and never runs.
  template <typename Value, typename Operation>
  void submit_request(std::uint64_t byte_count, Callback<Value> callback, Operation operation,
                      bool needs_archive = true) {
    const auto request = std::make_shared<Operation>(std::move(operation));
    const auto shared_callback = std::make_shared<Callback<Value>>(std::move(callback));
    const Duration timeout =
        config_.request_timeout + byte_count / kMinDirectoryBytesPerSecond * 1s;
    const RequestId id{runtime::read_clock() + timeout, ++request_count_};
    timeout_handlers_[id] = [this, request, shared_callback, timeout] {
      (*shared_callback)(make_error(ErrorCause::kTimeout,
                                    "export directory {} did not answer within {:g} s",
                                    config_.directory.native(), to_seconds(timeout)));
    };
    workers_.submit(
        loop_,
        [this, needs_archive, weak_request = std::weak_ptr(request)]() -> Expected<Value> {
          const auto pending_request = weak_request.lock();
          if (!pending_request) return make_error(ErrorCause::kCancelled, "it has timed out");
          return run_operation<Value>(*pending_request, needs_archive);
        },
        [this, id, weak_callback = std::weak_ptr(shared_callback)](Expected<Value> result) {
          const auto pending_callback = weak_callback.lock();
          if (!pending_callback) return;
          timeout_handlers_.erase(id);
          (*pending_callback)(std::move(result));
        });
  }

  // Blocking. The check and the operation resolve their paths through one descriptor, so an
  // unmount between them cannot redirect the operation to the empty mount point.
  template <typename Value, typename Operation>
  Expected<Value> run_operation(const Operation& operation, bool needs_archive) {
    const FileDescriptor directory(
        ::open(config_.directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    if (!directory.is_valid()) {
      return make_system_error(ErrorCause::kUnavailable, "cannot open export directory {}",
                               config_.directory.native());
    }
    const std::string root = fmt::format("/proc/self/fd/{}/", directory.get());
    if (::access(root.c_str(), F_OK) != 0) {
      return make_system_error(ErrorCause::kUnavailable, "cannot access export directory {} as {}",
                               config_.directory.native(), root);
    }
    if (needs_archive) HAUL_TRY(check_presence(root));
    Expected<Value> result = operation(ObjectDirectory(root));
    if (!result) absl::StrReplaceAll({{root, config_.directory.native()}}, &result.error().message);
    return result;
  }

  void process(TimePoint now) override {
    while (get_next_deadline() <= now) {
      timeout_handlers_.extract(timeout_handlers_.begin()).mapped()();
    }
  }

  [[nodiscard]] TimePoint get_next_deadline() const override {
    return timeout_handlers_.empty() ? kNever : timeout_handlers_.begin()->first.first;
  }

  // Blocking.
  Expected<> check_mount(const std::filesystem::path& root) {
    if (const Expected<> result = check_root(config_, root); !result) {
      return make_error(ErrorCause::kUnavailable, "export directory {} {}",
                        config_.directory.native(), result.error().message);
    }
    was_external_ = true;
    return {};
  }

  // Blocking. An empty mount point must not read as an empty archive.
  Expected<> check_presence(const std::filesystem::path& root) {
    if (was_external_) return check_mount(root);
    std::error_code error;
    if (config_.is_trusted) return {};
    if (std::filesystem::exists(root / ".haul", error)) return check_plain_root(config_, root);
    return check_mount(root).map_error([&](Error failure) {
      failure.message += fmt::format(
          ", and holds no archive; mount it, or confirm a new archive there with `mkdir {}`",
          (config_.directory / ".haul").native());
      return failure;
    });
  }

  runtime::EventLoop& loop_;
  const DirectoryConfig config_;
  std::atomic<bool> was_external_ = false;
  std::uint64_t request_count_ = 0;
  std::map<RequestId, std::function<void()>> timeout_handlers_;
  runtime::EventLoop::Registration task_ = loop_.add_task(*this);
  runtime::EventLoop::Registration cleanup_timer_;
  runtime::WorkerPool workers_{config_.thread_count, "haul-export"};
};

}  // namespace

Expected<std::unique_ptr<Target>> open_directory_target(runtime::EventLoop& loop,
                                                        DirectoryConfig config) {
  std::error_code error;
  std::filesystem::create_directories(config.directory, error);
  if (error) {
    return make_error(ErrorCause::kInvalidArgument, "cannot create export directory {}: {}",
                      config.directory.native(), error.message());
  }
  config.directory = (std::filesystem::absolute(config.directory) / "").lexically_normal();
  return std::make_unique<DirectoryTarget>(loop, std::move(config));
}

}  // namespace haul::exporter
