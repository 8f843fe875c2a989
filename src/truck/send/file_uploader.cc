#include "truck/send/file_uploader.h"

#include <fmt/format.h>

#include "os/runtime/link_device.h"
#include "transport/tls/context.h"
#include "upload/protocol/protocol.h"

namespace haul::send {
namespace {

// More concurrent passes would delay the first file, for which the links are waiting.
constexpr std::size_t kMaxHashingCount = 2;
// Beyond this, and beyond the next file, hashing ahead only evicts pages that are about to be sent.
constexpr std::uint64_t kMaxQueuedBytes = 256 * kMebibyte;
// Enough to keep a connection's window of open uploads full.
constexpr std::size_t kMaxQueuedCount = 2 * upload::kMaxOpenUploadCount;

}  // namespace

Expected<> check_distinct_names(const std::vector<upload::FileSourceOptions>& files) {
  std::map<std::string_view, std::string_view> paths;
  for (const upload::FileSourceOptions& file : files) {
    const auto [entry, is_new] = paths.emplace(file.name, file.path);
    if (is_new) continue;
    return make_error(ErrorCause::kInvalidArgument,
                      "{:?} and {:?} would both be stored under the name {:?}; nothing was sent",
                      entry->second, file.path, file.name);
  }
  return {};
}

Expected<> FileUploader::start_resolver(const std::vector<std::string>& servers) {
  if (servers.empty()) return make_error(ErrorCause::kInvalidArgument, "no server was given");
  std::vector<runtime::HostPort> names;
  for (const std::string& server : servers) {
    auto name = runtime::parse_host_port(server);
    HAUL_TRY(name);
    names.push_back(*std::move(name));
  }
  resolver_.emplace(loop_, names, [this](const std::vector<SocketAddress>& addresses) {
    host_->set_servers(addresses);
    client_->set_servers(addresses);
  });
  refresh_timer_ = loop_.add_timer(5s, [this](TimePoint) {
    const upload::ClientStatus status = get_status();
    if (!status.server || !status.last_error.empty()) resolver_->request_refresh();
  });
  return {};
}

Expected<std::unique_ptr<FileUploader>> FileUploader::open(const UploaderOptions& options) {
  std::unique_ptr<FileUploader> uploader(new FileUploader);
  HAUL_TRY(uploader->start_resolver(options.servers));
  const auto credentials = tls::Credentials::load(options.credentials_directory, tls::Role::kTruck);
  HAUL_TRY(credentials);
  runtime::ClientHostOptions host_options = options.host;
  host_options.servers = uploader->resolver_->get_addresses();
  auto host = runtime::ClientHost::open(uploader->loop_, host_options);
  HAUL_TRY(host);
  uploader->host_ = std::move(*host);
  // After the network's sockets: once threads exist, each growth of the descriptor table waits for
  // an RCU grace period.
  uploader->workers_.emplace(uploader->loop_);
  RandomSource& random = uploader->host_->get_random();
  const auto group = congestion::create_group(options.congestion_control, random);
  HAUL_TRY(group);

  uploader->driver_ =
      std::make_unique<upload::ClientDriver>(uploader->host_->get_endpoint(), random);
  uploader->driver_registration_ = uploader->loop_.add_task(*uploader->driver_);
  uploader->client_ = std::make_unique<upload::Client>(
      *uploader->driver_,
      upload::ClientConfig{
          .servers = host_options.servers,
          .tls_context = std::make_shared<tls::Context>(*credentials),
          .congestion_group = *group,
          .read_clock = runtime::read_clock,
          .is_metered = [self = uploader.get()](
                            InterfaceId id) { return self->metered_interface_ids_.contains(id); }},
      [self = uploader.get()](TimePoint, const upload::UploadEvent& event) {
        self->handle_event(event);
      });
  uploader->throttle_.emplace(uploader->loop_, upload::TurnInterval::kUpdateInterval,
                              [self = uploader.get()](TimePoint now) {
                                return self->turn_interval_.update(
                                    now, self->client_->get_status().paths);
                              });
  uploader->host_->set_interface_handler(
      [self = uploader.get()](auto...) { self->apply_link_policy(); });
  return uploader;
}

const std::vector<NetworkInterface>& FileUploader::get_interfaces() const {
  return host_->get_endpoint().get_interfaces();
}

void FileUploader::upload_files(const std::vector<upload::FileSourceOptions>& files,
                                EventHandler handler) {
  batch_ = std::make_shared<Batch>(Batch{files, std::move(handler)});
  start_hashing();
  run_batch();
}

void FileUploader::upload_pipe(const std::shared_ptr<PipeSource>& source,
                               const EventHandler& handler) {
  const std::vector<upload::FileSourceOptions> files;
  batch_ = std::make_shared<Batch>(
      Batch{files, [&](std::size_t index, const upload::UploadEvent& event) {
              source->record_commit(event.committed_offset);
              if (event.kind == upload::EventKind::kFailed) source->close(event.error);
              handler(index, event);
            }});
  const upload::UploadId id = client_->enqueue_upload(source, policy_.priority);
  batch_->last_events[id] = {0, {.id = id, .description = source->get_description()}};
  run_batch();
  source->close({ErrorCause::kInvalidArgument, "the upload is complete"});
}

void FileUploader::set_policy(const UploadPolicy& policy) {
  if (std::exchange(policy_, policy) != policy) apply_link_policy();
}

void FileUploader::apply_link_policy() {
  const bool has_metered_links =
      policy_.link_policy != upload::LinkPolicy::kAny || !policy_.metered_interfaces.empty();
  mptcp::InterfacePolicy policy{select_interface_use(policy_.link_policy, /*is_metered=*/true)};
  metered_interface_ids_.clear();
  for (const NetworkInterface& interface : get_interfaces()) {
    if (std::ranges::count(policy_.metered_interfaces, interface.name) > 0 ||
        (has_metered_links && runtime::read_link_device(interface.name).is_modem_or_tunnel)) {
      metered_interface_ids_.insert(interface.id);
    } else {
      policy.overrides[interface.id] = mptcp::InterfaceUse::kActive;
    }
  }
  client_->set_interface_policy(policy);
}

// The client's deadline covers only its queue, not the files that are being hashed or checked.
void FileUploader::check_read_deadline(TimePoint now) {
  const Duration timeout = upload::ClientConfig{}.progress_timeout;
  if (std::max(workers_->get_wait_start_time(), batch_->event_time) > now - timeout) return;
  abort_batch({ErrorCause::kTimeout,
               fmt::format("the file system has answered no read for {} s", to_seconds(timeout))});
}

void FileUploader::run_batch() {
  const auto read_timer =
      loop_.add_timer(1s, std::bind_front(&FileUploader::check_read_deadline, this));
  loop_.run_until([this] {
    if (batch_->next_enqueue_index == batch_->files.size() && batch_->last_events.empty()) {
      return true;
    }
    if (is_cancelled_.exchange(false)) {
      abort_batch({ErrorCause::kCancelled, "the upload was cancelled"});
    }
    return batch_->abort_error.has_value();
  });
  if (const std::optional<Error> error = batch_->abort_error) fail_remaining_files(*error);
  batch_.reset();
}

void FileUploader::cancel_uploads() {
  is_cancelled_ = true;
  loop_.post([] {});  // Wakes the loop.
}

void FileUploader::start_hashing() {
  auto& hashed_files = batch_->hashed_files;
  if (batch_->last_events.size() > 1 && batch_->queued_bytes > kMaxQueuedBytes) return;
  while (hashed_files.size() < kMaxHashingCount &&
         hashed_files.size() + batch_->last_events.size() < kMaxQueuedCount) {
    const std::size_t index = batch_->next_enqueue_index + hashed_files.size();
    if (index == batch_->files.size()) return;
    hashed_files.emplace_back();
    upload::open_file_source(batch_->files[index], workers_->get_executor(),
                             [this, index, batch = std::weak_ptr(batch_)](
                                 Expected<std::shared_ptr<upload::CheckedFileSource>> file) {
                               if (batch.expired()) return;
                               batch_->hashed_files[index - batch_->next_enqueue_index] =
                                   std::move(file);
                               enqueue_hashed_files();
                             });
  }
}

void FileUploader::enqueue_hashed_files() {
  while (!batch_->hashed_files.empty() && batch_->hashed_files.front()) {
    const auto file = std::move(*batch_->hashed_files.front());
    batch_->hashed_files.pop_front();
    const std::size_t index = batch_->next_enqueue_index++;
    if (!file) {
      report_local_failure(index, file.error());
      continue;
    }
    const upload::UploadId id = client_->enqueue_upload(*file, policy_.priority);
    batch_->sources[id] = *file;
    batch_->queued_bytes += (*file)->get_seal().size;
    batch_->last_events[id] = {
        index, {.id = id, .description = (*file)->get_description(), .seal = (*file)->get_seal()}};
  }
  start_hashing();
}

void FileUploader::handle_event(const upload::UploadEvent& event) {
  batch_->event_time = loop_.get_time();
  const auto source = batch_->sources.find(event.id);
  if (event.kind != upload::EventKind::kCompleted || source == batch_->sources.end()) {
    return report_event(event);
  }
  source->second->check_unmodified(
      [this, last_event = event, batch = std::weak_ptr(batch_)](const Expected<>& result) mutable {
        if (batch.expired()) return;
        if (!result) {
          last_event.kind = upload::EventKind::kFailed;
          last_event.error = result.error();
        }
        report_event(last_event);
      });
}

void FileUploader::report_event(const upload::UploadEvent& event) {
  auto& [index, last_event] = batch_->last_events.at(event.id);
  last_event = event;
  batch_->handler(index, event);
  const bool has_failed = event.kind == upload::EventKind::kFailed;
  if (!has_failed && event.kind != upload::EventKind::kCompleted) return;
  batch_->queued_bytes -= event.description.expected_size;
  batch_->last_events.erase(event.id);
  batch_->sources.erase(event.id);
  if (event.has_timed_out()) {
    batch_->abort_error = event.error;
  } else {
    start_hashing();
  }
}

void FileUploader::report_local_failure(std::size_t file_index, const Error& error) {
  batch_->handler(file_index, {.kind = upload::EventKind::kFailed,
                               .description = {.name = batch_->files[file_index].name},
                               .error = error});
}

void FileUploader::fail_remaining_files(const Error& error) {
  for (auto& [id, entry] : batch_->last_events) {
    client_->cancel_upload(id);
    auto& [index, event] = entry;
    event.kind = upload::EventKind::kFailed;
    event.error = error;
    batch_->handler(index, event);
  }
  for (std::size_t index = batch_->next_enqueue_index; index < batch_->files.size(); ++index) {
    report_local_failure(index, error);
  }
}

}  // namespace haul::send
