#include "haul/upload_writer.h"

#include <thread>

#include "truck/library/exception_bridge.h"
#include "truck/library/upload_bridge.h"

namespace haul {

struct UploadWriter::State {
  std::unique_ptr<send::FileUploader> uploader;
  std::shared_ptr<send::PipeSource> source;
  std::atomic<std::uint64_t> committed_offset = 0;
  UploadStatus status;  // Belongs to `thread` until it has ended.
  std::jthread thread;
};

UploadWriter::UploadWriter(const UploadOptions& options, const std::string& name,
                           const UploadPolicy& policy)
    : state_(std::make_unique<State>()) {
  state_->uploader = library::open_uploader(options);
  state_->uploader->set_policy(library::convert_policy(policy));
  state_->source = std::make_shared<send::PipeSource>(state_->uploader->get_loop(), name);
  const auto run_upload = [&state = *state_] {
    state.uploader->upload_pipe(state.source, [&](std::size_t, const upload::UploadEvent& event) {
      state.status = library::convert_event(event);
      state.committed_offset = event.committed_offset;
    });
  };
  state_->thread = library::create_or_throw(
      [&]() -> Expected<std::jthread> { return std::jthread(run_upload); });
}

UploadWriter::~UploadWriter() { cancel(); }

void UploadWriter::write(std::span<const std::byte> bytes) {
  library::get_value_or_throw(
      state_->source->write({reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size()}));
}

UploadStatus UploadWriter::finish() {
  state_->source->finish();
  if (state_->thread.joinable()) state_->thread.join();
  if (state_->status.error) throw Exception(*state_->status.error);
  return state_->status;
}

std::uint64_t UploadWriter::get_committed_offset() const { return state_->committed_offset; }

void UploadWriter::cancel() {
  state_->source->close({ErrorCause::kCancelled, "the upload was cancelled"});
  // The client does not poll a source again once it has its Seal.
  state_->uploader->cancel_uploads();
}

}  // namespace haul
