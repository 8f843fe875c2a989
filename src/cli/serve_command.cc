// haul serve
#include <memory>

#include "cli/command.h"
#include "cli/config_check.h"
#include "cli/network_options.h"
#include "server/service/service.h"
#include "transport/mptcp/steering.h"
#include "truck/agent/io/settings.h"

namespace haul::cli {
namespace {

struct ServeArguments {
  server::SettingsSource source;
  NetworkOptions network;
  std::optional<ByteCount> receive_buffer;
};

Expected<> run_serve(ServeArguments& arguments) {
  if (arguments.network.network) arguments.source.network = arguments.network.get_network_kind();
  if (arguments.receive_buffer)
    arguments.source.receive_buffer_size = arguments.receive_buffer->value;
  return server::run_service(arguments.source, agent::check_fleet_config);
}

void add_serve_commands(Command& root) {
  const auto arguments = std::make_shared<ServeArguments>();
  server::SettingsSource& source = arguments->source;
  Command command = root.add_subcommand(
      "serve", "Run an ingest server",
      "haul serve --listen 192.0.2.1:7400 --admin-listen 127.0.0.1:7401 --data-dir data "
      "--credentials server-1");
  command.add_option("--listen", &source.listen, "The address for trucks");
  command.add_option("--admin-listen", &source.admin_listen, "The address for operators");
  command.add_option("--data-dir", &source.data_directory, "Where uploads are stored")
      .set_value_name("DIR");
  command
      .add_option("--state-dir", &source.state_directory,
                  "Where the data directory's identity is recorded (default: the credentials)")
      .set_value_name("DIR");
  command
      .add_option("--credentials", &source.credentials_directory,
                  "Credentials with the role server")
      .set_value_name("DIR");
  arguments->network.add_network_option(command);
  command
      .add_option("--threads", &source.thread_count,
                  "Packet threads (default: half of the processors, from 1 to 8)")
      .set_range(1, mptcp::kMaxShardCount);
  command.add_option("--receive-buffer", &arguments->receive_buffer,
                     "The limit of each connection's receive buffer (default: 32MiB)");
  command.add_option("--metrics-listen", &source.metrics_listen,
                     "An address for /metrics, /healthz and /readyz over plain HTTP");
  command.add_option("--peer-listen", &source.peer_listen,
                     "In a cluster, the address for other servers (default: from --cluster-map)");
  command.add_option("--cluster-map", &source.cluster_map_file, "Join the cluster of a fixed map")
      .set_value_name("FILE");
  command.add_option("--etcd", &source.etcd_endpoints, "Join the cluster whose map is in etcd")
      .set_value_name("URL[,...]");
  command
      .add_option(
          "--config", &source.config_file,
          "A TOML file, reloaded on SIGHUP; it may replace any option, and options override it")
      .set_value_name("FILE");
  command.set_action([arguments] { return run_serve(*arguments); });
  add_config_check(root, "server", "serve", server::check_settings_file);
}

const CommandRegistration kServeRegistration(add_serve_commands);

}  // namespace
}  // namespace haul::cli
