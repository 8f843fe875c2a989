// Tokens, initial data sequence numbers and HMACs (RFC 8684 sections 3.1, 3.2 and 3.4.1).
#pragma once

#include <cstdint>

#include "base/sha256.h"
#include "transport/tcp/data_offset.h"
#include "transport/wire/options.h"

namespace haul::mptcp {

using tcp::DataOffset;
using tcp::DataRange;
using tcp::DataRangeSet;

// Also converts between the offsets and the data sequence numbers of its owner's stream.
struct Key {
  [[nodiscard]] std::uint64_t get_data_sequence(DataOffset offset) const {
    return first_data_sequence + offset.value;
  }
  [[nodiscard]] wire::WireDataSequence encode_offset(DataOffset offset, bool is_64_bit) const {
    return {get_data_sequence(offset) & (is_64_bit ? UINT64_MAX : UINT32_MAX), is_64_bit};
  }
  // A 32-bit `sequence` means the offset nearest to `reference` (RFC 8684 section 3.3.1).
  [[nodiscard]] DataOffset decode_offset(wire::WireDataSequence sequence,
                                         DataOffset reference) const {
    if (sequence.is_64_bit) return DataOffset(sequence.value - first_data_sequence);
    return reference + tcp::get_wrapped_distance(get_data_sequence(reference), sequence.value);
  }

  std::uint64_t value = 0;
  std::uint64_t first_data_sequence = 0;  // IDSN + 1: the DSN of stream offset 0.
  std::uint32_t token = 0;
};

// One host's contribution to a join.
struct JoinParty {
  std::uint64_t key = 0;
  std::uint32_t nonce = 0;
};

Key derive_key(std::uint64_t value);
// HMAC-SHA256 whose key is the two values in big-endian order.
Sha256Digest compute_hmac(std::uint64_t first_key, std::uint64_t second_key, Bytes message);

std::uint64_t compute_syn_ack_hmac(JoinParty sender, JoinParty receiver);
wire::MpJoinAck compute_join_ack(JoinParty sender, JoinParty receiver);
// Compares in constant time.
bool verify_join_ack(const wire::MpJoinAck& ack, JoinParty sender, JoinParty receiver);
std::uint64_t compute_add_address_hmac(std::uint64_t sender_key, std::uint64_t receiver_key,
                                       const wire::AddAddress& option);

// The option of this stack's handshakes, which always require DSS checksums.
wire::MpCapable make_mp_capable();
// False for the versions and flags that RFC 8684 section 3.1 treats as plain TCP.
bool is_usable(const wire::MpCapable& option);

}  // namespace haul::mptcp
