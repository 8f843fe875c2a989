// AES-128-GCM from the fastest library for this processor.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>

#include "base/bytes.h"

namespace haul::tls {

// Holds the schedule of the last key only, so that connections need not store their own.
class AesGcm {
 public:
  using Key = std::array<std::uint8_t, 16>;
  using Nonce = std::array<std::uint8_t, 12>;

  virtual ~AesGcm() = default;
  // Each processes the concatenation of `input` to `output`. `tag` has 16 bytes.
  virtual void encrypt(const Key& key, const Nonce& nonce, Bytes associated_data,
                       std::span<const Bytes> input, std::uint8_t* output, std::uint8_t* tag) = 0;
  [[nodiscard]] virtual bool decrypt(const Key& key, const Nonce& nonce, Bytes associated_data,
                                     std::span<const Bytes> input, std::uint8_t* output,
                                     const std::uint8_t* tag) = 0;
};

std::unique_ptr<AesGcm> create_openssl_aes_gcm();
// Null unless the build has libipsec-mb and the processor has AVX2. Uses VAES with AVX-512.
std::unique_ptr<AesGcm> create_ipsec_mb_aes_gcm();

// The calling thread's instance.
AesGcm& get_thread_aes_gcm();

}  // namespace haul::tls
