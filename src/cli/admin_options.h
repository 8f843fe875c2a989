// The options that every command of the admin API has.
#pragma once

#include "admin/client/client.h"
#include "cli/command.h"

namespace haul::cli {

// Adds --admin and --credentials, and makes `action` the command's action.
void set_admin_action(Command& command, std::function<Expected<>(admin::Client&)> action);
// The same, but the two options may both be omitted, and `action` then gets null.
void set_optional_admin_action(Command& command, std::function<Expected<>(admin::Client*)> action);

// Writes to stdout and flushes it.
Expected<> write_output(std::string_view text);

// Leaves `target` empty if the option was not given.
template <typename Value>
Expected<> parse_option(std::string_view option, const std::optional<std::string>& text,
                        Expected<Value> (*parse)(std::string_view), std::optional<Value>& target) {
  if (!text) return {};
  const Expected<Value> value = parse(*text);
  if (!value) return make_error(value.error().cause, "{}: {}", option, value.error().message);
  target = *value;
  return {};
}

}  // namespace haul::cli
