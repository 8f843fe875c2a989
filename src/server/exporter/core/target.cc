#include "server/exporter/core/target.h"

namespace haul::exporter {

Payload Payload::create(Buffer content) {
  const SharedBytes bytes = SharedBytes::take(std::move(content));
  return {.chunks = {bytes}, .size = bytes.size(), .sha256 = compute_sha256(bytes.view)};
}

void check_existence(Target& target, std::string key, Callback<bool> callback) {
  target.head_object(std::move(key),
                     [callback = std::move(callback)](const Expected<ObjectInfo>& info) {
                       if (info || info.error().cause == ErrorCause::kNotFound)
                         return callback(info.has_value());
                       callback(make_unexpected(info.error()));
                     });
}

// The ETag of a multipart object ends with "-" and the number of parts.
bool may_share_parts(const Target& target, std::string_view tag) {
  return target.may_share_parts() && tag.find('-') != std::string_view::npos;
}

Callback<> classify_refusal(Target& target, std::string key, Callback<> callback) {
  return [&target, key = std::move(key), callback = std::move(callback)](const Expected<>& result) {
    if (result || result.error().cause != ErrorCause::kPermissionDenied) return callback(result);
    target.check_lock(key, [result, callback](const Expected<catalog::LockStatus>& status) {
      if (!status) return callback(make_unexpected(status.error()));
      if (status == catalog::LockStatus::kLocked || status == catalog::LockStatus::kUnknown)
        return callback(result);
      callback(make_error(ErrorCause::kFailed, "{}", result.error().message));
    });
  };
}

}  // namespace haul::exporter
