// One truck's transport and its emulated links.
#pragma once

#include <functional>
#include <optional>

#include "tools/emulator/network.h"
#include "tools/load/subscriber.h"

namespace haul::load {

class TruckHost final : public Task, private PacketSink, private emulator::PacketReceiver {
 public:
  // `links` has one path for each interface, or none if packets pass unchanged. `random` and
  // `output`, which gets the packets that leave the links, must outlive the host.
  TruckHost(mptcp::EndpointConfig config, std::vector<NetworkInterface> interfaces,
            const emulator::Workload& links, RandomSource& random, PacketSink& output);
  // Sends the resets of released streams, past the links.
  ~TruckHost() override;

  [[nodiscard]] upload::ClientDriver& get_driver() { return driver_; }
  [[nodiscard]] mptcp::Endpoint& get_endpoint() { return endpoint_; }
  Subscriber& add_subscriber(upload::ClientConfig config, bool subscribes) {
    return *(subscriber_ = std::make_unique<Subscriber>(driver_, std::move(config), subscribes));
  }
  void receive_packet(TimePoint now, std::size_t path_index, Bytes packet);

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

 private:
  MutableBytes reserve_packet(const Route& route, std::size_t size) override;
  void commit_packet() override;
  void deliver_to_client(TimePoint time, std::size_t path_index, Bytes packet) override;
  void deliver_to_server(TimePoint time, std::size_t path_index, Bytes packet) override;

  PacketSink& output_;
  mptcp::Endpoint endpoint_;
  upload::ClientDriver driver_;
  std::unique_ptr<Subscriber> subscriber_;
  std::optional<emulator::Network> links_;
  TimePoint now_;
  Buffer reserved_packet_;
  std::size_t reserved_path_index_ = 0;
};

}  // namespace haul::load
