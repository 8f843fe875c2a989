#include "runtime/packet_ring.h"

#include <sys/mman.h>

#include <atomic>

#include "base/prefetch.h"
#include "runtime/packet_socket.h"
#include "runtime/socket.h"

namespace haul::runtime {
namespace {

// A block must hold an aggregate of 64 KiB. The kernel completes a block when it is full or after
// kBlockTimeoutMilliseconds, so the ring lasts for kBlockCount milliseconds at most.
constexpr unsigned kBlockSize = 128 * kKibibyte;
constexpr unsigned kBlockCount = 256;
constexpr unsigned kBlockTimeoutMilliseconds = 1;
constexpr std::size_t kRingSize = std::size_t{kBlockSize} * kBlockCount;
// Bounds the time between a packet and its ACK. A long turn sends fewer ACKs per packet.
constexpr int kMaxBlocksPerTurn = 16;

// The cache misses of a group's headers, and then of its connections, overlap.
constexpr std::size_t kGroupSize = 16;
constexpr std::size_t kFrameHeaderSize = 192;  // With the IP and TCP headers.

// Returns the frame after the last one. Precondition: frame_count <= kGroupSize.
const std::uint8_t* receive_group(const std::uint8_t* frame, std::size_t frame_count,
                                  const ShardInput& input) {
  std::array<const tpacket3_hdr*, kGroupSize> headers;
  std::array<Bytes, kGroupSize> packets;
  for (std::size_t index = 0; index < frame_count; ++index) {
    const tpacket3_hdr& header = *(headers[index] = reinterpret_cast<const tpacket3_hdr*>(frame));
    packets[index] = Bytes(frame + header.tp_net, header.tp_snaplen);
    // Frames of equal size are the usual case.
    prefetch_memory(frame + header.tp_next_offset * kGroupSize, kFrameHeaderSize);
    frame += header.tp_next_offset;
  }
  if (input.prefetch_state) input.prefetch_state(std::span(packets).first(frame_count));
  for (std::size_t index = 0; index < frame_count; ++index) {
    if (index + 1 < frame_count) {
      prefetch_memory(packets[index + 1].data(),
                      std::min<std::size_t>(packets[index + 1].size(), 1500));
    }
    const auto& source = *reinterpret_cast<const sockaddr_ll*>(
        reinterpret_cast<const std::uint8_t*>(headers[index]) +
        TPACKET_ALIGN(sizeof(tpacket3_hdr)));
    input.handler(make_reply_route(source), packets[index],
                  get_checksum_mode(headers[index]->tp_status));
  }
  return frame;
}

}  // namespace

Expected<std::unique_ptr<PacketRing>> PacketRing::open(FileDescriptor socket) {
  const tpacket_req3 request{.tp_block_size = kBlockSize,
                             .tp_block_nr = kBlockCount,
                             .tp_frame_size = kBlockSize,
                             .tp_frame_nr = kBlockCount,
                             .tp_retire_blk_tov = kBlockTimeoutMilliseconds};
  void* memory = MAP_FAILED;
  if (set_socket_option(socket, SOL_PACKET, PACKET_VERSION, int{TPACKET_V3}) &&
      set_socket_option(socket, SOL_PACKET, PACKET_RX_RING, request)) {
    memory = ::mmap(nullptr, kRingSize, PROT_READ | PROT_WRITE, MAP_SHARED, socket.get(), 0);
  }
  if (memory == MAP_FAILED) {
    return make_system_error(ErrorKind::kPermanent, "cannot map a packet ring of {} bytes",
                             kRingSize);
  }
  return std::unique_ptr<PacketRing>(
      new PacketRing(std::move(socket), static_cast<std::uint8_t*>(memory)));
}

PacketRing::~PacketRing() { ::munmap(memory_, kRingSize); }

void PacketRing::receive_packets(const ShardInput& input) {
  for (int block_count = 0; block_count < kMaxBlocksPerTurn; ++block_count) {
    std::uint8_t* block = memory_ + block_index_ * kBlockSize;
    tpacket_hdr_v1& block_header = reinterpret_cast<tpacket_block_desc*>(block)->hdr.bh1;
    const std::atomic_ref status(block_header.block_status);
    if ((status.load(std::memory_order_acquire) & TP_STATUS_USER) == 0) return;

    const std::uint8_t* frame = block + block_header.offset_to_first_pkt;
    for (std::size_t index = 0; index < block_header.num_pkts; index += kGroupSize) {
      frame = receive_group(frame, std::min(block_header.num_pkts - index, kGroupSize), input);
    }
    status.store(TP_STATUS_KERNEL, std::memory_order_release);
    block_index_ = (block_index_ + 1) % kBlockCount;
  }
}

}  // namespace haul::runtime
