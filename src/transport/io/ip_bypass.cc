#include "transport/io/ip_bypass.h"

#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <netinet/in.h>
#include <sys/syscall.h>

#include <cstring>

namespace haul::runtime {
namespace {

// BPF_TCX_INGRESS and TCX_NEXT, which Debian 12's headers lack.
constexpr std::uint32_t kTcxIngress = 46;
constexpr std::int32_t kTcxNext = -1;

constexpr std::uint8_t kContextRegister = BPF_REG_6;
constexpr std::uint8_t kFrameRegister = BPF_REG_10;
// An IPv6 header and the TCP ports, copied to the stack at kHeaderOffset.
constexpr std::size_t kMaxHeaderSize = 44;
constexpr std::int16_t kHeaderOffset = -48;

using Program = std::vector<bpf_insn>;

// A packet matches if its first `size` bytes, masked, equal `value`.
struct HeaderPattern {
  std::size_t size = 0;
  std::array<std::uint8_t, kMaxHeaderSize> mask{};
  std::array<std::uint8_t, kMaxHeaderSize> value{};

  void require_bytes(std::size_t offset, Bytes bytes) {
    std::memset(&mask[offset], 0xff, bytes.size());
    std::memcpy(&value[offset], bytes.data(), bytes.size());
  }
  void require_byte(std::size_t offset, std::uint8_t byte) { require_bytes(offset, {&byte, 1}); }
};

// Packets with IPv4 options or IPv6 extension headers do not match, and take the slower path.
HeaderPattern make_pattern(const SocketAddress& address) {
  HeaderPattern pattern{.size = address.ip.is_v4() ? 24 : kMaxHeaderSize};
  if (address.ip.is_v4()) {
    pattern.require_byte(0, 0x45);
    store_big_endian<std::uint16_t>(&pattern.mask[6], 0x3fff);  // Not a fragment.
    pattern.require_byte(9, IPPROTO_TCP);
    pattern.require_bytes(16, address.ip.get_bytes());
  } else {
    pattern.require_byte(6, IPPROTO_TCP);
    pattern.require_bytes(24, address.ip.get_bytes());
  }
  pattern.require_byte(pattern.size - 2, address.port >> 8);
  pattern.require_byte(pattern.size - 1, address.port & 0xff);
  return pattern;
}

bpf_insn make_constant_move(std::uint8_t destination, std::int32_t value) {
  return {BPF_ALU64 | BPF_MOV | BPF_K, destination, 0, 0, value};
}

bpf_insn make_register_move(std::uint8_t destination, std::uint8_t source) {
  return {BPF_ALU64 | BPF_MOV | BPF_X, destination, source, 0, 0};
}

// Loads 32 bits into R0.
bpf_insn make_word_load(std::uint8_t base, std::ptrdiff_t offset) {
  return {BPF_LDX | BPF_MEM | BPF_W, BPF_REG_0, base, static_cast<std::int16_t>(offset), 0};
}

// Jumps if R0 differs from `value`; append_address_block() sets the distance.
constexpr std::uint8_t kMismatchJumpCode = BPF_JMP32 | BPF_JNE | BPF_K;
bpf_insn make_mismatch_jump(std::int32_t value) {
  return {kMismatchJumpCode, BPF_REG_0, 0, 0, value};
}

bpf_insn make_call(bpf_func_id function) { return {BPF_JMP | BPF_CALL, 0, 0, 0, function}; }

std::int32_t load_native_word(const std::uint8_t* bytes) {
  std::int32_t word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return word;
}

void append_pattern_test(Program& program, const HeaderPattern& pattern) {
  program.insert(program.end(),
                 {make_register_move(BPF_REG_1, kContextRegister), make_constant_move(BPF_REG_2, 0),
                  make_register_move(BPF_REG_3, kFrameRegister),
                  bpf_insn{BPF_ALU64 | BPF_ADD, BPF_REG_3, 0, 0, kHeaderOffset},
                  make_constant_move(BPF_REG_4, static_cast<std::int32_t>(pattern.size)),
                  make_constant_move(BPF_REG_5, BPF_HDR_START_NET),
                  make_call(BPF_FUNC_skb_load_bytes_relative), make_mismatch_jump(0)});
  for (std::size_t offset = 0; offset < pattern.size; offset += sizeof(std::int32_t)) {
    const std::int32_t mask = load_native_word(&pattern.mask[offset]);
    if (mask == 0) continue;
    program.insert(program.end(), {make_word_load(kFrameRegister, kHeaderOffset + offset),
                                   bpf_insn{BPF_ALU | BPF_AND, BPF_REG_0, 0, 0, mask},
                                   make_mismatch_jump(load_native_word(&pattern.value[offset]))});
  }
}

void append_exit(Program& program) {
  program.insert(program.end(), {make_constant_move(BPF_REG_0, kTcxNext),
                                 bpf_insn{BPF_JMP | BPF_EXIT, 0, 0, 0, 0}});
}

// Marks a packet for `address` and exits; any other packet continues after the block.
void append_address_block(Program& program, const SocketAddress& address) {
  Program block{make_word_load(kContextRegister, offsetof(__sk_buff, pkt_type)),
                make_mismatch_jump(PACKET_HOST),
                make_word_load(kContextRegister, offsetof(__sk_buff, protocol)),
                make_mismatch_jump(htons(address.ip.is_v4() ? ETH_P_IP : ETH_P_IPV6))};
  append_pattern_test(block, make_pattern(address));
  block.insert(block.end(), {make_constant_move(BPF_REG_0, kIpBypassMark),
                             bpf_insn{BPF_STX | BPF_MEM | BPF_W, kContextRegister, BPF_REG_0,
                                      offsetof(__sk_buff, mark), 0},
                             make_register_move(BPF_REG_1, kContextRegister),
                             make_constant_move(BPF_REG_2, PACKET_OTHERHOST),
                             make_call(BPF_FUNC_skb_change_type)});
  append_exit(block);
  for (std::size_t index = 0; index < block.size(); ++index) {
    if (block[index].code != kMismatchJumpCode) continue;
    block[index].off = static_cast<std::int16_t>(block.size() - index - 1);
  }
  program.insert(program.end(), block.begin(), block.end());
}

// The kernel requires every unused byte to be zero.
bpf_attr make_attributes() {
  bpf_attr attributes;
  std::memset(&attributes, 0, sizeof(attributes));
  return attributes;
}

FileDescriptor create_bpf_object(bpf_cmd command, const bpf_attr& attributes) {
  return FileDescriptor(
      static_cast<int>(::syscall(SYS_bpf, command, &attributes, sizeof(attributes))));
}

}  // namespace

Expected<FileDescriptor> attach_ip_bypass(int link_index,
                                          const std::vector<SocketAddress>& addresses) {
  Program instructions{make_register_move(kContextRegister, BPF_REG_1)};
  for (const SocketAddress& address : addresses) append_address_block(instructions, address);
  append_exit(instructions);

  bpf_attr load = make_attributes();
  load.prog_type = BPF_PROG_TYPE_SCHED_CLS;
  load.insn_cnt = instructions.size();
  load.insns = reinterpret_cast<std::uintptr_t>(instructions.data());
  load.license = reinterpret_cast<std::uintptr_t>("");
  const FileDescriptor program = create_bpf_object(BPF_PROG_LOAD, load);
  if (!program.is_valid()) {
    return make_system_error(ErrorCause::kFailed, "cannot load an eBPF program");
  }

  bpf_attr attachment = make_attributes();
  attachment.link_create.prog_fd = program.get();
  attachment.link_create.target_ifindex = link_index;
  attachment.link_create.attach_type = kTcxIngress;
  FileDescriptor link = create_bpf_object(BPF_LINK_CREATE, attachment);
  if (link.is_valid()) return link;
  return make_system_error(ErrorCause::kFailed, "cannot attach an eBPF program to link_index={}",
                           link_index);
}

}  // namespace haul::runtime
