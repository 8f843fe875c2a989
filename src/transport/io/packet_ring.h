// A TPACKET_V3 receive ring: packets arrive in shared memory, with one wakeup per block.
#pragma once

#include <memory>

#include "base/file_descriptor.h"
#include "transport/io/network.h"

namespace haul::runtime {

class PacketRing {
 public:
  // `socket` is a packet socket that does not receive yet.
  static Expected<std::unique_ptr<PacketRing>> open(FileDescriptor socket);
  PacketRing(const PacketRing&) = delete;
  PacketRing& operator=(const PacketRing&) = delete;
  ~PacketRing();

  [[nodiscard]] const FileDescriptor& get_socket() const { return socket_; }
  // Calls `handler` with a reply route for each packet of the first few completed blocks.
  void receive_packets(const ShardInput& input);

 private:
  PacketRing(FileDescriptor socket, std::uint8_t* memory)
      : socket_(std::move(socket)), memory_(memory) {}

  FileDescriptor socket_;
  std::uint8_t* memory_;
  std::size_t block_index_ = 0;
};

}  // namespace haul::runtime
