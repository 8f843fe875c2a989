// Decides which ranges of one byte stream are compressed.
#pragma once

#include "base/bytes.h"
#include "upload/protocol/ranges.h"

namespace haul::upload {

struct EncodedRange {
  std::size_t size = 0;  // Of the start of the input that `payload` holds.
  Codec codec = Codec::kNone;
  Bytes payload;  // Valid as long as the input, and until this thread encodes another range.
};

// A range should occupy its link for a short time whatever its content. The scheduler therefore
// offers get_expansion() times the link bytes that it means to send, and the encoder takes less if
// the content has become less compressible.
class RangeEncoder {
 public:
  // Precondition: `input` is not empty.
  EncodedRange encode_range(Bytes input, bool may_compress);

  // False while it skips content after a failed attempt.
  [[nodiscard]] bool is_attempt_due() const { return skipped_size_ >= skip_size_; }
  [[nodiscard]] double get_expansion() const { return expansion_; }

 private:
  double expansion_ = 1;
  std::uint64_t skip_size_ = 0;
  std::uint64_t skipped_size_ = 0;
};

}  // namespace haul::upload
