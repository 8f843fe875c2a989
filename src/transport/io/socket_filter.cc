#include "transport/io/socket_filter.h"

#include <linux/if_packet.h>

#include <algorithm>

#include "os/runtime/socket.h"
#include "transport/io/ip_bypass.h"
#include "transport/mptcp/steering.h"
#include "transport/wire/segment.h"

namespace haul::runtime {
namespace {

constexpr std::uint32_t kAcceptPacket = 0xffff'ffff;
constexpr std::uint32_t kIpv6HeaderSize = 40;
constexpr std::uint32_t kTcpHeaderSize = 20;
// Linux's MP_JOIN SYN has five options before MP_JOIN. The host forwards what the program misses.
constexpr int kMaxExaminedOptionCount = 10;

// Conditional jumps reach only 255 instructions, so each one skips a single following instruction,
// which is a return or an unconditional jump.
class Assembler {
 public:
  using Label = std::vector<std::size_t>;  // The indexes of the jumps that await it.

  void emit(std::uint16_t code, std::uint32_t operand = 0) {
    program_.push_back({code, 0, 0, operand});
  }
  // Runs the next instruction only if the comparison of A with `operand` is true, or only if false.
  void emit_if(std::uint16_t comparison, std::uint32_t operand) {
    program_.push_back({static_cast<std::uint16_t>(BPF_JMP | comparison), 0, 1, operand});
  }
  void emit_unless(std::uint16_t comparison, std::uint32_t operand) {
    program_.push_back({static_cast<std::uint16_t>(BPF_JMP | comparison), 1, 0, operand});
  }
  void emit_return(std::uint32_t value) { emit(BPF_RET | BPF_K, value); }
  void emit_jump(Label& label) {
    label.push_back(program_.size());
    emit(BPF_JMP | BPF_JA);
  }
  // The kernel rejects a program that does not end in a return, but allows unreachable code.
  void bind_label(const Label& label) {
    for (const std::size_t index : label) program_[index].k = program_.size() - index - 1;
  }
  SocketFilter take_program() { return std::move(program_); }

 private:
  SocketFilter program_;
};

// Jumps to `match` if the destination address is in `prefix`.
void emit_prefix_test(Assembler& assembler, const IpPrefix& prefix, Assembler::Label& match) {
  const std::uint32_t address_offset = prefix.ip.is_v4() ? 16 : 24;
  Assembler::Label mismatch;
  for (std::uint32_t bit_offset = 0; bit_offset < prefix.bit_count; bit_offset += 32) {
    const std::uint32_t ignored_bit_count = 32 - std::min(prefix.bit_count - bit_offset, 32U);
    const auto word = load_big_endian<std::uint32_t>(&prefix.ip.get_bytes()[bit_offset / 8]);
    assembler.emit(BPF_LD | BPF_W | BPF_ABS, address_offset + bit_offset / 8);
    if (ignored_bit_count > 0) assembler.emit(BPF_ALU | BPF_RSH, ignored_bit_count);
    assembler.emit_unless(BPF_JEQ, word >> ignored_bit_count);
    assembler.emit_jump(mismatch);
  }
  assembler.emit_jump(match);
  assembler.bind_label(mismatch);
}

void emit_fragment_rejection(Assembler& assembler) {
  assembler.emit(BPF_LD | BPF_H | BPF_ABS, 6);
  assembler.emit_if(BPF_JSET, 0x3fff);  // The more-fragments flag and the fragment offset.
  assembler.emit_return(0);
}

// Sets X to the offset of the TCP header.
void emit_load_tcp_offset(Assembler& assembler) {
  assembler.emit(BPF_LDX | BPF_IMM, kIpv6HeaderSize);
  assembler.emit(BPF_LD | BPF_B | BPF_ABS, 0);
  assembler.emit_unless(BPF_JGE, 0x60);
  assembler.emit(BPF_LDX | BPF_B | BPF_MSH, 0);
}

// With X at a TCP option, jumps to `found` if it is MP_JOIN and to `absent` at the end of the
// packet or of the options; otherwise advances X to the next option.
void emit_option_step(Assembler& assembler, Assembler::Label& found, Assembler::Label& absent) {
  constexpr std::uint32_t kJoinSynLength = 12;
  constexpr std::uint32_t kJoinSynPrefix = 30 << 12 | kJoinSynLength << 4 | 1;  // Kind to subtype.
  assembler.emit(BPF_LD | BPF_W | BPF_LEN);
  assembler.emit(BPF_ALU | BPF_SUB | BPF_X);
  assembler.emit_unless(BPF_JGE, kJoinSynLength);
  assembler.emit_jump(absent);
  assembler.emit(BPF_LD | BPF_W | BPF_IND, 0);
  assembler.emit(BPF_ALU | BPF_RSH, 12);
  assembler.emit_if(BPF_JEQ, kJoinSynPrefix);
  assembler.emit_jump(found);
  assembler.emit(BPF_LD | BPF_B | BPF_IND, 0);
  assembler.emit_if(BPF_JEQ, 0);
  assembler.emit_jump(absent);
  assembler.emit_unless(BPF_JEQ, 1);  // The kind of a no-operation option equals its length.
  assembler.emit(BPF_LD | BPF_B | BPF_IND, 1);
  assembler.emit(BPF_ALU | BPF_ADD | BPF_X);
  assembler.emit(BPF_MISC | BPF_TAX);
}

}  // namespace

SocketFilter build_destination_filter(bool is_v4, const std::vector<IpPrefix>& destinations,
                                      const std::vector<std::uint16_t>& ports, bool accepts_icmp) {
  Assembler assembler;
  Assembler::Label for_host;
  assembler.emit(BPF_LD | BPF_W | BPF_ABS, SKF_AD_OFF + SKF_AD_PKTTYPE);
  assembler.emit_if(BPF_JEQ, PACKET_HOST);
  assembler.emit_jump(for_host);
  assembler.emit(BPF_LD | BPF_W | BPF_ABS, SKF_AD_OFF + SKF_AD_MARK);
  assembler.emit_unless(BPF_JEQ, kIpBypassMark);
  assembler.emit_return(0);
  assembler.bind_label(for_host);
  assembler.emit(BPF_LD | BPF_B | BPF_ABS, is_v4 ? 9 : 6);
  if (accepts_icmp) {
    Assembler::Label not_icmp;
    assembler.emit_unless(BPF_JEQ, is_v4 ? int{IPPROTO_ICMP} : int{IPPROTO_ICMPV6});
    assembler.emit_jump(not_icmp);
    emit_load_tcp_offset(assembler);
    assembler.emit(BPF_LD | BPF_B | BPF_IND, 0);
    assembler.emit_if(BPF_JEQ, is_v4 ? 3 : 2);
    assembler.emit_return(kAcceptPacket);
    assembler.emit_return(0);
    assembler.bind_label(not_icmp);
  }
  assembler.emit_unless(BPF_JEQ, IPPROTO_TCP);
  assembler.emit_return(0);
  if (is_v4) emit_fragment_rejection(assembler);

  Assembler::Label address_match;
  std::size_t address_count = 0;
  for (const IpPrefix& prefix : destinations) {
    if (prefix.ip.is_v4() != is_v4 || ++address_count > kMaxFilterAddressCount) continue;
    emit_prefix_test(assembler, prefix, address_match);
  }
  assembler.emit_return(0);
  assembler.bind_label(address_match);

  assembler.emit(BPF_LD | BPF_B | BPF_ABS, 0);
  assembler.emit(BPF_ALU | BPF_RSH, 4);
  assembler.emit_unless(BPF_JEQ, is_v4 ? 4 : 6);
  assembler.emit_return(0);
  assembler.emit(is_v4 ? BPF_LDX | BPF_B | BPF_MSH : BPF_LDX | BPF_IMM,
                 is_v4 ? 0 : kIpv6HeaderSize);
  assembler.emit(BPF_LD | BPF_H | BPF_IND, 2);
  for (const std::uint16_t port : ports) {
    assembler.emit_if(BPF_JEQ, port);
    assembler.emit_return(kAcceptPacket);
  }
  assembler.emit_return(ports.empty() ? kAcceptPacket : 0);
  return assembler.take_program();
}

SocketFilter build_udp_filter(int link_index, const SocketAddress& destination) {
  Assembler assembler;
  const auto require_field = [&](std::uint16_t mode, std::uint32_t offset, std::uint32_t value) {
    assembler.emit(BPF_LD | mode, offset);
    assembler.emit_unless(BPF_JEQ, value);
    assembler.emit_return(0);
  };
  require_field(BPF_W | BPF_ABS, SKF_AD_OFF + SKF_AD_IFINDEX, link_index);
  require_field(BPF_B | BPF_ABS, 9, IPPROTO_UDP);
  require_field(BPF_W | BPF_ABS, 16,
                load_big_endian<std::uint32_t>(destination.ip.get_bytes().data()));
  emit_fragment_rejection(assembler);
  assembler.emit(BPF_LDX | BPF_B | BPF_MSH, 0);
  require_field(BPF_H | BPF_IND, 2, destination.port);
  assembler.emit_return(kAcceptPacket);
  return assembler.take_program();
}

SocketFilter build_steering_program(std::uint32_t shard_count) {
  Assembler assembler;
  Assembler::Label syn, join, any_shard, reduce;
  emit_load_tcp_offset(assembler);
  assembler.emit(BPF_LD | BPF_B | BPF_IND, 13);
  assembler.emit_unless(BPF_JSET, wire::kAck);
  assembler.emit_jump(syn);
  assembler.emit(BPF_LD | BPF_W | BPF_IND, 8);
  assembler.emit(BPF_ALU | BPF_RSH, 32 - mptcp::kShardBitCount);
  assembler.emit_jump(reduce);

  assembler.bind_label(syn);
  assembler.emit(BPF_MISC | BPF_TXA);
  assembler.emit(BPF_ALU | BPF_ADD, kTcpHeaderSize);
  assembler.emit(BPF_MISC | BPF_TAX);
  for (int index = 0; index < kMaxExaminedOptionCount; ++index) {
    emit_option_step(assembler, join, any_shard);
  }
  assembler.bind_label(any_shard);
  emit_load_tcp_offset(assembler);
  // The sequence number is at offset 4 of the TCP header, and the token at offset 4 of MP_JOIN.
  assembler.bind_label(join);
  assembler.emit(BPF_LD | BPF_W | BPF_IND, 4);

  assembler.bind_label(reduce);
  assembler.emit(BPF_ALU | BPF_MOD, shard_count);
  assembler.emit(BPF_RET | BPF_A);
  return assembler.take_program();
}

SocketFilter build_drop_filter() { return {{BPF_RET | BPF_K, 0, 0, 0}}; }

Expected<> attach_filter(const FileDescriptor& socket, int level, int option_name,
                         SocketFilter filter) {
  const sock_fprog program{static_cast<unsigned short>(filter.size()), filter.data()};
  if (set_socket_option(socket, level, option_name, program)) return {};
  return make_system_error(ErrorCause::kFailed, "cannot attach a BPF program of {} instructions",
                           filter.size());
}

}  // namespace haul::runtime
