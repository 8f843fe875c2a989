// The --network and --interface options, shared by the commands that send packets.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/command.h"
#include "transport/io/network_kind.h"

namespace haul::cli {

struct NetworkOptions {
  std::optional<std::string> network;  // Empty if the option was not given.
  std::vector<std::string> interfaces;

  void add_network_option(Command& command) {
    command
        .add_option("--network", &network,
                    "packet (default): real TCP segments, needs CAP_NET_RAW; udp: the same "
                    "packets inside UDP datagrams")
        .set_choices({"packet", "udp"});
  }

  void add_interface_option(Command& command) {
    command
        .add_option("--interface", &interfaces,
                    "Interfaces to use (default: each one with a route to the server); on the udp "
                    "network, NAME=ADDRESS sends from a local address")
        .set_value_name("NAME[,...]");
  }

  [[nodiscard]] runtime::NetworkKind get_network_kind() const {
    return runtime::parse_network_kind(network.value_or("packet")).value();
  }
};

}  // namespace haul::cli
