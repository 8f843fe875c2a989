// Connects two endpoints, and lets the input drop, reorder, repeat and rewrite their segments.
//
// Rewritten segments start from real ones, so they pass the sequence and key checks that random
// bytes would fail. Until the first rewrite, each side must read exactly what the other wrote.
#include <algorithm>
#include <array>
#include <deque>

#include "base/codec.h"
#include "transport/mptcp/endpoint.h"
#include "transport/wire/checksum.h"
#include "transport/wire/layout.h"

namespace haul {
namespace {

constexpr std::size_t kMaxQueueLength = 256;
constexpr std::size_t kMaxStreamSize = 256 * kKibibyte;
constexpr std::size_t kReceiveBufferSize = 64 * kKibibyte;
const SocketAddress kServerAddress{IpAddress::from_v4(0xc612'0001), 443};

std::uint8_t get_stream_byte(std::uint64_t offset) { return offset * 31 + offset / 251; }

struct Packet {
  Route route;
  Buffer bytes;
};

struct Host final : PacketSink {
  explicit Host(RandomSource& random) : endpoint({}, random) {}

  MutableBytes reserve_packet(const Route& route, std::size_t size) override {
    if (sent_packets.size() == kMaxQueueLength) sent_packets.pop_front();
    return sent_packets.emplace_back(Packet{route, Buffer(size)}).bytes;
  }
  void commit_packet() override {}

  mptcp::Endpoint endpoint;
  mptcp::StreamPtr stream;
  std::deque<Packet> sent_packets;
  std::uint64_t written_size = 0;
  std::uint64_t read_size = 0;
  bool is_write_closed = false;
};

class ConnectionFuzzer {
 public:
  explicit ConnectionFuzzer(Bytes input) : input_(input) {
    set_interfaces(0b011);
    server_.endpoint.listen(
        {.addresses = {kServerAddress}, .stream = {.receive_buffer_size = kReceiveBufferSize}},
        [this](TimePoint, mptcp::StreamPtr stream) {
          if (!server_.stream) server_.stream = std::move(stream);
        });
    client_.stream = client_.endpoint.connect(
        now_, {.server = kServerAddress, .offers_multipath = read<std::uint8_t>() < 240});
    run_turn();
  }

  void run() {
    while (!input_.get_remaining().empty()) {
      const auto command = read<std::uint8_t>();
      Host& host = command % 2 == 0 ? client_ : server_;
      run_command(command / 2 % 12, host, command % 2 == 0 ? server_ : client_);
      run_turn();
    }
  }

 private:
  // 0 once the input is exhausted.
  template <typename Integer>
  Integer read() {
    Integer value = 0;
    input_.read(value);
    return value;
  }

  void run_command(int command, Host& host, Host& peer) {
    if (command < 3) return exchange_packets();
    if (command == 3) now_ += 1ms * (std::int64_t{1} << read<std::uint8_t>() % 17);
    if (command == 4) set_interfaces(read<std::uint8_t>());
    if (command == 5 && host.stream) use_stream(host);
    if (command == 6 && host.stream) write_stream(host);
    if (command < 7 || host.sent_packets.empty()) return;

    const auto position =
        host.sent_packets.begin() + read<std::uint8_t>() % host.sent_packets.size();
    Packet packet = *position;
    if (command != 7) host.sent_packets.erase(position);  // Otherwise it is delivered twice.
    if (command == 8) return;
    if (command == 10) rewrite_header_bytes(packet.bytes);
    if (command == 11) rewrite_fields(packet.bytes);
    peer.endpoint.handle_packet(now_, packet.route, packet.bytes, wire::ChecksumMode::kSkip);
  }

  void run_turn() {
    for (Host* host : {&client_, &server_}) {
      host->endpoint.dispatch_events(now_);
      host->endpoint.transmit(now_, *host);
    }
  }

  void exchange_packets() {
    for (auto [host, peer] : {std::pair(&client_, &server_), std::pair(&server_, &client_)}) {
      now_ += 5ms;
      for (const Packet& packet : std::exchange(host->sent_packets, {})) {
        peer->endpoint.handle_packet(now_, packet.route, packet.bytes);
      }
      run_turn();
    }
  }

  // Bits 0 to 2 select the interfaces, and bit 3 their addresses.
  void set_interfaces(std::uint8_t mask) {
    std::vector<NetworkInterface> interfaces;
    for (InterfaceId id = 0; id < 3; ++id) {
      if ((mask >> id & 1) == 0) continue;
      interfaces.push_back(
          {id, std::to_string(id), IpAddress::from_v4(0x0a00'0001 + id + (mask & 8))});
    }
    client_.endpoint.set_interfaces(std::move(interfaces));
  }

  void write_stream(Host& host) {
    if (host.is_write_closed || host.written_size > kMaxStreamSize) return;
    Buffer data(read<std::uint16_t>() % 20'000);
    for (std::uint8_t& byte : data) byte = get_stream_byte(host.written_size++);
    host.stream->write(data);
  }

  void use_stream(Host& host) {
    const auto action = read<std::uint8_t>();
    if (action == 255) {
      host.stream->abort();
    } else if (action == 254) {
      host.stream.reset();
      is_verifying_ = false;  // The server may accept another connection.
    } else if (action > 245 && !host.is_write_closed) {
      host.stream->close_write();
      host.is_write_closed = true;
    } else if (action > 240 && &host == &client_) {
      host.stream->replace_subflow(action % 3);
    }
    while (host.stream && host.stream->get_readable_size() > 0) {
      const Bytes data = host.stream->peek(0);
      for (const std::uint8_t byte : data) {
        const std::uint8_t expected_byte = get_stream_byte(host.read_size++);
        HAUL_CHECK(!is_verifying_ || byte == expected_byte);
      }
      host.stream->consume(data.size());
    }
  }

  void rewrite_header_bytes(Buffer& packet) {
    is_verifying_ = false;
    const std::size_t size = std::min<std::size_t>(packet.size() - wire::kIpv4HeaderSize, 64);
    for (int count = 1 + read<std::uint8_t>() % 4; count > 0; --count) {
      const std::size_t offset = wire::kIpv4HeaderSize + read<std::uint8_t>() % size;
      packet[offset] ^= read<std::uint8_t>();
    }
  }

  void rewrite_fields(Buffer& packet) {
    is_verifying_ = false;
    wire::Segment segment;
    HAUL_CHECK(wire::parse_packet(packet, wire::ChecksumMode::kVerify, segment) ==
               wire::ParseStatus::kOk);
    remember_keys(segment.options);
    for (int count = 1 + read<std::uint8_t>() % 3; count > 0; --count) rewrite_field(segment);
    auto& dss = segment.options.dss;
    if (dss && dss->mapping && dss->mapping->checksum && read<std::uint8_t>() % 4 != 0) {
      dss->mapping->checksum = wire::compute_dss_checksum(
          dss->mapping->data_sequence.value, dss->mapping->subflow_sequence,
          dss->mapping->data_level_length, wire::compute_sum(segment.payload));
    }
    if (wire::get_unpadded_size(segment.options) <= wire::kMaxOptionsSize) {
      packet = wire::build_packet(segment);
    }
  }

  void remember_keys(const wire::Options& options) {
    if (options.mp_capable && options.mp_capable->sender_key)
      key_ = *options.mp_capable->sender_key;
    if (options.dss && options.dss->mapping) mapping_ = *options.dss->mapping;
  }

  void rewrite_field(wire::Segment& segment) {
    wire::Options& options = segment.options;
    const int field = read<std::uint8_t>() % 20;
    const auto value = read<std::int16_t>();
    const auto low_byte = static_cast<std::uint8_t>(value);
    if (field == 0) segment.sequence += value;
    if (field == 1) segment.ack += value;
    if (field == 2) segment.flags = low_byte;
    if (field == 3) segment.window = value;
    if (field == 4) segment.payload = segment.payload.first(value % (segment.payload.size() + 1));
    if (field == 5) options = {.timestamps = options.timestamps};
    if (field == 6) options.timestamps.reset();
    if (field == 7) options.mp_fail_data_sequence = mapping_.data_sequence.value + value;
    if (field == 8) options.mp_fastclose_key = key_;
    if (field == 9) options.mp_prio_is_backup = value > 0;
    if (field == 10) options.remove_address = {{low_byte}, 1};
    if (field == 11) options.add_address = {low_byte, kServerAddress.ip};
    if (field == 12) options.mp_tcp_reset = {value > 0, wire::ResetReason(low_byte % 7)};
    if (field == 13) {
      options.sack_blocks[0] = {segment.ack + low_byte, segment.ack + value};
      options.sack_block_count = std::max<std::uint8_t>(options.sack_block_count, 1);
    }
    if (field == 14 && options.dss && options.dss->data_ack) options.dss->data_ack->value += value;
    if (field < 15) return;
    if (!options.dss) options.dss.emplace();
    wire::DssMapping& mapping =
        options.dss->mapping.emplace(options.dss->mapping.value_or(mapping_));
    if (field == 15) mapping.data_sequence.value += value;
    if (field == 16) mapping.subflow_sequence += value;
    if (field == 17) mapping.data_level_length = value;
    if (field == 18) mapping.has_data_fin = !mapping.has_data_fin;
    if (field == 19) mapping.checksum.reset();
  }

  Decoder input_;
  SeededRandom random_{1};
  TimePoint now_{1s};
  Host server_{random_};
  Host client_{random_};
  bool is_verifying_ = true;
  std::uint64_t key_ = 0;
  wire::DssMapping mapping_;
};

}  // namespace
}  // namespace haul

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  haul::ConnectionFuzzer({data, size}).run();
  return 0;
}
