#include "transport/io/packet_ring.h"

#include <sys/mman.h>

#include <atomic>

#include "base/prefetch.h"
#include "os/runtime/socket.h"
#include "transport/io/packet_socket.h"

namespace haul::runtime {
namespace {

// A block must hold an aggregate of 64 KiB. The kernel completes a block when it is full or after
// kBlockTimeoutMilliseconds, so the ring lasts for kBlockCount milliseconds at most.
constexpr unsigned kBlockSize = 128 * kKibibyte;
constexpr unsigned kBlockCount = 256;
constexpr unsigned kBlockTimeoutMilliseconds = 1;
constexpr std::size_t kRingSize = std::size_t{kBlockSize} * kBlockCount;
// Bounds the time between a packet and its ACK. A long turn sends fewer ACKs per packet.
constexpr unsigned kMaxBlocksPerTurn = 16;
// Older blocks do not count toward that bound. An overloaded shard thus sends one ACK per subflow
// for its whole backlog, not one per packet. See journal/receive-fast-path.md.
constexpr Duration kBacklogAge = 20ms;
constexpr std::size_t kGroupSize = 16;
constexpr std::size_t kFrameHeadersSize = 192;  // The ring's, IP and TCP.

Duration measure_age(const tpacket_hdr_v1& block_header) {
  return measure_packet_age({block_header.ts_first_pkt.ts_sec, block_header.ts_first_pkt.ts_nsec});
}

Bytes get_packet(const tpacket3_hdr& header) {
  return {reinterpret_cast<const std::uint8_t*>(&header) + header.tp_net, header.tp_snaplen};
}

// Returns the frame after the last one. Frames that waited in the ring have left the cache, and so
// have the connections of a server under high load.
const std::uint8_t* deliver_frames(const std::uint8_t* frame, std::size_t count,
                                   const ShardInput& input) {
  std::array<const tpacket3_hdr*, kGroupSize> headers;
  std::array<Bytes, kGroupSize> packets;
  for (std::size_t index = 0; index < count; ++index) {
    prefetch_memory(frame, kFrameHeadersSize);
    headers[index] = reinterpret_cast<const tpacket3_hdr*>(frame);
    packets[index] = get_packet(*headers[index]);
    frame += headers[index]->tp_next_offset;
    // Most frames have the same size.
    prefetch_memory(frame + std::size_t{3} * headers[index]->tp_next_offset, kFrameHeadersSize);
  }
  input.prefetch_flows(std::span(packets).first(count));
  for (std::size_t index = 0; index < count; ++index) {
    if (index + 1 < count) prefetch_memory(packets[index + 1].data(), packets[index + 1].size());
    const auto* source =
        reinterpret_cast<const sockaddr_ll*>(reinterpret_cast<const std::uint8_t*>(headers[index]) +
                                             TPACKET_ALIGN(sizeof(tpacket3_hdr)));
    input.handler(make_reply_route(*source), packets[index],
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
    return make_system_error(ErrorCause::kFailed, "cannot map a packet ring of {} bytes",
                             kRingSize);
  }
  return std::unique_ptr<PacketRing>(
      new PacketRing(std::move(socket), static_cast<std::uint8_t*>(memory)));
}

PacketRing::~PacketRing() { ::munmap(memory_, kRingSize); }

void PacketRing::receive_packets(const ShardInput& input) {
  for (unsigned block_count = 0; block_count < kBlockCount; ++block_count) {
    std::uint8_t* block = memory_ + block_index_ * kBlockSize;
    tpacket_hdr_v1& block_header = reinterpret_cast<tpacket_block_desc*>(block)->hdr.bh1;
    const std::atomic_ref status(block_header.block_status);
    if ((status.load(std::memory_order_acquire) & TP_STATUS_USER) == 0) return;
    if (block_count >= kMaxBlocksPerTurn && measure_age(block_header) <= kBacklogAge) return;
    if (block_count == 0) input.record_delay(measure_age(block_header));

    const std::uint8_t* frame = block + block_header.offset_to_first_pkt;
    for (std::size_t index = 0; index < block_header.num_pkts; index += kGroupSize) {
      frame = deliver_frames(frame, std::min(kGroupSize, block_header.num_pkts - index), input);
    }
    status.store(TP_STATUS_KERNEL, std::memory_order_release);
    block_index_ = (block_index_ + 1) % kBlockCount;
  }
}

}  // namespace haul::runtime
