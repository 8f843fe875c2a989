// An AF_XDP socket on queue 0 of an Ethernet link, beside the packet ring of the first shard.
#pragma once

#include <linux/if_xdp.h>

#include "runtime/network.h"

namespace haul::runtime {

class XdpSocket final : public Network {
 public:
  static Expected<std::unique_ptr<XdpSocket>> open(const ShardInput& input, int link_index,
                                                   const std::vector<SocketAddress>& addresses);
  ~XdpSocket() override;

  // Replies need the link's own address, which the first received frame supplies.
  [[nodiscard]] bool can_send(const Route& route) const {
    return has_local_address_ && route.interface_id == static_cast<InterfaceId>(link_index_);
  }
  MutableBytes reserve_packet(const Route& route, std::size_t size) override;
  void commit_packet() override;
  void flush() override;

 private:
  template <typename Entry>
  struct Ring {
    std::uint32_t* producer = nullptr;
    std::uint32_t* consumer = nullptr;
    Entry* entries = nullptr;
  };

  XdpSocket(const ShardInput& input, int link_index) : input_(input), link_index_(link_index) {}
  Expected<> create_rings();
  template <typename Entry>
  bool map_ring(Ring<Entry>& ring, const xdp_ring_offset& offsets, off_t page_offset);
  std::uint8_t* map_memory(std::size_t size, int flags, int descriptor, off_t offset);
  void receive_packets();

  ShardInput input_;
  int link_index_;
  FileDescriptor socket_;
  FileDescriptor attachment_;
  std::vector<MutableBytes> mappings_;
  std::uint8_t* frames_ = nullptr;
  Ring<xdp_desc> receive_ring_;
  Ring<xdp_desc> send_ring_;
  Ring<std::uint64_t> fill_ring_;
  Ring<std::uint64_t> completion_ring_;
  std::uint32_t send_index_ = 0;
  std::array<std::uint8_t, 6> local_address_{};
  bool has_local_address_ = false;
  EventLoop::Registration poll_timer_;
};

}  // namespace haul::runtime
