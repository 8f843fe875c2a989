// haul console
#include <absl/strings/ascii.h>

#include <csignal>

#include "admin/console/console.h"
#include "base/file.h"
#include "cli/admin_options.h"
#include "os/runtime/event_loop.h"

namespace haul::cli {
namespace {

constexpr std::size_t kMaxTokenFileSize = 1024;

struct ConsoleArguments {
  std::optional<SocketAddress> address;
  std::optional<std::string> user_header;
  std::optional<std::string> token_path;
};

Expected<console::AccessPolicy> read_policy(const ConsoleArguments& arguments) {
  const Expected<std::string> text =
      arguments.token_path ? read_file(*arguments.token_path, kMaxTokenFileSize) : "";
  if (!text) return make_error(ErrorCause::kInvalidArgument, "{}", text.error().message);
  console::AccessPolicy policy{std::string(absl::StripAsciiWhitespace(*text)),
                               arguments.user_header.value_or("")};
  if ((arguments.token_path && policy.token.empty()) ||
      (arguments.user_header && policy.user_header.empty()))
    return make_error(ErrorCause::kInvalidArgument, "the token file or --user-header is empty");
  return policy;
}

Expected<> run_console(const ConsoleArguments& arguments, const admin::Client& client) {
  const Expected<console::AccessPolicy> policy = read_policy(arguments);
  HAUL_TRY(policy);
  runtime::EventLoop loop;
  const auto signals = loop.watch_signals({SIGINT, SIGTERM}, [&](int) { loop.stop(); });
  const auto console = console::Console::start(
      client, arguments.address.value_or(SocketAddress{parse_ip_address("127.0.0.1").value()}),
      *policy);
  HAUL_TRY(console);
  HAUL_TRY(write_output((*console)->get_url() + "\n"));
  loop.run();
  return {};
}

void add_console_commands(Command& root) {
  const auto arguments = std::make_shared<ConsoleArguments>();
  Command command =
      root.add_subcommand("console", "Serve the fleet's web page, and print its URL",
                          "haul console --admin 127.0.0.1:7401 --credentials operator");
  set_admin_action(command, [arguments](const admin::Client& client) {
    return run_console(*arguments, client);
  });
  command.add_option("--listen", &arguments->address,
                     "Default: a free port on loopback. Other addresses need --user-header");
  command
      .add_option(
          "--user-header", &arguments->user_header,
          "Serve a login proxy, which keeps the URL secret and names the user in this header")
      .set_value_name("NAME");
  command
      .add_option("--token-file", &arguments->token_path,
                  "The URL's token, so that it survives a restart")
      .set_value_name("FILE");
}

const CommandRegistration kConsoleRegistration(add_console_commands);

}  // namespace
}  // namespace haul::cli
