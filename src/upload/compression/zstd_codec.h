// One range as one zstd frame. Each thread has its own contexts.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/error.h"

namespace haul::upload {

// Returns nullopt if the frame would exceed `max_size` or kMaxEncodedRangeSize. The result is valid
// until this thread's next call.
std::optional<Bytes> compress_range(Bytes input, std::size_t max_size);

// One frame that states its content size.
Buffer compress_document(Bytes input);

// Reads untrusted input, and allocates only `size` bytes. Fails with
// ErrorCause::kProtocolViolation unless `frame` is one frame that expands to exactly that size.
Expected<SharedBytes> decompress_range(Bytes frame, std::size_t size);
// The same for a frame that states its own size, which must not exceed `max_size`.
Expected<SharedBytes> decompress_frame(Bytes frame, std::size_t max_size);

}  // namespace haul::upload
