#include "haul/upload_client.h"

#include "truck/library/exception_bridge.h"
#include "truck/send/file_uploader.h"

namespace haul {
namespace {

using library::get_value_or_throw;

send::UploaderOptions convert_options(const UploadOptions& options) {
  send::UploaderOptions result{
      .host = {get_value_or_throw(runtime::parse_network_kind(options.network)),
               options.interfaces},
      .credentials_directory = options.credentials_directory};
  result.servers = options.servers;
  return result;
}

UploadStatus convert_event(const upload::UploadEvent& event) {
  UploadStatus status{.name = event.description.name,
                      .size = event.description.expected_size,
                      .committed_offset = event.committed_offset,
                      .sha256 = event.seal ? to_hex(event.seal->sha256) : "",
                      .is_complete = event.kind == upload::EventKind::kCompleted};
  if (event.kind == upload::EventKind::kFailed) {
    status.error = library::to_exception(event.error);
  }
  return status;
}

}  // namespace

struct UploadClient::State {
  std::unique_ptr<send::FileUploader> uploader;
};

UploadClient::UploadClient(const UploadOptions& options)
    : state_(std::make_unique<State>(
          State{get_value_or_throw(send::FileUploader::open(convert_options(options)))})) {}

UploadClient::~UploadClient() = default;

std::vector<UploadStatus> UploadClient::upload_files(const std::vector<UploadFile>& files,
                                                     const ProgressHandler& handler) {
  std::vector<upload::FileSourceOptions> sources;
  sources.reserve(files.size());
  for (const UploadFile& file : files) {
    sources.push_back({file.path, file.name.empty() ? file.path.filename().string() : file.name});
  }
  if (const auto result = send::check_distinct_names(sources); !result) {
    throw library::to_exception(result.error());
  }
  std::vector<UploadStatus> statuses(files.size());
  std::exception_ptr handler_exception;
  state_->uploader->upload_files(sources, [&](std::size_t index, const upload::UploadEvent& event) {
    statuses[index] = convert_event(event);
    try {
      if (handler && !handler_exception) handler(index, statuses[index]);
    } catch (...) {
      handler_exception = std::current_exception();
      cancel();
    }
  });
  if (handler_exception) std::rethrow_exception(handler_exception);
  return statuses;
}

UploadStatus UploadClient::upload_file(const UploadFile& file, const ProgressHandler& handler) {
  UploadStatus status = std::move(upload_files({file}, handler).front());
  if (status.error) throw Exception(*status.error);
  return status;
}

void UploadClient::cancel() { state_->uploader->cancel_uploads(); }

}  // namespace haul
