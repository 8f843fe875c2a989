#include <fcntl.h>
#include <unistd.h>

#include "cli/command.h"
#include "os/config/logging.h"

namespace {

// A file or socket would otherwise get the number of a closed standard descriptor. The placeholder
// has the opposite access mode, so that each use still fails with EBADF.
bool reserve_standard_descriptors() {
  for (int descriptor = STDIN_FILENO; descriptor <= STDERR_FILENO; ++descriptor) {
    if (::fcntl(descriptor, F_GETFD) < 0 &&
        ::open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY) != descriptor) {
      return false;
    }
  }
  return true;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (!reserve_standard_descriptors()) return 1;
  // spdlog's default is stdout, to which several commands write data.
  haul::config::apply_log_config({});
  return haul::cli::run_command_line(argument_count, arguments);
}
