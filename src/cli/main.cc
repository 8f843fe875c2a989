#include "cli/command.h"
#include "os/config/logging.h"

int main(int argument_count, char** arguments) {
  // spdlog's default is stdout, to which several commands write data.
  haul::config::apply_log_config({});
  return haul::cli::run_command_line(argument_count, arguments);
}
