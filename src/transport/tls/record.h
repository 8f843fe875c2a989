// TLS 1.3 record protection with TLS_AES_128_GCM_SHA256 (RFC 8446 sections 5 and 7).
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/bytes.h"

namespace haul::tls {

inline constexpr std::size_t kRecordHeaderSize = 5;
inline constexpr std::size_t kRecordTagSize = 16;
inline constexpr std::size_t kMaxRecordPlaintextSize = 16384;
// What a record adds to its plaintext: the header, the content type and the tag.
inline constexpr std::size_t kRecordOverhead = kRecordHeaderSize + 1 + kRecordTagSize;
inline constexpr std::size_t kMaxRecordSize = kMaxRecordPlaintextSize + kRecordOverhead;

// The outer content type and the legacy version of every protected record.
inline constexpr std::array<std::uint8_t, 3> kRecordPrefix{23, 3, 3};

using TrafficSecret = std::array<std::uint8_t, 32>;

// The key and the sequence number of one direction.
class RecordCipher {
 public:
  RecordCipher() = default;
  RecordCipher(const TrafficSecret& secret, std::uint64_t sequence_number);

  [[nodiscard]] std::uint64_t get_sequence_number() const { return sequence_number_; }
  // Derives the next generation of the key (RFC 8446 section 7.2).
  void update_key();

  // Encrypts the concatenation of `plaintext`, which ends with the content type, into `record`.
  // Precondition: record.size() is the plaintext size plus kRecordHeaderSize plus kRecordTagSize.
  void seal_record(std::span<const Bytes> plaintext, MutableBytes record);
  // Decrypts the concatenation of `ciphertext` to `output`. Returns false if the tag is wrong;
  // `output` then holds unauthenticated bytes.
  [[nodiscard]] bool open_record(Bytes header, std::span<const Bytes> ciphertext, Bytes tag,
                                 std::uint8_t* output);

 private:
  std::array<std::uint8_t, 12> take_nonce();

  TrafficSecret secret_{};
  std::array<std::uint8_t, 16> key_{};
  std::array<std::uint8_t, 12> initialization_vector_{};
  std::uint64_t sequence_number_ = 0;
};

}  // namespace haul::tls
