// Uploads lists of files from this machine: an upload client with its event loop, network and
// worker threads. `haul send` and the library's UploadClient are built on it.
#pragma once

#include <atomic>
#include <deque>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "os/runtime/turn_throttle.h"
#include "transport/io/client_host.h"
#include "transport/io/name_resolver.h"
#include "truck/send/file_workers.h"
#include "truck/send/pipe_source.h"
#include "truck/source/file_source.h"
#include "upload/client/client.h"
#include "upload/client/link_policy.h"
#include "upload/client/turn_interval.h"

namespace haul::send {

struct UploaderOptions {
  runtime::ClientHostOptions host;   // Its servers are set from the next field.
  std::vector<std::string> servers;  // Each is "HOST:PORT".
  std::filesystem::path credentials_directory;
  std::string congestion_control{congestion::kDefaultAlgorithm};
};

struct UploadPolicy {
  upload::Priority priority = 0;
  upload::LinkPolicy link_policy = upload::LinkPolicy::kAny;
  // Modems and tunnels are metered too, unless this is empty and `link_policy` is kAny.
  std::vector<std::string> metered_interfaces;

  bool operator==(const UploadPolicy&) const = default;
};

// Fails with ErrorCause::kInvalidArgument if two files have the same name, since one would hide the
// other on the server.
Expected<> check_distinct_names(const std::vector<upload::FileSourceOptions>& files);

// Not thread-safe, except for cancel_uploads().
class FileUploader {
 public:
  // `file_index` refers to the argument of upload_files(). A file that cannot be hashed has one
  // kFailed event, whose description has only the name.
  using EventHandler = std::function<void(std::size_t file_index, const upload::UploadEvent&)>;

  static Expected<std::unique_ptr<FileUploader>> open(const UploaderOptions& options);

  // Runs the loop until each file has had its kCompleted or kFailed event. Files are hashed a
  // bounded distance ahead of the upload. When the deadline passes, all that remain fail.
  void upload_files(const std::vector<upload::FileSourceOptions>& files, EventHandler handler);
  // The same for one pipe, which it closes afterwards.
  void upload_pipe(const std::shared_ptr<PipeSource>& source, const EventHandler& handler);
  // Applies to later calls of the two above.
  void set_policy(const UploadPolicy& policy);
  // Fails the unfinished files of the running call with ErrorCause::kCancelled or, if there are
  // none, those of the next call.
  void cancel_uploads();
  // Fails the unfinished files of the running call only. For event handlers.
  void abort_batch(const Error& error) { batch_->abort_error = error; }

  [[nodiscard]] runtime::EventLoop& get_loop() { return loop_; }
  [[nodiscard]] upload::ClientStatus get_status() const { return client_->get_status(); }
  [[nodiscard]] const std::vector<NetworkInterface>& get_interfaces() const;

 private:
  // The state of one upload_files() call.
  struct Batch {
    const std::vector<upload::FileSourceOptions>& files;
    EventHandler handler;
    std::size_t next_enqueue_index = 0;
    // The files from `next_enqueue_index` on whose hashing has started; empty until it ends.
    std::deque<std::optional<Expected<std::shared_ptr<upload::CheckedFileSource>>>> hashed_files;
    std::map<upload::UploadId, std::shared_ptr<upload::CheckedFileSource>> sources;
    std::map<upload::UploadId, std::pair<std::size_t, upload::UploadEvent>> last_events;
    std::uint64_t queued_bytes = 0;  // The sizes of the files in `last_events`.
    std::optional<Error> abort_error;
    TimePoint event_time = runtime::read_clock();  // Of the last event, or of the start.
  };

  FileUploader() = default;
  Expected<> start_resolver(const std::vector<std::string>& servers);
  void apply_link_policy();
  void run_batch();
  void start_hashing();
  void enqueue_hashed_files();
  void check_read_deadline(TimePoint now);
  void handle_event(const upload::UploadEvent& event);
  void report_event(const upload::UploadEvent& event);
  void report_local_failure(std::size_t file_index, const Error& error);
  void fail_remaining_files(const Error& error);

  runtime::EventLoop loop_;
  std::optional<runtime::NameResolver> resolver_;
  runtime::EventLoop::Registration refresh_timer_;
  std::optional<FileWorkers> workers_;
  std::unique_ptr<runtime::ClientHost> host_;
  std::unique_ptr<upload::ClientDriver> driver_;
  runtime::EventLoop::Registration driver_registration_;
  std::unique_ptr<upload::Client> client_;
  upload::TurnInterval turn_interval_;
  std::optional<runtime::TurnThrottle> throttle_;
  UploadPolicy policy_;
  std::set<InterfaceId> metered_interface_ids_;
  std::shared_ptr<Batch> batch_;
  std::atomic<bool> is_cancelled_ = false;
};

}  // namespace haul::send
