// haul enrol
#include <memory>

#include "cli/command.h"
#include "transport/tls/enrolment.h"

namespace haul::cli {
namespace {

void add_enrol_commands(Command& root) {
  const auto directory = std::make_shared<std::string>();
  const auto name = std::make_shared<std::string>();
  Command command = root.add_subcommand(
      "enrol", "Create a key on this host, and print a request for `haul credentials sign`",
      "haul enrol --credentials /etc/haul/credentials --name truck-17 > truck-17.csr");
  command.add_option("--credentials", directory.get(), "Where the key is, or is created")
      .set_value_name("DIR")
      .require();
  command.add_option("--name", name.get(), "The holder's name, up to 64 bytes").require();
  command.set_action([directory, name] {
    return tls::create_signing_request(*directory, *name).map([](const std::string& request) {
      fmt::print("{}", request);
    });
  });
}

const CommandRegistration kEnrolRegistration(add_enrol_commands);

}  // namespace
}  // namespace haul::cli
