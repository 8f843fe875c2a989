#include "transport/wire/option_codec.h"

namespace haul::wire {
namespace {

// One description of the encoding serves both to measure and to write it.
template <bool kIsWriting>
class OptionEncoder {
 public:
  explicit OptionEncoder(std::uint8_t* output) : output_(output) {}

  [[gnu::flatten]] std::size_t encode_options(const Options& options) {
    if (options.mss) put_option(OptionKind::kMss, *options.mss);
    if (options.is_sack_permitted) put_option(OptionKind::kSackPermitted);
    if (const auto& timestamps = options.timestamps) {
      put_option(OptionKind::kTimestamps, timestamps->value, timestamps->echo);
    }
    if (options.window_scale) put_option(OptionKind::kWindowScale, *options.window_scale);
    if (options.sack_block_count > 0) {
      put_option(OptionKind::kSack, std::span(options.sack_blocks).first(options.sack_block_count));
    }
    put_handshake_options(options);
    if (options.dss) put_dss(*options.dss);
    put_signal_options(options);
    return size_;
  }

 private:
  void put_handshake_options(const Options& options) {
    if (const auto& capable = options.mp_capable) {
      put_mptcp_option(MptcpSubtype::kCapable, capable->version, capable->flags,
                       capable->sender_key, capable->receiver_key, capable->data_level_length,
                       capable->checksum);
    }
    if (const auto& join = options.mp_join_syn) {
      put_mptcp_option(MptcpSubtype::kJoin, join->is_backup, join->address_id, join->token,
                       join->nonce);
    }
    if (const auto& join = options.mp_join_syn_ack) {
      put_mptcp_option(MptcpSubtype::kJoin, join->is_backup, join->address_id, join->truncated_hmac,
                       join->nonce);
    }
    if (const auto& join = options.mp_join_ack) {
      put_mptcp_option(MptcpSubtype::kJoin, 0, kReservedByte, Bytes(join->hmac));
    }
    if (const auto& rules = options.fallback_rules) {
      put_option(OptionKind::kExperiment, kFallbackRulesExperimentId,
                 static_cast<std::uint8_t>(rules->is_reply));
    }
  }

  void put_dss(const Dss& dss) {
    std::uint8_t flags = 0;
    if (dss.data_ack) flags |= kDssHasDataAck | (dss.data_ack->is_64_bit ? kDssHas64BitDataAck : 0);
    if (dss.mapping) {
      flags |= kDssHasMapping | (dss.mapping->has_data_fin ? kDssHasDataFin : 0) |
               (dss.mapping->data_sequence.is_64_bit ? kDssHas64BitSequence : 0);
    }
    put_mptcp_option(MptcpSubtype::kDss, 0, flags, dss.data_ack, dss.mapping);
  }

  void put_signal_options(const Options& options) {
    if (const auto& added = options.add_address) {
      const bool is_echo = !added->truncated_hmac;
      put_mptcp_option(MptcpSubtype::kAddAddress, is_echo, added->address_id,
                       added->address.get_bytes(), added->port, added->truncated_hmac);
    }
    if (const auto& removed = options.remove_address) {
      put_mptcp_option(MptcpSubtype::kRemoveAddress, 0,
                       Bytes(removed->address_ids).first(removed->count));
    }
    if (options.mp_prio_is_backup) {
      put_mptcp_option(MptcpSubtype::kPriority, *options.mp_prio_is_backup);
    }
    if (options.mp_fail_data_sequence) {
      put_mptcp_option(MptcpSubtype::kFail, 0, kReservedByte, *options.mp_fail_data_sequence);
    }
    if (options.mp_fastclose_key) {
      put_mptcp_option(MptcpSubtype::kFastClose, 0, kReservedByte, *options.mp_fastclose_key);
    }
    if (const auto& reset = options.mp_tcp_reset) {
      put_mptcp_option(MptcpSubtype::kReset, reset->is_transient,
                       static_cast<std::uint8_t>(reset->reason));
    }
  }

  template <typename... Fields>
  void put_mptcp_option(MptcpSubtype subtype, std::uint8_t low_bits, const Fields&... fields) {
    const auto first_byte = static_cast<std::uint8_t>(static_cast<int>(subtype) << 4 | low_bits);
    put_option(OptionKind::kMptcp, first_byte, fields...);
  }

  template <typename... Fields>
  void put_option(OptionKind kind, const Fields&... fields) {
    const std::size_t start = size_;
    size_ += 2;
    (put_field(fields), ...);
    if constexpr (kIsWriting) {
      output_[start] = static_cast<std::uint8_t>(kind);
      output_[start + 1] = size_ - start;
    }
  }

  template <std::unsigned_integral Integer>
  void put_field(Integer value) {
    if constexpr (kIsWriting) store_big_endian(output_ + size_, value);
    size_ += sizeof(value);
  }
  template <typename Value>
  void put_field(const std::optional<Value>& value) {
    if (value) put_field(*value);
  }
  template <typename Element>
  void put_field(std::span<Element> elements) {
    for (const Element& element : elements) put_field(element);
  }
  void put_field(const SackBlock& block) {
    put_field(block.begin);
    put_field(block.end);
  }
  void put_field(const WireDataSequence& sequence) {
    if (sequence.is_64_bit) return put_field(sequence.value);
    put_field(static_cast<std::uint32_t>(sequence.value));
  }
  void put_field(const DssMapping& mapping) {
    put_field(mapping.data_sequence);
    put_field(mapping.subflow_sequence);
    put_field(mapping.data_level_length);
    put_field(mapping.checksum);
  }

  static constexpr std::uint8_t kReservedByte = 0;

  std::uint8_t* output_;
  std::size_t size_ = 0;
};

}  // namespace

std::size_t get_unpadded_size(const Options& options) {
  return OptionEncoder<false>(nullptr).encode_options(options);
}

std::size_t write_options(const Options& options, std::uint8_t* output) {
  return OptionEncoder<true>(output).encode_options(options);
}

}  // namespace haul::wire
