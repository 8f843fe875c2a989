#include "tools/emulator/addresses.h"
#include "tools/emulator/io/attachment.h"
#include "tools/emulator/io/tun_device.h"
#include "transport/wire/layout.h"

namespace haul::emulation {
namespace {

using emulator::Direction;
using emulator::IpVersion;

// Bounds the time for which reading one device delays the packets that are due.
constexpr int kMaxReadCount = 64;

// The kernel's own router solicitations and membership reports must not start the workload's clock.
bool is_unicast(Bytes packet) {
  const auto addresses = wire::read_ip_addresses(packet);
  if (!addresses) return false;
  const std::uint8_t first_byte = addresses->destination.get_bytes()[0];
  return first_byte < (addresses->destination.is_v4() ? 224 : 0xff);
}

class TunAttachment final : public Attachment {
 public:
  TunAttachment(runtime::EventLoop& loop, PacketInput input)
      : loop_(loop), input_(std::move(input)) {}

  // The clients' devices come first, in the order of their paths; then the server's.
  Expected<> add_device(const TunDeviceConfig& config, std::optional<std::size_t> path_index) {
    auto descriptor = create_tun_device(config);
    HAUL_TRY(descriptor);
    const int device = descriptor->get();
    devices_.push_back(std::move(*descriptor));
    watches_.push_back(loop_.watch_descriptor(
        device, EPOLLIN,
        [this, device, path_index](std::uint32_t) { read_packets(device, path_index); }));
    return {};
  }

  void write_packet(Direction direction, std::size_t path_index, Bytes packet) override {
    const auto& device = direction == Direction::kUplink ? devices_.back() : devices_[path_index];
    // A device that is down refuses the packet, which is then lost.
    std::ignore = ::write(device.get(), packet.data(), packet.size());
  }

 private:
  void read_packets(int device, std::optional<std::size_t> path_index) {
    for (int count = 0; count < kMaxReadCount; ++count) {
      const ssize_t size = ::read(device, buffer_.data(), buffer_.size());
      // A deleted device would report an error forever.
      if (size < 0 && errno == EBADFD) watches_[path_index.value_or(watches_.size() - 1)].reset();
      if (size <= 0) return;
      const Bytes packet = Bytes(buffer_).first(size);
      if (!is_unicast(packet)) continue;
      input_(path_index ? Direction::kUplink : Direction::kDownlink, path_index, packet);
    }
  }

  runtime::EventLoop& loop_;
  PacketInput input_;
  std::vector<FileDescriptor> devices_;
  std::vector<runtime::EventLoop::Registration> watches_;
  Buffer buffer_ = Buffer(UINT16_MAX);
};

}  // namespace

Expected<std::unique_ptr<Attachment>> attach_tun(runtime::EventLoop& loop, const TunConfig& config,
                                                 const std::vector<emulator::PathConfig>& paths,
                                                 PacketInput input) {
  auto attachment = std::make_unique<TunAttachment>(loop, std::move(input));
  for (std::size_t index = 0; index < paths.size(); ++index) {
    const IpAddress address = emulator::get_client_address(index);
    HAUL_TRY(attachment->add_device({config.client_namespace, paths[index].name, address,
                                     emulator::get_client_address(index, IpVersion::kV6),
                                     static_cast<std::uint16_t>(index + 1)},
                                    index));
    attachment->client_addresses.push_back(address);
  }
  const IpAddress address = emulator::get_server_address();
  HAUL_TRY(attachment->add_device(
      {config.server_namespace, "core", address, emulator::get_server_address(0, IpVersion::kV6)},
      std::nullopt));
  attachment->server_addresses.push_back({address, 0});
  return attachment;
}

}  // namespace haul::emulation
