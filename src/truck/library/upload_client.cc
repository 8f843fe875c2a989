#include "haul/upload_client.h"

#include "truck/library/upload_bridge.h"

namespace haul {

struct UploadClient::State {
  std::unique_ptr<send::FileUploader> uploader;
};

UploadClient::UploadClient(const UploadOptions& options)
    : state_(std::make_unique<State>(State{library::open_uploader(options)})) {}

UploadClient::~UploadClient() = default;

void UploadClient::set_policy(const UploadPolicy& policy) {
  state_->uploader->set_policy(library::convert_policy(policy));
}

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
    statuses[index] = library::convert_event(event);
    try {
      if (handler && !handler_exception) handler(index, statuses[index]);
    } catch (...) {
      handler_exception = std::current_exception();
      state_->uploader->abort_batch({ErrorCause::kCancelled, "the progress handler failed"});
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
