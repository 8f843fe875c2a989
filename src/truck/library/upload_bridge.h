// Converts between the public upload types and the uploader's.
#pragma once

#include "haul/upload_client.h"
#include "truck/library/exception_bridge.h"
#include "truck/send/file_uploader.h"

namespace haul::library {

inline std::unique_ptr<send::FileUploader> open_uploader(const UploadOptions& options) {
  return get_value_or_throw(send::FileUploader::open(
      {.host = {get_value_or_throw(runtime::parse_network_kind(options.network)),
                options.interfaces},
       .servers = options.servers,
       .credentials_directory = options.credentials_directory}));
}

inline UploadStatus convert_event(const upload::UploadEvent& event) {
  UploadStatus status{.name = event.description.name,
                      .size = event.get_size(),
                      .committed_offset = event.committed_offset,
                      .sha256 = event.seal ? to_hex(event.seal->sha256) : "",
                      .is_complete = event.kind == upload::EventKind::kCompleted};
  if (event.kind == upload::EventKind::kFailed) status.error = to_exception(event.error);
  return status;
}

}  // namespace haul::library
