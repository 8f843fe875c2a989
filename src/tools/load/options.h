// What the load generator does. Rates are per second and for the whole fleet.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/time.h"
#include "tools/emulator/workload.h"
#include "transport/io/network_kind.h"

namespace haul::load {

struct Options {
  std::vector<SocketAddress> servers;
  runtime::NetworkKind network = runtime::NetworkKind::kUdp;
  // The trucks' IPv4 or IPv6 source addresses. On the packet network they must be routed to this
  // host without being assigned to it, so that its kernel sends no RST.
  IpPrefix source_prefix;
  std::uint64_t thread_count = 1;
  // Of the workload: arrivals, sizes, contents and links. Names, keys and tokens are always new.
  std::optional<std::uint64_t> seed;  // Empty draws one.

  // With an authority directory, `truck_count` certificates are issued in memory, named
  // `truck_name_prefix` and a number. Otherwise all connections use one truck's credentials.
  std::string credentials_directory;
  std::string authority_directory;
  std::uint64_t truck_count = 1000;
  std::string truck_name_prefix = "load-";

  std::uint64_t connection_count = 100;
  std::uint64_t path_count = 3;
  Duration round_trip_time{};
  double loss_fraction = 0;
  double truck_bytes_per_second = 0;  // Payload, shared evenly by a truck's links; 0 is unlimited.
  bool is_paced = false;     // The trucks themselves keep that rate, so no link has a queue.
  emulator::Workload links;  // If it has paths, each truck has these links instead.
  double stripped_link_fraction = 0;  // Of all links; they cannot join.

  // The interval waits for this time, so that generators on several hosts start together.
  std::chrono::system_clock::time_point earliest_start_time;
  Duration duration = 10s;
  // How long scheduled files and joins may take to finish after `duration`.
  Duration drain_timeout = 30s;
  double join_rate = 0;
  // Connections start with one path, and joins add the others before they replace subflows.
  bool adds_paths_late = false;
  bool subscribes = false;  // Each truck also has an agent's connection for orders.
  double forged_join_rate = 0;
  // Files arrive as a Poisson process, at connections drawn from a Zipf distribution.
  double file_rate = 0;
  // Connections that always have a file to send.
  std::uint64_t busy_connection_count = 0;
  std::optional<std::uint64_t> file_size;  // Empty draws sizes from the fleet's mix.
  double size_scale = 1;                   // Multiplies the sizes of the mix.
  double compressible_fraction = 0;        // Of the files.

  // Times from the start of the interval.
  std::optional<Duration> reconnect_time;  // Every connection is reset.
  std::optional<Duration> outage_time;     // A third of the fleet loses all links.
  Duration outage_duration = 90s;
};

}  // namespace haul::load
