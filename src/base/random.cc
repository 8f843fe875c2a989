#include "base/random.h"

#include <openssl/rand.h>

#include <algorithm>

#include "base/error.h"

namespace haul {

void RandomSource::fill_bytes(MutableBytes output) {
  for (std::size_t offset = 0; offset < output.size(); offset += sizeof(std::uint64_t)) {
    const std::uint64_t value = draw_u64();
    std::memcpy(&output[offset], &value, std::min(sizeof(value), output.size() - offset));
  }
}

std::uint64_t SecureRandom::draw_u64() {
  if (remaining_count_ == 0) {
    HAUL_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(batch_.data()), sizeof(batch_)) == 1);
    remaining_count_ = batch_.size();
  }
  return batch_[--remaining_count_];
}

}  // namespace haul
