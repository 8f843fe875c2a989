#include <algorithm>

#include "os/runtime/receive_batch.h"
#include "os/runtime/send_batch.h"
#include "os/runtime/socket.h"
#include "tools/emulator/io/attachment.h"
#include "tools/emulator/middlebox/flow_table.h"

namespace haul::emulation {
namespace {

using emulator::Direction;
using emulator::FlowKey;
using runtime::NativeAddress;
using runtime::ReceiveBatch;

constexpr int kSocketBufferSize = 16 * kMebibyte;
constexpr std::uint32_t kFirstClientAddress = 0x7f00'0002;

std::optional<FlowKey> find_flow(Direction direction, Bytes packet) {
  wire::PacketLayout layout;
  if (wire::locate_headers(packet, layout) != wire::ParseStatus::kOk) return std::nullopt;
  return emulator::read_flow(direction, packet, layout);
}

struct RelaySocket {
  explicit RelaySocket(FileDescriptor socket)
      : descriptor(std::move(socket)), send_batch(descriptor, true) {}

  void send_packet(const SocketAddress& destination, Bytes packet) {
    if (packet.size() > UINT16_MAX) return;
    std::copy(packet.begin(), packet.end(), send_batch.reserve_packet(packet.size()).begin());
    const NativeAddress address = runtime::to_native_address(destination);
    send_batch.commit_packet(&address, address.get_size());
  }

  FileDescriptor descriptor;
  runtime::SendBatch send_batch;
  runtime::EventLoop::Registration watch;
};

// Clients send to one listener per server. Each path has its own socket towards the servers, so
// that a reply's socket identifies its path whatever a NAT did to the inner addresses.
class UdpAttachment final : public Attachment {
 public:
  UdpAttachment(runtime::EventLoop& loop, std::vector<SocketAddress> servers, PacketInput input)
      : loop_(loop), servers_(std::move(servers)), input_(std::move(input)) {}

  Expected<> add_listener(const SocketAddress& address) {
    HAUL_TRY(add_socket(address, listeners_, &UdpAttachment::receive_from_client));
    server_addresses.push_back(runtime::get_local_address(listeners_.back()->descriptor));
    return {};
  }

  Expected<> add_path(const IpAddress& client_address) {
    client_addresses.push_back(client_address);
    const IpAddress any_address = servers_[0].ip.is_v4() ? IpAddress::from_v4(0) : IpAddress();
    return add_socket({any_address, 0}, path_sockets_, &UdpAttachment::receive_from_server);
  }

  void write_packet(Direction direction, std::size_t path_index, Bytes packet) override {
    const std::optional<FlowKey> flow = find_flow(direction, packet);
    if (!flow) return;
    const auto listener = std::ranges::find(server_addresses, flow->server);
    if (listener == server_addresses.end()) return;
    const std::size_t server_index = listener - server_addresses.begin();
    if (direction == Direction::kUplink) {
      path_sockets_[path_index]->send_packet(servers_[server_index], packet);
    } else if (const SocketAddress* client = outer_sources_.find_flow(*flow)) {
      listeners_[server_index]->send_packet(*client, packet);
    }
  }

  void flush() override {
    for (const auto& socket : listeners_) socket->send_batch.flush();
    for (const auto& socket : path_sockets_) socket->send_batch.flush();
  }

 private:
  using Sockets = std::vector<std::unique_ptr<RelaySocket>>;
  using Receiver = void (UdpAttachment::*)(std::size_t index, const SocketAddress& source, Bytes);

  Expected<> add_socket(const SocketAddress& address, Sockets& sockets, Receiver receive) {
    auto descriptor = runtime::open_socket(runtime::get_address_family(address.ip), SOCK_DGRAM);
    HAUL_TRY(descriptor);
    runtime::request_buffer_size(*descriptor, kSocketBufferSize);
    HAUL_TRY(runtime::bind_socket(*descriptor, address));
    const std::size_t index = sockets.size();
    RelaySocket& socket =
        *sockets.emplace_back(std::make_unique<RelaySocket>(std::move(*descriptor)));
    socket.watch = loop_.watch_descriptor(
        socket.descriptor.get(), EPOLLIN, [this, &socket, index, receive](std::uint32_t) {
          for (const mmsghdr& message : receive_batch_.receive_messages(socket.descriptor)) {
            const auto source = ReceiveBatch::get_source<NativeAddress>(message);
            (this->*receive)(index, runtime::from_native_address(source),
                             ReceiveBatch::get_data(message));
          }
        });
    return {};
  }

  void receive_from_client(std::size_t /*index*/, const SocketAddress& source, Bytes packet) {
    const auto path = std::ranges::find(client_addresses, source.ip);
    const std::optional<FlowKey> flow = find_flow(Direction::kUplink, packet);
    if (path == client_addresses.end() || !flow) return;
    outer_sources_.get_or_add_flow(*flow) = source;
    input_(Direction::kUplink, path - client_addresses.begin(), packet);
  }

  void receive_from_server(std::size_t path_index, const SocketAddress& source, Bytes packet) {
    if (std::ranges::count(servers_, source) > 0) input_(Direction::kDownlink, path_index, packet);
  }

  runtime::EventLoop& loop_;
  std::vector<SocketAddress> servers_;
  PacketInput input_;
  ReceiveBatch receive_batch_;
  Sockets listeners_;
  Sockets path_sockets_;
  emulator::FlowTable<SocketAddress> outer_sources_;
};

Expected<> check_config(const UdpConfig& config, std::size_t path_count) {
  if (config.servers.empty() || config.listen_addresses.size() != config.servers.size()) {
    return make_error(ErrorCause::kInvalidArgument,
                      "{} listen addresses for {} servers; expected one each",
                      config.listen_addresses.size(), config.servers.size());
  }
  if (!config.client_addresses.empty() && config.client_addresses.size() != path_count) {
    return make_error(ErrorCause::kInvalidArgument,
                      "{} client addresses for {} paths; expected one each",
                      config.client_addresses.size(), path_count);
  }
  for (const SocketAddress& address : config.listen_addresses) {
    if (!address.ip.is_unspecified()) continue;
    return make_error(ErrorCause::kInvalidArgument,
                      "listen address {} must be the one that clients send to",
                      address.to_string());
  }
  return {};
}

}  // namespace

Expected<std::unique_ptr<Attachment>> attach_udp(runtime::EventLoop& loop, const UdpConfig& config,
                                                 std::size_t path_count, PacketInput input) {
  HAUL_TRY(check_config(config, path_count));
  auto attachment = std::make_unique<UdpAttachment>(loop, config.servers, std::move(input));
  for (const SocketAddress& address : config.listen_addresses) {
    HAUL_TRY(attachment->add_listener(address));
  }
  for (std::size_t index = 0; index < path_count; ++index) {
    HAUL_TRY(attachment->add_path(config.client_addresses.empty()
                                      ? IpAddress::from_v4(kFirstClientAddress + index)
                                      : config.client_addresses[index]));
  }
  return attachment;
}

}  // namespace haul::emulation
