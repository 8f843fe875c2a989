#include "transport/io/packet_ring.h"

#include <sys/mman.h>

#include <atomic>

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

// A step of the system clock only changes the length of one turn.
bool is_backlogged(const tpacket_hdr_v1& block_header) {
  const Duration arrival_time = std::chrono::seconds(block_header.ts_first_pkt.ts_sec) +
                                std::chrono::nanoseconds(block_header.ts_first_pkt.ts_nsec);
  return std::chrono::system_clock::now().time_since_epoch() - arrival_time > kBacklogAge;
}

// A frame that waited in the ring has left the cache.
void prefetch_frame(const std::uint8_t* frame) {
  constexpr std::size_t kCacheLineSize = 64;
  constexpr std::size_t kFrameSize = 1600;
  for (std::size_t offset = 0; offset < kFrameSize; offset += kCacheLineSize) {
    __builtin_prefetch(frame + offset);
  }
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

void PacketRing::receive_packets(const PacketHandler& handler) {
  for (unsigned block_count = 0; block_count < kBlockCount; ++block_count) {
    std::uint8_t* block = memory_ + block_index_ * kBlockSize;
    tpacket_hdr_v1& block_header = reinterpret_cast<tpacket_block_desc*>(block)->hdr.bh1;
    const std::atomic_ref status(block_header.block_status);
    if ((status.load(std::memory_order_acquire) & TP_STATUS_USER) == 0) return;
    if (block_count >= kMaxBlocksPerTurn && !is_backlogged(block_header)) return;

    const std::uint8_t* frame = block + block_header.offset_to_first_pkt;
    for (std::uint32_t index = 0; index < block_header.num_pkts; ++index) {
      const auto& header = *reinterpret_cast<const tpacket3_hdr*>(frame);
      const auto& source =
          *reinterpret_cast<const sockaddr_ll*>(frame + TPACKET_ALIGN(sizeof(tpacket3_hdr)));
      if (index + 1 < block_header.num_pkts) prefetch_frame(frame + header.tp_next_offset);
      handler(make_reply_route(source), Bytes(frame + header.tp_net, header.tp_snaplen),
              get_checksum_mode(header.tp_status));
      frame += header.tp_next_offset;
    }
    status.store(TP_STATUS_KERNEL, std::memory_order_release);
    block_index_ = (block_index_ + 1) % kBlockCount;
  }
}

}  // namespace haul::runtime
