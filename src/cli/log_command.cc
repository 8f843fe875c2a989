// haul log
#include <unistd.h>

#include <memory>

#include "cli/command.h"
#include "truck/agent/io/log_writer.h"

namespace haul::cli {
namespace {

struct LogArguments {
  std::string name;
  std::string spool_directory = "/var/spool/haul";
  ByteCount max_size{64 * kMebibyte};
};

void add_log_commands(Command& root) {
  const auto arguments = std::make_shared<LogArguments>();
  Command command = root.add_subcommand(
      "log", "Write standard input into the spool, as a log that the agent follows",
      "haul log can.log --spool-dir /var/spool/haul < /run/can-logger.fifo");
  command.add_option("NAME", &arguments->name, "The log's path, relative to the spool").require();
  command.add_option("--spool-dir", &arguments->spool_directory, "The agent's spool directory")
      .set_value_name("DIR");
  command.add_option("--max-size", &arguments->max_size,
                     "Start a new version after this size, or else after an hour");
  command.set_action([arguments] {
    return agent::write_log(
        STDIN_FILENO, {arguments->spool_directory, arguments->name, arguments->max_size.value});
  });
}

const CommandRegistration kLogRegistration(add_log_commands);

}  // namespace
}  // namespace haul::cli
