// TCP segmentation offload for a client's Ethernet or Wi-Fi link, under the host's firewall.
#pragma once

#include "transport/io/packet_socket.h"
#include "transport/wire/layout.h"

namespace haul::runtime {

// Only a packet socket offers the offload, and its packets skip the IP layer. So each run of
// consecutive segments is first announced through the IP layer, by an empty segment with the run's
// end as its sequence number, which also tells connection tracking what the peer may acknowledge.
// The kernel returns that segment as it reached the device. Only if it is unchanged does the run
// follow on the packet socket, to the same next hop. Every other packet takes the IP layer.
// See journal/segmentation-offload.md.
class SegmentingSender final : public Network {
 public:
  // `routed_sender` is that of the same address and link. It and `added_byte_count`, which counts
  // the announcements, must outlive the result.
  static Expected<std::unique_ptr<SegmentingSender>> open(const LocalInterface& local,
                                                          PacketSender& routed_sender,
                                                          std::uint64_t& added_byte_count);
  ~SegmentingSender() override;

  MutableBytes reserve_packet(const Route& route, std::size_t size) override;
  void commit_packet() override;
  void flush() override;
  void report_errors(SendErrors& errors, std::string_view link_name);

 private:
  static constexpr std::size_t kLinkHeaderSize = 14;
  using LinkHeader = std::array<std::uint8_t, kLinkHeaderSize>;

  struct Packet {
    MutableBytes bytes;
    wire::PacketLayout layout;

    [[nodiscard]] std::uint8_t& get_flags() const;
    [[nodiscard]] std::uint32_t get_sequence() const;
    [[nodiscard]] std::size_t get_payload_size() const;
    [[nodiscard]] bool is_plain_data() const;
    [[nodiscard]] bool has_equal_bytes(const Packet& other, std::size_t begin,
                                       std::size_t end) const;
    [[nodiscard]] bool is_continued_by(const Packet& next) const;
    [[nodiscard]] bool has_equal_tcp_fields(const Packet& other) const;
  };
  using Packets = std::span<const Packet>;

  // virtio_net_hdr, whose header file is not valid C++, and the link header.
  struct FramePrefix {
    std::uint8_t flags = 0;
    std::uint8_t gso_type = 0;
    std::uint16_t header_size = 0;
    std::uint16_t gso_size = 0;
    std::uint16_t checksum_start = 0;
    std::uint16_t checksum_offset = 0;
    LinkHeader link_header{};
  };

  SegmentingSender(FileDescriptor link_socket, FileDescriptor announcement_socket,
                   PacketSender& routed_sender, std::uint64_t& added_byte_count);

  // The number of packets at the start of `packets` that one frame can hold.
  static std::size_t count_frame_packets(Packets packets);
  // Turns the first packet's headers into those of all `packets`.
  static FramePrefix prepare_frame(Packets packets, const LinkHeader& link_header);
  void send_run(Packets run);
  // Returns the link header of the announcement, if the IP layer has passed it unchanged.
  std::optional<LinkHeader> announce_run(Packets run);
  std::optional<LinkHeader> receive_link_header(Bytes announcement);
  void send_frames(Packets run, const LinkHeader& link_header);

  FileDescriptor link_socket_;
  FileDescriptor announcement_socket_;
  PacketSender& routed_sender_;
  std::uint64_t& added_byte_count_;
  TimePoint resume_time_ = TimePoint::min();  // Until then, every packet takes the IP layer.
  std::unique_ptr<std::uint8_t[]> buffer_;
  std::size_t used_size_ = 0;
  MutableBytes reserved_packet_;
  std::vector<Packet> packets_;
  std::map<int, std::uint64_t> error_counts_;
};

}  // namespace haul::runtime
