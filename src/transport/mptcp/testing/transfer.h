// A plaintext stream between two endpoints across emulated links, in virtual time.
#pragma once

#include <functional>
#include <string>

#include "tools/emulator/network.h"
#include "transport/mptcp/endpoint.h"

namespace haul::mptcp::testing {

// The opener writes a seeded stream and closes; the listener checks every byte and closes in turn.
class Transfer final : emulator::PacketReceiver {
 public:
  // May alter the segment as it leaves its host. Returning false drops it.
  using Filter = std::function<bool(std::size_t path_index, wire::Segment& segment)>;

  // `paths` is the JSON array of a workload file.
  Transfer(const std::string& paths, std::uint64_t byte_count, std::uint64_t seed = 1,
           EndpointConfig server_config = {});

  // Each starts the transfer if necessary, and stops early at `time_limit` since its start.
  bool run_until(const std::function<bool()>& predicate, Duration time_limit = 120s);
  void run_until_time(Duration time);
  // Until both streams have closed or one has failed. True if every byte and the end arrived.
  bool run_to_completion(Duration time_limit = 120s);

  void inject_to_server(std::size_t path_index, const wire::Segment& segment);
  void inject_to_client(std::size_t path_index, const wire::Segment& segment);
  [[nodiscard]] TimePoint get_time() const { return now_; }
  [[nodiscard]] Duration get_elapsed_time() const { return now_ - start_time_; }
  [[nodiscard]] PathStatus get_path(std::size_t path_index) const;
  [[nodiscard]] std::uint64_t get_client_count(Counter counter) const {
    return client.get_counters()[counter];
  }
  [[nodiscard]] std::uint64_t get_server_count(Counter counter) const {
    return server.get_counters()[counter];
  }

  SeededRandom random;
  Endpoint client;
  Endpoint server;
  std::vector<NetworkInterface> interfaces;
  ConnectOptions connect_options;
  ListenOptions listen_options;
  Filter uplink_filter;
  Filter downlink_filter;
  StreamPtr client_stream;
  StreamPtr server_stream;
  bool is_reading = true;
  bool closes_stream = true;
  std::uint64_t read_count = 0;
  std::uint64_t wrong_byte_count = 0;
  Duration longest_gap{};

 private:
  class Sink;

  void deliver_to_client(TimePoint time, std::size_t path_index, Bytes packet) override;
  void deliver_to_server(TimePoint time, std::size_t path_index, Bytes packet) override;
  void run_turn();
  void write_data();
  void read_data();

  emulator::Workload workload_;
  emulator::Network network_;
  std::uint64_t byte_count_;
  std::uint64_t written_count_ = 0;
  TimePoint start_time_{1000s};
  TimePoint now_ = start_time_;
  TimePoint last_read_time_ = start_time_;
  bool is_started_ = false;
};

}  // namespace haul::mptcp::testing
