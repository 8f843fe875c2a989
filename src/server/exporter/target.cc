#include "server/exporter/target.h"

namespace haul::exporter {

Payload Payload::create(Buffer content) {
  const SharedBytes bytes = SharedBytes::take(std::move(content));
  return {.chunks = {bytes}, .size = bytes.size(), .sha256 = compute_sha256(bytes.view)};
}

}  // namespace haul::exporter
