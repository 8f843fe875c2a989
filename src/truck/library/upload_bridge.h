// Converts between the public upload types and the uploader's.
#pragma once

#include "haul/upload_client.h"
#include "truck/library/exception_bridge.h"
#include "truck/send/file_uploader.h"

namespace haul::library {

inline std::unique_ptr<send::FileUploader> open_uploader(const UploadOptions& options) {
  return create_or_throw([&] {
    return send::FileUploader::open(
        {.host = {get_value_or_throw(runtime::parse_network_kind(options.network)),
                  options.interfaces},
         .servers = options.servers,
         .credentials_directory = options.credentials_directory});
  });
}

inline send::UploadPolicy convert_policy(const UploadPolicy& policy) {
  const auto check_range = [](std::string_view name, int value, int maximum) {
    if (value >= 0 && value <= maximum) return static_cast<std::uint8_t>(value);
    throw Exception(Exception::Kind::kUsage,
                    fmt::format("{}={} is outside the range 0 to {}", name, value, maximum));
  };
  return {check_range("priority", policy.priority, upload::kMaxPriority),
          upload::LinkPolicy{check_range("links", static_cast<int>(policy.links),
                                         static_cast<int>(UploadPolicy::Links::kUnmeteredOnly))},
          policy.metered_interfaces};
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
