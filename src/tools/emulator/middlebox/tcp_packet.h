// A TCP packet that a middlebox edits in place, so that everything else in it stays unchanged.
#pragma once

#include <optional>

#include "tools/emulator/middlebox_config.h"
#include "transport/wire/layout.h"
#include "transport/wire/option_codec.h"

namespace haul::emulator {

// Wrap-around order of sequence numbers (RFC 1982).
constexpr bool is_before(std::uint32_t left, std::uint32_t right) {
  return static_cast<std::int32_t>(left - right) < 0;
}

constexpr std::uint32_t get_later_sequence(std::uint32_t left, std::uint32_t right) {
  return is_before(left, right) ? right : left;
}

struct FlowKey {
  SocketAddress client;
  SocketAddress server;
  auto operator<=>(const FlowKey&) const = default;
};

FlowKey read_flow(Direction direction, Bytes packet, const wire::PacketLayout& layout);

// A segment of the flow with only its addresses set.
wire::Segment make_segment(const FlowKey& flow, Direction direction);

class TcpPacket {
 public:
  // Returns nullopt unless `bytes` is an unfragmented TCP packet.
  static std::optional<TcpPacket> parse(Direction direction, Bytes bytes);
  static TcpPacket build(Direction direction, const wire::Segment& segment);

  [[nodiscard]] Direction get_direction() const { return direction_; }
  [[nodiscard]] bool is_uplink() const { return direction_ == Direction::kUplink; }
  [[nodiscard]] std::size_t get_size() const { return bytes_.size(); }
  [[nodiscard]] FlowKey get_flow() const { return read_flow(direction_, bytes_, layout_); }
  void set_client_address(const SocketAddress& address);

  [[nodiscard]] std::uint32_t get_sequence() const {
    return load_field<std::uint32_t>(wire::kSequenceOffset);
  }
  // Counts SYN and FIN.
  [[nodiscard]] std::uint32_t get_end_sequence() const;
  [[nodiscard]] std::uint32_t get_ack() const {
    return load_field<std::uint32_t>(wire::kAckOffset);
  }
  [[nodiscard]] std::uint16_t get_window() const {
    return load_field<std::uint16_t>(wire::kWindowOffset);
  }
  [[nodiscard]] std::uint8_t get_flags() const {
    return load_field<std::uint8_t>(wire::kFlagsOffset);
  }
  [[nodiscard]] bool has_any_flag(std::uint8_t flags) const { return (get_flags() & flags) != 0; }
  // A client's SYN without ACK.
  [[nodiscard]] bool is_opening() const {
    return is_uplink() && (get_flags() & (wire::kSyn | wire::kAck)) == wire::kSyn;
  }
  // Has payload, and neither SYN nor RST.
  [[nodiscard]] bool has_stream_data() const {
    return !get_payload().empty() && !has_any_flag(wire::kSyn | wire::kRst);
  }
  void set_sequence(std::uint32_t sequence) { store_field(wire::kSequenceOffset, sequence); }
  void set_ack(std::uint32_t ack) { store_field(wire::kAckOffset, ack); }
  void set_window(std::uint16_t window) { store_field(wire::kWindowOffset, window); }
  void set_flags(std::uint8_t flags) { store_field(wire::kFlagsOffset, flags); }

  [[nodiscard]] wire::Options parse_options() const;
  // Calls `edit(MutableBytes)` for each option of that kind; the bytes start at the kind.
  template <typename Editor>
  void edit_options(wire::OptionKind kind, Editor edit) {
    const MutableBytes header = MutableBytes(bytes_).first(layout_.payload_offset);
    wire::visit_options(header.subspan(layout_.tcp_offset + wire::kTcpHeaderSize),
                        [&](wire::OptionKind option_kind, MutableBytes option) {
                          if (option_kind != kind) return;
                          is_modified_ = true;
                          edit(option);
                        });
  }
  // Replaces each edge of each SACK block with `translate(edge)`.
  template <typename Translator>
  void translate_sack_blocks(Translator translate) {
    edit_options(wire::OptionKind::kSack, [&](MutableBytes option) {
      for (std::size_t offset = 2; offset + 4 <= option.size(); offset += 4) {
        store_big_endian<std::uint32_t>(&option[offset],
                                        translate(load_big_endian<std::uint32_t>(&option[offset])));
      }
    });
  }
  // Calls `edit(MutableBytes)` for each Multipath TCP option that passes `filter`.
  template <typename Editor>
  void edit_mptcp_options(OptionFilter filter, Editor edit) {
    edit_options(wire::OptionKind::kMptcp, [&](MutableBytes option) {
      if (option.size() > 2 &&
          (filter == OptionFilter::kAny || static_cast<int>(filter) == (option[2] >> 4) + 1)) {
        edit(option);
      }
    });
  }
  // Overwrites them with NOPs. Returns whether there were any.
  bool strip_mptcp_options(OptionFilter filter = OptionFilter::kAny);

  [[nodiscard]] Bytes get_payload() const { return Bytes(bytes_).subspan(layout_.payload_offset); }
  MutableBytes edit_payload();
  // A packet with the same headers and another payload.
  [[nodiscard]] TcpPacket copy_with_payload(Bytes payload) const;
  void append_payload(Bytes payload);

  // Repairs the length and the checksums if the packet was modified.
  Bytes serialize();

 private:
  TcpPacket(Direction direction, Bytes bytes, const wire::PacketLayout& layout)
      : direction_(direction), bytes_(bytes.begin(), bytes.end()), layout_(layout) {}

  template <typename Integer>
  [[nodiscard]] Integer load_field(std::size_t offset) const {
    return load_big_endian<Integer>(&bytes_[layout_.tcp_offset + offset]);
  }
  template <typename Integer>
  void store_field(std::size_t offset, Integer value) {
    store_big_endian(&bytes_[layout_.tcp_offset + offset], value);
    is_modified_ = true;
  }

  Direction direction_;
  Buffer bytes_;
  wire::PacketLayout layout_;
  bool is_modified_ = false;
};

// The RST with which a host that has no such connection answers (RFC 9293 section 3.10.7.1).
TcpPacket build_reset_reply(const TcpPacket& packet);

}  // namespace haul::emulator
