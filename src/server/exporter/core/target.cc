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

}  // namespace haul::exporter
