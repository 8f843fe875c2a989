#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include "cli/command.h"

int main(int argument_count, char** arguments) {
  // Several commands write data to stdout.
  spdlog::set_default_logger(spdlog::stderr_color_mt("haul"));
  return haul::cli::run_command_line(argument_count, arguments);
}
