#include "runtime/xdp_socket.h"

#include <linux/if_ether.h>
#include <net/if_arp.h>
#include <sys/mman.h>

#include <atomic>

#include "runtime/ip_bypass.h"
#include "runtime/packet_socket.h"
#include "runtime/socket.h"

namespace haul::runtime {
namespace {

// The first kRingEntryCount frames receive, and the others send.
constexpr std::uint32_t kRingEntryCount = 8192;
constexpr std::size_t kXdpFrameSize = 2048;
constexpr std::size_t kFrameMemorySize = 2 * kRingEntryCount * kXdpFrameSize;
constexpr std::uint32_t kMaxFramesPerTurn = 340;

std::uint32_t load_index(std::uint32_t* index) {
  return std::atomic_ref(*index).load(std::memory_order_acquire);
}

void store_index(std::uint32_t* index, std::uint32_t value) {
  std::atomic_ref(*index).store(value, std::memory_order_release);
}

}  // namespace

Expected<std::unique_ptr<XdpSocket>> XdpSocket::open(const ShardInput& input, int link_index,
                                                     const std::vector<SocketAddress>& addresses) {
  std::unique_ptr<XdpSocket> self(new XdpSocket(input, link_index));
  HAUL_TRY(self->create_rings());
  const sockaddr_xdp address{.sxdp_family = AF_XDP,
                             .sxdp_ifindex = static_cast<std::uint32_t>(link_index)};
  if (::bind(self->socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) !=
      0) {
    return make_system_error(ErrorKind::kPermanent, "cannot bind an XDP socket");
  }
  auto attachment = attach_xdp_redirect(link_index, addresses, self->socket_);
  HAUL_TRY(attachment);
  self->attachment_ = std::move(*attachment);
  // Polling batches packets like the block timeout of a packet ring, and saves a wakeup per packet.
  self->poll_timer_ =
      input.loop.add_timer(1ms, [socket = self.get()](TimePoint) { socket->receive_packets(); });
  return self;
}

XdpSocket::~XdpSocket() {
  for (const MutableBytes mapping : mappings_) ::munmap(mapping.data(), mapping.size());
}

std::uint8_t* XdpSocket::map_memory(std::size_t size, int flags, int descriptor, off_t offset) {
  void* memory = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, flags, descriptor, offset);
  if (memory == MAP_FAILED) return nullptr;
  return mappings_.emplace_back(static_cast<std::uint8_t*>(memory), size).data();
}

template <typename Entry>
bool XdpSocket::map_ring(Ring<Entry>& ring, const xdp_ring_offset& offsets, off_t page_offset) {
  std::uint8_t* memory = map_memory(offsets.desc + kRingEntryCount * sizeof(Entry), MAP_SHARED,
                                    socket_.get(), page_offset);
  if (memory == nullptr) return false;
  ring = {reinterpret_cast<std::uint32_t*>(memory + offsets.producer),
          reinterpret_cast<std::uint32_t*>(memory + offsets.consumer),
          reinterpret_cast<Entry*>(memory + offsets.desc)};
  return true;
}

Expected<> XdpSocket::create_rings() {
  socket_ = FileDescriptor(::socket(AF_XDP, SOCK_RAW | SOCK_CLOEXEC, 0));
  frames_ = map_memory(kFrameMemorySize, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ::madvise(frames_, kFrameMemorySize, MADV_HUGEPAGE);
  const xdp_umem_reg memory{.addr = reinterpret_cast<std::uintptr_t>(frames_),
                            .len = kFrameMemorySize,
                            .chunk_size = kXdpFrameSize};
  bool is_ready = set_socket_option(socket_, SOL_XDP, XDP_UMEM_REG, memory);
  for (const int name : {XDP_RX_RING, XDP_TX_RING, XDP_UMEM_FILL_RING, XDP_UMEM_COMPLETION_RING}) {
    is_ready = is_ready && set_socket_option(socket_, SOL_XDP, name, kRingEntryCount);
  }
  xdp_mmap_offsets offsets{};
  socklen_t size = sizeof(offsets);
  if (!is_ready || ::getsockopt(socket_.get(), SOL_XDP, XDP_MMAP_OFFSETS, &offsets, &size) != 0 ||
      !map_ring(receive_ring_, offsets.rx, XDP_PGOFF_RX_RING) ||
      !map_ring(send_ring_, offsets.tx, XDP_PGOFF_TX_RING) ||
      !map_ring(fill_ring_, offsets.fr, XDP_UMEM_PGOFF_FILL_RING) ||
      !map_ring(completion_ring_, offsets.cr, XDP_UMEM_PGOFF_COMPLETION_RING)) {
    return make_system_error(ErrorKind::kPermanent, "cannot create the rings of an XDP socket");
  }
  for (std::uint32_t index = 0; index < kRingEntryCount; ++index) {
    fill_ring_.entries[index] = index * kXdpFrameSize;
  }
  store_index(fill_ring_.producer, kRingEntryCount);
  return {};
}

void XdpSocket::receive_packets() {
  const std::uint32_t first_index = *receive_ring_.consumer;
  const std::uint32_t count =
      std::min(load_index(receive_ring_.producer) - first_index, kMaxFramesPerTurn);
  const std::uint32_t fill_index = *fill_ring_.producer;
  for (std::uint32_t offset = 0; offset < count; ++offset) {
    const xdp_desc entry = receive_ring_.entries[(first_index + offset) % kRingEntryCount];
    if (offset + 1 < count) {
      const xdp_desc& next = receive_ring_.entries[(first_index + offset + 1) % kRingEntryCount];
      for (std::size_t line = 0; line < next.len; line += 64)
        __builtin_prefetch(frames_ + next.addr + line);
    }
    const Bytes frame(frames_ + entry.addr, entry.len);
    sockaddr_ll source{
        .sll_ifindex = link_index_, .sll_hatype = ARPHRD_ETHER, .sll_halen = ETH_ALEN};
    std::memcpy(source.sll_addr, &frame[ETH_ALEN], ETH_ALEN);
    std::memcpy(local_address_.data(), frame.data(), ETH_ALEN);
    has_local_address_ = true;
    input_.handler(make_reply_route(source), frame.subspan(ETH_HLEN), wire::ChecksumMode::kVerify);
    fill_ring_.entries[(fill_index + offset) % kRingEntryCount] = entry.addr;
  }
  store_index(receive_ring_.consumer, first_index + count);
  store_index(fill_ring_.producer, fill_index + count);
  if (count == kMaxFramesPerTurn) input_.loop.post([this] { receive_packets(); });
}

MutableBytes XdpSocket::reserve_packet(const Route& route, std::size_t size) {
  if (send_index_ - *send_ring_.producer == 64) flush();
  const std::uint32_t slot = send_index_ % kRingEntryCount;
  const std::size_t address = (kRingEntryCount + slot % 256) * kXdpFrameSize;
  send_ring_.entries[slot] = {.addr = address, .len = static_cast<std::uint32_t>(ETH_HLEN + size)};
  std::memcpy(frames_ + address, route.link_address.data(), ETH_ALEN);
  std::memcpy(frames_ + address + ETH_ALEN, local_address_.data(), ETH_ALEN);
  return {frames_ + address + ETH_HLEN, size};
}

void XdpSocket::commit_packet() {
  const xdp_desc& entry = send_ring_.entries[send_index_++ % kRingEntryCount];
  const Bytes packet(frames_ + entry.addr + ETH_HLEN, entry.len - ETH_HLEN);
  store_big_endian<std::uint16_t>(frames_ + entry.addr + 2 * ETH_ALEN,
                                  is_v4_packet(packet) ? ETH_P_IP : ETH_P_IPV6);
}

void XdpSocket::flush() {
  store_index(send_ring_.producer, send_index_);
  for (std::uint32_t index = load_index(send_ring_.consumer); index != send_index_;) {
    ::sendto(socket_.get(), nullptr, 0, MSG_DONTWAIT, nullptr, 0);
    store_index(completion_ring_.consumer, load_index(completion_ring_.producer));
    if (std::exchange(index, load_index(send_ring_.consumer)) == index) return;
  }
}

}  // namespace haul::runtime
