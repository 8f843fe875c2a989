// Declares subcommands. Only command.cc includes CLI11, which is slow to compile.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/address.h"
#include "base/error.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
class Option;
}  // namespace CLI

namespace haul::cli {

// A size that accepts units, such as 256KiB or 4MB.
struct ByteCount {
  std::uint64_t value = 0;
};

// Where a parsed value goes. A bool is a flag. A named option of vector type is comma-separated and
// repeatable. The variable's initial value is the default.
using OptionTarget =
    std::variant<bool*, std::string*, std::uint64_t*, double*, ByteCount*, SocketAddress*,
                 std::vector<std::string>*, std::vector<SocketAddress>*,
                 std::optional<std::string>*, std::optional<std::uint64_t>*, std::optional<double>*,
                 std::optional<ByteCount>*, std::optional<SocketAddress>*>;

class Option {
 public:
  explicit Option(CLI::Option* option) : option_(option) {}
  Option& require();
  // For a vector: takes all arguments up to the next option.
  Option& allow_several_values();
  Option& set_choices(const std::vector<std::string>& choices);
  Option& set_range(double minimum, double maximum);
  // For a list whose values may contain commas.
  Option& disable_splitting();
  Option& set_value_name(const std::string& value_name);

 private:
  CLI::Option* option_;
};

class Command {
 public:
  using Action = std::function<Expected<>()>;

  Command(CLI::App* application, Action* selected_action)
      : application_(application), selected_action_(selected_action) {}

  // `example` is a complete command line, shown at the end of --help. If `name` exists, returns
  // that subcommand, so that several files can add to it.
  Command add_subcommand(const std::string& name, const std::string& description,
                         const std::string& example);
  // `name` is "--option", or "NAME" for a positional argument.
  Option add_option(const std::string& name, OptionTarget target, const std::string& description);
  // Runs after parsing. An error is printed to stderr, and its kind is the exit code. Called after
  // add_subcommand(), it makes the subcommands optional.
  void set_action(Action action);

 private:
  CLI::App* application_;
  Action* selected_action_;
};

// Each *_command.cc defines one of these at namespace scope.
class CommandRegistration {
 public:
  explicit CommandRegistration(void (*add_commands)(Command& root)) noexcept;
};

// Parses the arguments, runs the selected action and returns the exit code.
int run_command_line(int argument_count, char** arguments);

}  // namespace haul::cli
