// Parsed TCP options, including Multipath TCP v1 (RFC 8684 section 3).
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/address.h"

namespace haul::wire {

inline constexpr std::size_t kMaxOptionsSize = 40;

struct Timestamps {
  std::uint32_t value = 0;
  std::uint32_t echo = 0;
  bool operator==(const Timestamps&) const = default;
};

struct SackBlock {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
  bool operator==(const SackBlock&) const = default;
};

// Each optional field requires the one before it; the option length follows from those present.
struct MpCapable {
  static constexpr std::uint8_t kChecksumRequired = 0x80;
  static constexpr std::uint8_t kExtension = 0x40;
  static constexpr std::uint8_t kNoJoinsToSource = 0x20;
  static constexpr std::uint8_t kHmacSha256 = 0x01;

  std::uint8_t version = 1;
  std::uint8_t flags = 0;
  std::optional<std::uint64_t> sender_key;
  std::optional<std::uint64_t> receiver_key;
  std::optional<std::uint16_t> data_level_length;
  std::optional<std::uint16_t> checksum;
  bool operator==(const MpCapable&) const = default;
};

struct MpJoinSyn {
  bool is_backup = false;
  std::uint8_t address_id = 0;
  std::uint32_t token = 0;
  std::uint32_t nonce = 0;
  bool operator==(const MpJoinSyn&) const = default;
};

struct MpJoinSynAck {
  bool is_backup = false;
  std::uint8_t address_id = 0;
  std::uint64_t truncated_hmac = 0;
  std::uint32_t nonce = 0;
  bool operator==(const MpJoinSynAck&) const = default;
};

struct MpJoinAck {
  std::array<std::uint8_t, 20> hmac{};
  bool operator==(const MpJoinAck&) const = default;
};

// A DSN or DATA_ACK as it appears on the wire: only its low 32 bits unless `is_64_bit`.
struct WireDataSequence {
  std::uint64_t value = 0;
  bool is_64_bit = false;
  bool operator==(const WireDataSequence&) const = default;
};

struct DssMapping {
  WireDataSequence data_sequence;
  std::uint32_t subflow_sequence = 0;  // Relative to the subflow's SYN.
  std::uint16_t data_level_length = 0;
  std::optional<std::uint16_t> checksum;
  bool has_data_fin = false;
  bool operator==(const DssMapping&) const = default;
};

struct Dss {
  std::optional<WireDataSequence> data_ack;
  std::optional<DssMapping> mapping;
  bool operator==(const Dss&) const = default;
};

struct AddAddress {
  std::uint8_t address_id = 0;
  IpAddress address;
  std::optional<std::uint16_t> port;
  std::optional<std::uint64_t> truncated_hmac;  // Absent in an echo.
  bool operator==(const AddAddress&) const = default;
};

// The parser keeps the first 8 address IDs of a longer option.
struct RemoveAddress {
  std::array<std::uint8_t, 8> address_ids{};
  std::uint8_t count = 0;
  bool operator==(const RemoveAddress&) const = default;
};

enum class ResetReason : std::uint8_t {
  kUnspecified = 0,
  kMptcpError = 1,
  kNoResources = 2,
  kProhibited = 3,
  kTooMuchOutstandingData = 4,
  kPoorPerformance = 5,
  kMiddleboxInterference = 6,
};

struct MpTcpReset {
  bool is_transient = false;
  ResetReason reason = ResetReason::kUnspecified;
  bool operator==(const MpTcpReset&) const = default;
};

// In a SYN or SYN/ACK: its sender obeys the rules of mptcp::Fallback.
struct FallbackRules {
  bool is_reply = false;  // So that a middlebox's echo of the SYN's option does not count.
  bool operator==(const FallbackRules&) const = default;
};

// The parser ignores unknown options and known ones with a wrong length.
struct Options {
  std::optional<std::uint16_t> mss;
  std::optional<std::uint8_t> window_scale;
  bool is_sack_permitted = false;
  std::optional<Timestamps> timestamps;
  std::uint8_t sack_block_count = 0;
  std::array<SackBlock, 4> sack_blocks{};

  std::optional<MpCapable> mp_capable;
  std::optional<MpJoinSyn> mp_join_syn;
  std::optional<MpJoinSynAck> mp_join_syn_ack;
  std::optional<MpJoinAck> mp_join_ack;
  std::optional<Dss> dss;
  std::optional<AddAddress> add_address;
  std::optional<RemoveAddress> remove_address;
  std::optional<bool> mp_prio_is_backup;
  std::optional<std::uint64_t> mp_fail_data_sequence;
  std::optional<std::uint64_t> mp_fastclose_key;
  std::optional<MpTcpReset> mp_tcp_reset;
  std::optional<FallbackRules> fallback_rules;

  // A Multipath TCP option for which a host sends an ACK that acknowledges nothing new.
  [[nodiscard]] bool has_signal() const {
    return mp_join_ack || add_address || remove_address || mp_prio_is_backup ||
           mp_fail_data_sequence || mp_fastclose_key;
  }
  bool operator==(const Options&) const = default;
};

// The encoded size with no padding between or after the options. It may exceed kMaxOptionsSize.
std::size_t get_unpadded_size(const Options& options);

}  // namespace haul::wire
