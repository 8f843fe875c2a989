// haul console
#include <csignal>

#include "admin/console/console.h"
#include "cli/admin_options.h"
#include "os/runtime/event_loop.h"

namespace haul::cli {
namespace {

Expected<> run_console(const SocketAddress& address, const admin::Client& client) {
  runtime::EventLoop loop;
  const auto signals = loop.watch_signals({SIGINT, SIGTERM}, [&](int) { loop.stop(); });
  const auto console = console::Console::start(client, address);
  HAUL_TRY(console);
  HAUL_TRY(write_output((*console)->get_url() + "\n"));
  loop.run();
  return {};
}

void add_commands(Command& root) {
  const auto address = std::make_shared<std::optional<SocketAddress>>();
  Command command =
      root.add_subcommand("console", "Serve the fleet's web page on loopback, and print its URL",
                          "haul console --admin 127.0.0.1:7401 --credentials operator");
  set_admin_action(command, [address](const admin::Client& client) {
    return run_console(address->value_or(SocketAddress{parse_ip_address("127.0.0.1").value()}),
                       client);
  });
  command.add_option("--listen", address.get(), "A loopback address (default: a free port)");
}

const CommandRegistration kRegistration(add_commands);

}  // namespace
}  // namespace haul::cli
