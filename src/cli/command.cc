#include "cli/command.h"

#include <CLI/CLI.hpp>
#include <type_traits>

#include "base/file_descriptor.h"
#include "os/config/stderr_queue.h"
#include "truck/library/exception_bridge.h"

namespace haul::cli {
namespace {

std::vector<void (*)(Command&)>& get_registrations() {
  static std::vector<void (*)(Command&)> registrations;
  return registrations;
}

SocketAddress parse_address_option(const std::string& name, const std::string& text) {
  const auto address = parse_socket_address(text);
  if (!address) throw CLI::ValidationError(name, address.error().message);
  return *address;
}

// CLI11 would read "010" as an octal number.
std::string remove_leading_zeros(std::string text) {
  while (text.size() > 1 && text[0] == '0' && text[1] >= '0' && text[1] <= '9') text.erase(0, 1);
  return text;
}

// Binds each alternative of OptionTarget to a CLI11 option.
struct OptionBinder {
  CLI::App& application;
  const std::string& name;
  const std::string& description;

  CLI::Option* operator()(bool* target) const {
    return application.add_flag(name, *target, description);
  }
  CLI::Option* operator()(std::vector<std::string>* target) const {
    return split_at_commas(application.add_option(name, *target, description));
  }
  CLI::Option* operator()(std::vector<SocketAddress>* target) const {
    const auto assign = [target, option_name = name](const std::vector<std::string>& texts) {
      target->clear();
      for (const auto& text : texts) target->push_back(parse_address_option(option_name, text));
    };
    return split_at_commas(
        application.add_option_function<std::vector<std::string>>(name, assign, description)
            ->type_name("ADDRESS:PORT"));
  }
  template <typename Value>
  CLI::Option* operator()(std::optional<Value>* target) const {
    return bind_value<Value>(target);
  }
  template <typename Value>
  CLI::Option* operator()(Value* target) const {
    CLI::Option* option = bind_value<Value>(target);
    if constexpr (std::is_arithmetic_v<Value> || std::is_same_v<Value, std::string>) {
      if (*target != Value{}) option->default_str(fmt::format("{}", *target));
    }
    return option;
  }

  CLI::Option* split_at_commas(CLI::Option* option) const {
    return name.starts_with('-') ? option->delimiter(',')->allow_extra_args(false) : option;
  }

  template <typename Value, typename Target>
  CLI::Option* bind_value(Target* target) const {
    if constexpr (std::is_same_v<Value, SocketAddress>) {
      const auto assign = [target, option_name = name](const std::string& text) {
        *target = parse_address_option(option_name, text);
      };
      return application.add_option_function<std::string>(name, assign, description)
          ->type_name("ADDRESS:PORT");
    } else if constexpr (std::is_same_v<Value, ByteCount>) {
      const auto assign = [target](std::uint64_t value) { *target = ByteCount{value}; };
      return application.add_option_function<std::uint64_t>(name, assign, description)
          ->transform(CLI::AsSizeValue(true).description(""))
          ->type_name("BYTES");
    } else {
      const auto assign = [target](const Value& value) { *target = value; };
      CLI::Option* option = application.add_option_function<Value>(name, assign, description);
      if constexpr (std::is_unsigned_v<Value>) {
        option->transform(remove_leading_zeros);
        option->check(CLI::Validator(CLI::NonNegativeNumber).description(""));
      }
      return option;
    }
  }
};

// CLI11 splits a positional argument such as "[a,b]" into a list, drops "++", and takes the next
// argument as the value of "--option=". A final NUL, which no argument can contain, hides these
// forms until the value is bound.
std::string escape_argument(std::string argument) {
  if (argument == "++" || (argument.starts_with('[') && argument.ends_with(']')) ||
      (argument.starts_with("--") && argument.find('=') == argument.size() - 1))
    argument += '\0';
  return argument;
}

std::string unescape_argument(std::string argument) {
  if (argument.ends_with('\0')) argument.pop_back();
  return argument;
}

// Each value of Exception::Kind is the documented exit code of that kind of failure.
int get_exit_code(const Error& error) {
  return static_cast<int>(library::to_exception(error).get_kind());
}

// fmt::print() and std::filesystem throw if a system call fails, as on a full disk.
Expected<> run_action(const Command::Action& action) {
  try {
    HAUL_TRY(action());
  } catch (const std::system_error& error) {
    return make_error(ErrorCause::kFailed, "{}", error.what());
  }
  if (std::fflush(stdout) != 0)
    return make_system_error(ErrorCause::kFailed, "cannot write to stdout");
  if (std::ferror(stdout) != 0) return make_error(ErrorCause::kFailed, "a write to stdout failed");
  return {};
}

}  // namespace

Option& Option::require() {
  option_->required();
  return *this;
}

Option& Option::allow_several_values() {
  option_->allow_extra_args(true);
  return *this;
}

Option& Option::set_choices(const std::vector<std::string>& choices) {
  option_->check(CLI::IsMember(choices));
  return *this;
}

Option& Option::set_range(double minimum, double maximum) {
  option_->check(CLI::Range(minimum, maximum).description(fmt::format("{}..{}", minimum, maximum)));
  return *this;
}

Option& Option::disable_splitting() {
  option_->delimiter('\0');
  return *this;
}

Option& Option::set_value_name(const std::string& value_name) {
  option_->type_name(value_name);
  return *this;
}

Command Command::add_subcommand(const std::string& name, const std::string& description,
                                const std::string& example) {
  const auto existing = application_->get_subcommands(
      [&](CLI::App* subcommand) { return subcommand->get_name() == name; });
  if (!existing.empty()) return {existing.front(), selected_action_};
  application_->require_subcommand(1);
  CLI::App* subcommand = application_->add_subcommand(name, description);
  subcommand->require_subcommand(0, 1);
  subcommand->footer("Example:\n  " + example);
  return {subcommand, selected_action_};
}

Option Command::add_option(const std::string& name, OptionTarget target,
                           const std::string& description) {
  return Option(std::visit(OptionBinder{*application_, name, description}, target)
                    ->transform(unescape_argument));
}

void Command::set_action(Action action) {
  application_->require_subcommand(0, 1);
  // CLI11 calls a subcommand's callback before its parent's.
  application_->callback([selected_action = selected_action_, action = std::move(action)] {
    if (!*selected_action) *selected_action = action;
  });
}

CommandRegistration::CommandRegistration(void (*add_commands)(Command&)) noexcept {
  get_registrations().push_back(add_commands);
}

int run_command_line(int argument_count, char** arguments) {
  CLI::App application("Durable file uploads over Multipath TCP.", "haul");
  application.set_version_flag("--version", "haul " HAUL_VERSION);
  application.footer("Example:\n  haul send --help");
  Command::Action selected_action;
  Command root(&application, &selected_action);
  for (const auto add_commands : get_registrations()) add_commands(root);
  std::vector<std::string> reversed_arguments;
  for (int index = argument_count - 1; index > 0; --index) {
    reversed_arguments.push_back(escape_argument(arguments[index]));
  }
  try {
    application.parse(std::move(reversed_arguments));
  } catch (const CLI::ParseError& error) {
    return application.exit(error) == 0 ? 0 : get_exit_code({ErrorCause::kInvalidArgument});
  }
  const Expected<> result = run_action(selected_action);
  if (result) return 0;
  config::write_stderr(fmt::format("haul: {}\n", result.error().message));
  return get_exit_code(result.error());
}

}  // namespace haul::cli
