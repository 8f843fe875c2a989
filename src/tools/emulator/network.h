// The links and middleboxes of a workload. Performs no I/O and reads no clock.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>

#include "base/bytes.h"
#include "base/task.h"
#include "tools/emulator/addresses.h"
#include "tools/emulator/statistics.h"
#include "tools/emulator/workload.h"

namespace haul::emulator {

// `time` is the packet's exact arrival time, at most the `now` of Network::process(). `packet` is
// valid during the call, which may send further packets.
class PacketReceiver {
 public:
  virtual ~PacketReceiver() = default;
  virtual void deliver_to_client(TimePoint time, std::size_t path_index, Bytes packet) = 0;
  // With several servers, the receiver selects one by the packet's destination address.
  virtual void deliver_to_server(TimePoint time, std::size_t path_index, Bytes packet) = 0;
};

// Carries IPv4 and IPv6 packets, which it copies, and delivers them only from process(). A path
// without middleboxes never reads a packet beyond its IP addresses. The cost per packet is
// logarithmic in the number of busy paths. `workload.seed` determines every random choice.
class Network final : public Task {
 public:
  // Copies what it needs from `workload`. `receiver` must outlive the network.
  Network(const Workload& workload, PacketReceiver& receiver);
  ~Network() override;

  // Sets the time from which the workload's times count. Optional: the default is the time of the
  // first packet. Precondition: no packet has been sent.
  void set_start_time(TimePoint start_time);
  [[nodiscard]] std::optional<TimePoint> get_start_time() const;

  void send_from_client(TimePoint now, std::size_t path_index, Bytes packet);
  void send_from_server(TimePoint now, std::size_t path_index, Bytes packet);
  // Sends on the path whose get_client_address() is the packet's destination, or that delivered
  // packets from that address. Drops the packet if there is none.
  void send_from_server(TimePoint now, Bytes packet);

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

  // For faults that are not known in advance. Its times count from the start time.
  void add_outage(std::size_t path_index, const Outage& outage);

  [[nodiscard]] PathStatistics get_statistics(std::size_t path_index) const;
  // With the uplink's queue at `time` after the start, which must be the present.
  [[nodiscard]] Duration get_rtt(std::size_t path_index, Duration time) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace haul::emulator
