#include "cli/admin_options.h"

#include <cstdio>

#include "base/file_descriptor.h"
#include "transport/io/name_resolver.h"

namespace haul::cli {
namespace {

void add_admin_options(Command& command, bool is_required,
                       std::function<Expected<>(admin::Client*)> action) {
  const auto endpoint = std::make_shared<std::optional<std::string>>();
  const auto directory = std::make_shared<std::optional<std::string>>();
  for (Option option :
       {command.add_option("--admin", endpoint.get(), "A server's --admin-listen address")
            .set_value_name("HOST:PORT"),
        command
            .add_option("--credentials", directory.get(),
                        "Credentials with the role operator, dispatcher or viewer")
            .set_value_name("DIR")}) {
    if (is_required) option.require();
  }
  command.set_action([endpoint, directory, is_required,
                      action = std::move(action)]() -> Expected<> {
    if (!is_required && !*endpoint && !*directory) return action(nullptr);
    if (!*endpoint || !*directory) {
      return make_error(ErrorCause::kInvalidArgument, "--admin and --credentials need each other");
    }
    if (const auto address = runtime::parse_host_port(**endpoint); !address) {
      return make_error(address.error().cause, "--admin: {}", address.error().message);
    }
    const auto credentials = admin::load_credentials(**directory);
    HAUL_TRY(credentials);
    admin::Client client(**endpoint, *credentials, **directory);
    return action(&client);
  });
}

}  // namespace

void set_admin_action(Command& command, std::function<Expected<>(admin::Client&)> action) {
  add_admin_options(command, true, [action = std::move(action)](admin::Client* client) {
    return action(*client);
  });
}

void set_optional_admin_action(Command& command, std::function<Expected<>(admin::Client*)> action) {
  add_admin_options(command, false, std::move(action));
}

Expected<> write_output(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) == text.size() && std::fflush(stdout) == 0) {
    return {};
  }
  return make_system_error(ErrorCause::kFailed, "cannot write to stdout");
}

}  // namespace haul::cli
