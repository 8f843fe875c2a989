#include <algorithm>

#include "transport/wire/option_codec.h"

namespace haul::wire {
namespace {

// Reads consecutive fields. The caller has checked the option's length.
class FieldReader {
 public:
  FieldReader(Bytes option, std::size_t offset) : remaining_(option.subspan(offset)) {}

  [[nodiscard]] bool is_empty() const { return remaining_.empty(); }
  Bytes read_bytes(std::size_t size) {
    const Bytes bytes = remaining_.first(size);
    remaining_ = remaining_.subspan(size);
    return bytes;
  }
  std::uint16_t read_u16() { return load_big_endian<std::uint16_t>(read_bytes(2).data()); }
  std::uint32_t read_u32() { return load_big_endian<std::uint32_t>(read_bytes(4).data()); }
  std::uint64_t read_u64() { return load_big_endian<std::uint64_t>(read_bytes(8).data()); }
  WireDataSequence read_data_sequence(bool is_64_bit) {
    return {is_64_bit ? read_u64() : read_u32(), is_64_bit};
  }

 private:
  Bytes remaining_;
};

// Assigning Options{} would also zero the several hundred bytes of disengaged values.
void clear_options(Options& options) {
  auto& [mss, window_scale, is_sack_permitted, timestamps, sack_block_count, sack_blocks, capable,
         join_syn, join_syn_ack, join_ack, dss, add_address, remove_address, priority, fail,
         fast_close, reset, fallback_rules] = options;
  is_sack_permitted = false;
  sack_block_count = 0;
  sack_blocks = {};
  const auto reset_all = [](auto&... fields) { (fields.reset(), ...); };
  reset_all(mss, window_scale, timestamps, capable, join_syn, join_syn_ack, join_ack, dss,
            add_address, remove_address, priority, fail, fast_close, reset, fallback_rules);
}

// The flag of MP_JOIN, MP_PRIO, ADD_ADDR and MP_TCPRST in the byte that holds the subtype.
bool has_low_flag(Bytes option) { return (option[2] & 1) != 0; }

void parse_mp_capable(Bytes option, Options& options) {
  const std::size_t size = option.size();
  if (size != 4 && size != 12 && size != 20 && size != 22 && size != 24) return;
  MpCapable& capable = options.mp_capable.emplace();
  capable.version = option[2] & 0x0f;
  capable.flags = option[3];
  FieldReader reader(option, 4);
  if (!reader.is_empty()) capable.sender_key = reader.read_u64();
  if (!reader.is_empty()) capable.receiver_key = reader.read_u64();
  if (!reader.is_empty()) capable.data_level_length = reader.read_u16();
  if (!reader.is_empty()) capable.checksum = reader.read_u16();
}

void parse_mp_join(Bytes option, Options& options) {
  if (option.size() < 12) return;
  FieldReader reader(option, 4);
  if (option.size() == 12) {
    options.mp_join_syn = {has_low_flag(option), option[3], reader.read_u32(), reader.read_u32()};
  } else if (option.size() == 16) {
    options.mp_join_syn_ack = {has_low_flag(option), option[3], reader.read_u64(),
                               reader.read_u32()};
  } else if (option.size() == 24) {
    std::ranges::copy(reader.read_bytes(20), options.mp_join_ack.emplace().hmac.begin());
  }
}

void parse_dss(Bytes option, Options& options) {
  if (option.size() < 4) return;
  const auto has_flag = [flags = option[3]](std::uint8_t flag) { return (flags & flag) != 0; };
  std::size_t expected_size = 4;
  if (has_flag(kDssHasDataAck)) expected_size += has_flag(kDssHas64BitDataAck) ? 8 : 4;
  if (has_flag(kDssHasMapping)) expected_size += has_flag(kDssHas64BitSequence) ? 14 : 10;
  const bool has_checksum = has_flag(kDssHasMapping) && option.size() == expected_size + 2;
  if (option.size() != expected_size && !has_checksum) return;

  Dss& dss = options.dss.emplace();
  FieldReader reader(option, 4);
  if (has_flag(kDssHasDataAck)) {
    dss.data_ack = reader.read_data_sequence(has_flag(kDssHas64BitDataAck));
  }
  if (!has_flag(kDssHasMapping)) return;
  DssMapping& mapping = dss.mapping.emplace();
  mapping.data_sequence = reader.read_data_sequence(has_flag(kDssHas64BitSequence));
  mapping.subflow_sequence = reader.read_u32();
  mapping.data_level_length = reader.read_u16();
  if (has_checksum) mapping.checksum = reader.read_u16();
  mapping.has_data_fin = has_flag(kDssHasDataFin);
}

void parse_add_address(Bytes option, Options& options) {
  const bool is_echo = has_low_flag(option);
  const std::size_t fixed_size = is_echo ? 4 : 12;
  if (option.size() < fixed_size) return;
  const std::size_t port_size = (option.size() - fixed_size) & 2;
  const std::size_t address_size = option.size() - fixed_size - port_size;
  if (address_size != 4 && address_size != 16) return;
  AddAddress& add_address = options.add_address.emplace();
  add_address.address_id = option[3];
  FieldReader reader(option, 4);
  add_address.address = IpAddress::from_bytes(reader.read_bytes(address_size));
  if (port_size != 0) add_address.port = reader.read_u16();
  if (!is_echo) add_address.truncated_hmac = reader.read_u64();
}

void parse_remove_address(Bytes option, Options& options) {
  if (option.size() < 4) return;
  RemoveAddress& remove_address = options.remove_address.emplace();
  remove_address.count = std::min(option.size() - 3, remove_address.address_ids.size());
  std::ranges::copy(option.subspan(3, remove_address.count), remove_address.address_ids.begin());
}

void parse_mptcp_option(Bytes option, Options& options) {
  if (option.size() < 3) return;
  switch (static_cast<MptcpSubtype>(option[2] >> 4)) {
    case MptcpSubtype::kCapable:
      return parse_mp_capable(option, options);
    case MptcpSubtype::kJoin:
      return parse_mp_join(option, options);
    case MptcpSubtype::kDss:
      return parse_dss(option, options);
    case MptcpSubtype::kAddAddress:
      return parse_add_address(option, options);
    case MptcpSubtype::kRemoveAddress:
      return parse_remove_address(option, options);
    case MptcpSubtype::kPriority:
      if (option.size() == 3) options.mp_prio_is_backup = has_low_flag(option);
      return;
    case MptcpSubtype::kFail:
      if (option.size() == 12) options.mp_fail_data_sequence = FieldReader(option, 4).read_u64();
      return;
    case MptcpSubtype::kFastClose:
      if (option.size() == 12) options.mp_fastclose_key = FieldReader(option, 4).read_u64();
      return;
    case MptcpSubtype::kReset:
      if (option.size() != 4) return;
      options.mp_tcp_reset = {has_low_flag(option), static_cast<ResetReason>(option[3])};
      return;
  }
}

void parse_sack(Bytes option, Options& options) {
  const std::size_t block_count = option.size() / 8;
  if (option.size() % 8 != 2 || block_count > options.sack_blocks.size()) return;
  options.sack_block_count = block_count;
  options.sack_blocks = {};
  FieldReader reader(option, 2);
  for (SackBlock& block : std::span(options.sack_blocks).first(block_count)) {
    block = {reader.read_u32(), reader.read_u32()};
  }
}

}  // namespace

void parse_options(Bytes bytes, Options& options) {
  clear_options(options);
  visit_options(bytes, [&options](OptionKind kind, Bytes option) {
    FieldReader reader(option, 2);
    if (kind == OptionKind::kMptcp) {
      parse_mptcp_option(option, options);
    } else if (kind == OptionKind::kTimestamps && option.size() == 10) {
      options.timestamps = {reader.read_u32(), reader.read_u32()};
    } else if (kind == OptionKind::kSack) {
      parse_sack(option, options);
    } else if (kind == OptionKind::kMss && option.size() == 4) {
      options.mss = reader.read_u16();
    } else if (kind == OptionKind::kWindowScale && option.size() == 3) {
      options.window_scale = option[2];
    } else if (kind == OptionKind::kSackPermitted && option.size() == 2) {
      options.is_sack_permitted = true;
    } else if (kind == OptionKind::kExperiment && option.size() == 7 &&
               reader.read_u32() == kFallbackRulesExperimentId) {
      options.fallback_rules = {.is_reply = option.back() != 0};
    }
  });
}

}  // namespace haul::wire
