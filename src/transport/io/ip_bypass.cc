#include "transport/io/ip_bypass.h"

#include <linux/bpf.h>
#include <linux/capability.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <netinet/in.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

namespace haul::runtime {
namespace {

// BPF_TCX_INGRESS and TCX_NEXT, which Debian 12's headers lack.
constexpr std::uint32_t kTcxIngress = 46;
constexpr std::int32_t kTcxNext = -1;

constexpr std::uint8_t kContextRegister = BPF_REG_6;
constexpr std::uint8_t kFrameRegister = BPF_REG_10;
constexpr std::uint32_t kMaxAddressCount = 4096;

// Of the program's map, in network byte order.
struct AddressKey {
  std::array<std::uint8_t, 16> ip{};  // IPv4 is mapped into IPv6.
  std::uint16_t port = 0;
};

// On the program's stack: the key, then an IP header and the TCP ports.
constexpr std::int16_t kKeyOffset = -72;
constexpr std::int16_t kHeaderOffset = -48;

using Program = std::vector<bpf_insn>;

bpf_insn make_constant_move(std::uint8_t destination, std::int32_t value) {
  return {BPF_ALU64 | BPF_MOV | BPF_K, destination, 0, 0, value};
}

bpf_insn make_register_move(std::uint8_t destination, std::uint8_t source) {
  return {BPF_ALU64 | BPF_MOV | BPF_X, destination, source, 0, 0};
}

// Both use R0. `size` is BPF_B, BPF_H, BPF_W or BPF_DW.
bpf_insn make_load(std::uint8_t size, std::uint8_t base, std::ptrdiff_t offset) {
  return {static_cast<std::uint8_t>(BPF_LDX | BPF_MEM | size), BPF_REG_0, base,
          static_cast<std::int16_t>(offset), 0};
}

bpf_insn make_store(std::uint8_t size, std::uint8_t base, std::ptrdiff_t offset) {
  return {static_cast<std::uint8_t>(BPF_STX | BPF_MEM | size), base, BPF_REG_0,
          static_cast<std::int16_t>(offset), 0};
}

// Jumps if R0 differs from `value`; append_family_block() sets the distance.
constexpr std::uint8_t kMismatchJumpCode = BPF_JMP32 | BPF_JNE | BPF_K;
bpf_insn make_mismatch_jump(std::int32_t value) {
  return {kMismatchJumpCode, BPF_REG_0, 0, 0, value};
}

constexpr bpf_insn kNullJump{BPF_JMP | BPF_JEQ | BPF_K, BPF_REG_0, 0, 0, 0};  // The same.

bpf_insn make_call(bpf_func_id function) { return {BPF_JMP | BPF_CALL, 0, 0, 0, function}; }

void append_stack_pointer(Program& program, std::uint8_t destination, std::int16_t offset) {
  program.insert(program.end(), {make_register_move(destination, kFrameRegister),
                                 bpf_insn{BPF_ALU64 | BPF_ADD, destination, 0, 0, offset}});
}

// Packets with IPv4 options or IPv6 extension headers do not match, and take the slower path.
void append_header_test(Program& program, bool is_v4) {
  program.insert(program.end(),
                 {make_register_move(BPF_REG_1, kContextRegister), make_constant_move(BPF_REG_2, 0),
                  make_constant_move(BPF_REG_4, is_v4 ? 24 : 44),
                  make_constant_move(BPF_REG_5, BPF_HDR_START_NET)});
  append_stack_pointer(program, BPF_REG_3, kHeaderOffset);
  program.insert(program.end(), {make_call(BPF_FUNC_skb_load_bytes_relative), make_mismatch_jump(0),
                                 make_load(BPF_B, kFrameRegister, kHeaderOffset + (is_v4 ? 9 : 6)),
                                 make_mismatch_jump(IPPROTO_TCP)});
  if (!is_v4) return;
  const std::int32_t fragment_mask = htons(0x3fff);
  program.insert(
      program.end(),
      {make_load(BPF_B, kFrameRegister, kHeaderOffset), make_mismatch_jump(0x45),
       make_load(BPF_H, kFrameRegister, kHeaderOffset + 6),
       bpf_insn{BPF_ALU | BPF_AND, BPF_REG_0, 0, 0, fragment_mask}, make_mismatch_jump(0)});
}

void append_address_lookup(Program& program, bool is_v4, const FileDescriptor& address_map) {
  const auto copy_to_key = [&](std::uint8_t size, int header_offset, int key_offset) {
    program.insert(program.end(), {make_load(size, kFrameRegister, kHeaderOffset + header_offset),
                                   make_store(size, kFrameRegister, kKeyOffset + key_offset)});
  };
  if (is_v4) {
    program.insert(program.end(), {make_constant_move(BPF_REG_0, 0xffff),
                                   make_store(BPF_H, kFrameRegister, kKeyOffset + 10)});
    copy_to_key(BPF_W, 16, 12);
  } else {
    for (int offset = 0; offset < 16; offset += 4) copy_to_key(BPF_W, 24 + offset, offset);
  }
  copy_to_key(BPF_H, is_v4 ? 22 : 42, offsetof(AddressKey, port));
  append_stack_pointer(program, BPF_REG_2, kKeyOffset);
  program.insert(program.end(),
                 {bpf_insn{BPF_LD | BPF_DW, BPF_REG_1, BPF_PSEUDO_MAP_FD, 0, address_map.get()},
                  bpf_insn{}, make_call(BPF_FUNC_map_lookup_elem), kNullJump});
}

void append_exit(Program& program) {
  program.insert(program.end(), {make_constant_move(BPF_REG_0, kTcxNext),
                                 bpf_insn{BPF_JMP | BPF_EXIT, 0, 0, 0, 0}});
}

// Marks a packet for an address in the map and exits; any other packet continues after the block.
void append_family_block(Program& program, bool is_v4, const FileDescriptor& address_map) {
  Program block{make_load(BPF_W, kContextRegister, offsetof(__sk_buff, pkt_type)),
                make_mismatch_jump(PACKET_HOST),
                make_load(BPF_W, kContextRegister, offsetof(__sk_buff, protocol)),
                make_mismatch_jump(htons(is_v4 ? ETH_P_IP : ETH_P_IPV6))};
  append_header_test(block, is_v4);
  append_address_lookup(block, is_v4, address_map);
  block.insert(block.end(), {make_constant_move(BPF_REG_0, kIpBypassMark),
                             make_store(BPF_W, kContextRegister, offsetof(__sk_buff, mark)),
                             make_register_move(BPF_REG_1, kContextRegister),
                             make_constant_move(BPF_REG_2, PACKET_OTHERHOST),
                             make_call(BPF_FUNC_skb_change_type)});
  append_exit(block);
  for (std::size_t index = 0; index < block.size(); ++index) {
    if (block[index].code != kMismatchJumpCode && block[index].code != kNullJump.code) continue;
    block[index].off = static_cast<std::int16_t>(block.size() - index - 1);
  }
  program.insert(program.end(), block.begin(), block.end());
}

Program build_program(const FileDescriptor& address_map) {
  Program program{make_register_move(kContextRegister, BPF_REG_1),
                  make_constant_move(BPF_REG_0, 0)};
  // Without CAP_PERFMON, the verifier rejects a helper's access to an uninitialized stack.
  for (int offset = kKeyOffset; offset < 0; offset += 8) {
    program.push_back(make_store(BPF_DW, kFrameRegister, offset));
  }
  for (const bool is_v4 : {true, false}) append_family_block(program, is_v4, address_map);
  append_exit(program);
  return program;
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

Expected<IpBypassProgram> load_program() {
  bpf_attr map = make_attributes();
  map.map_type = BPF_MAP_TYPE_HASH;
  map.key_size = sizeof(AddressKey);
  map.value_size = 1;
  map.max_entries = kMaxAddressCount;
  IpBypassProgram loaded{.address_map = create_bpf_object(BPF_MAP_CREATE, map)};
  if (!loaded.address_map.is_valid()) {
    return make_system_error(ErrorCause::kFailed, "cannot create an eBPF map");
  }
  const Program instructions = build_program(loaded.address_map);
  bpf_attr load = make_attributes();
  load.prog_type = BPF_PROG_TYPE_SCHED_CLS;
  load.insn_cnt = instructions.size();
  load.insns = reinterpret_cast<std::uintptr_t>(instructions.data());
  load.license = reinterpret_cast<std::uintptr_t>("");
  loaded.program = create_bpf_object(BPF_PROG_LOAD, load);
  if (loaded.program.is_valid()) return loaded;
  return make_system_error(ErrorCause::kFailed, "cannot load an eBPF program");
}

// For the next IpBypass of this thread.
thread_local std::optional<Expected<IpBypassProgram>> early_program;

// `command` is BPF_MAP_UPDATE_ELEM or BPF_MAP_DELETE_ELEM.
bool change_address_map(const IpBypassProgram& loaded, bpf_cmd command,
                        const SocketAddress& address) {
  const AddressKey key{address.ip.get_v6_bytes(), htons(address.port)};
  const std::uint8_t value = 1;
  bpf_attr attributes = make_attributes();
  attributes.map_fd = loaded.address_map.get();
  attributes.key = reinterpret_cast<std::uintptr_t>(&key);
  if (command == BPF_MAP_UPDATE_ELEM) attributes.value = reinterpret_cast<std::uintptr_t>(&value);
  return ::syscall(SYS_bpf, command, &attributes, sizeof(attributes)) == 0;
}

}  // namespace

Expected<> load_ip_bypass_and_drop_capabilities() {
  early_program = load_program();
  if (::geteuid() == 0) return {};
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  if (::syscall(SYS_capget, &header, sets.data()) != 0) {
    return make_system_error(ErrorCause::kFailed, "cannot read the capabilities");
  }
  bool has_changed = false;
  for (const int capability : {CAP_BPF, CAP_NET_ADMIN}) {
    __user_cap_data_struct& set = sets[CAP_TO_INDEX(capability)];
    has_changed |= (set.permitted & CAP_TO_MASK(capability)) != 0;
    for (__u32* mask : {&set.effective, &set.permitted, &set.inheritable}) {
      *mask &= ~CAP_TO_MASK(capability);
    }
  }
  if (!has_changed || ::syscall(SYS_capset, &header, sets.data()) == 0) return {};
  return make_system_error(ErrorCause::kFailed, "cannot drop CAP_BPF and CAP_NET_ADMIN");
}

IpBypass::IpBypass() : program_(std::exchange(early_program, std::nullopt)) {}

std::map<int, Error> IpBypass::update_links(
    const std::map<int, std::vector<SocketAddress>>& links) {
  std::map<int, Error> errors;
  std::set<SocketAddress> stale_addresses = addresses_;
  for (const auto& [link_index, addresses] : links) {
    if (auto result = add_link(link_index, addresses); !result)
      errors.emplace(link_index, std::move(result.error()));
    for (const SocketAddress& address : addresses) stale_addresses.erase(address);
  }
  for (const SocketAddress& address : stale_addresses) {
    change_address_map(**program_, BPF_MAP_DELETE_ELEM, address);
    addresses_.erase(address);
  }
  std::erase_if(attachments_, [&](const auto& entry) { return !links.contains(entry.first); });
  return errors;
}

Expected<> IpBypass::add_link(int link_index, const std::vector<SocketAddress>& addresses) {
  if (!program_) program_ = load_program();
  const Expected<IpBypassProgram>& loaded = *program_;
  if (!loaded) return make_unexpected(loaded.error());
  for (const SocketAddress& address : addresses) {
    if (!change_address_map(*loaded, BPF_MAP_UPDATE_ELEM, address)) {
      return make_system_error(ErrorCause::kFailed, "cannot add {} to an eBPF map",
                               address.to_string());
    }
    addresses_.insert(address);
  }
  if (attachments_.contains(link_index)) return {};
  bpf_attr attachment = make_attributes();
  attachment.link_create.prog_fd = loaded->program.get();
  attachment.link_create.target_ifindex = link_index;
  attachment.link_create.attach_type = kTcxIngress;
  FileDescriptor link = create_bpf_object(BPF_LINK_CREATE, attachment);
  if (!link.is_valid()) {
    return make_system_error(ErrorCause::kFailed, "cannot attach an eBPF program to link_index={}",
                             link_index);
  }
  attachments_.emplace(link_index, std::move(link));
  return {};
}

}  // namespace haul::runtime
