// A strict reader of TOML configuration: an unknown key, a wrong type or a value out of range is an
// error that names the file, the line and the key.
#pragma once

#include <concepts>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "base/bytes.h"
#include "base/error.h"
#include "base/time.h"

namespace haul::config {

inline constexpr std::size_t kMaxFileSize = 4 * kMebibyte;

// Each read leaves its target, the default, unchanged if the key is absent or invalid; errors are
// collected, so the caller checks nothing. A key that no call has named is an error.
class Table {
 public:
  struct State;
  explicit Table(State& state) : state_(&state) {}

  void read(std::string_view key, bool& value);
  void read(std::string_view key, std::string& value);
  void read(std::string_view key, SocketAddress& value);
  // A relative path starts at the directory of the configuration file.
  void read(std::string_view key, std::filesystem::path& value);
  void read(std::string_view key, std::vector<std::string>& values);
  void read(std::string_view key, std::vector<SocketAddress>& values);
  void read(std::string_view key, std::vector<IpPrefix>& values);
  // A string with units, such as "500ms", "90s", "1h30m" or "7d".
  void read(std::string_view key, Duration& value, Duration minimum = {},
            Duration maximum = 87'600h);
  void read(std::string_view key, double& value, double minimum, double maximum);
  template <std::unsigned_integral Integer>
  void read(std::string_view key, Integer& value, std::uint64_t minimum, std::uint64_t maximum) {
    value = static_cast<Integer>(find_integer(key, minimum, maximum).value_or(value));
  }
  // Engages `value` if the key is present. `limits` are as for the overloads above.
  template <typename Value, typename... Limits>
  void read(std::string_view key, std::optional<Value>& value, Limits... limits) {
    if (has_key(key)) read(key, value.emplace(), limits...);
  }
  // An integer, or a string with a unit, such as "256KiB" or "1.5 GB".
  void read_byte_count(std::string_view key, std::uint64_t& value, std::uint64_t minimum = 0,
                       std::uint64_t maximum = std::numeric_limits<std::int64_t>::max());
  // One of the names, in any letter case.
  template <typename Value>
  void read_choice(std::string_view key, Value& value,
                   const std::vector<std::pair<std::string_view, Value>>& choices) {
    std::vector<std::string_view> names;
    names.reserve(choices.size());
    for (const auto& choice : choices) names.push_back(choice.first);
    if (const auto index = find_choice(key, names)) value = choices[*index].second;
  }

  // An absent table is empty.
  Table get_table(std::string_view key);
  // The elements of [[key]].
  std::vector<Table> get_tables(std::string_view key);
  // For a table whose keys the user chooses.
  [[nodiscard]] std::vector<std::string> list_keys() const;
  bool has_key(std::string_view key);

  void require_key(std::string_view key);
  // Reports `cause` at the line of `key`, or of the table if the key is absent.
  void report_error(std::string_view key, std::string_view cause);

 private:
  std::optional<std::uint64_t> find_integer(std::string_view key, std::uint64_t minimum,
                                            std::uint64_t maximum);
  std::optional<std::size_t> find_choice(std::string_view key,
                                         const std::vector<std::string_view>& names);

  State* state_;
};

// Tables are valid during the call.
using RootReader = std::function<void(Table root)>;

// Each fails with ErrorCause::kInvalidArgument and one line per error.
Expected<> read_config_file(const std::filesystem::path& path, const RootReader& read_root);
Expected<> read_config_text(std::string_view text, const std::filesystem::path& path,
                            const RootReader& read_root);

// Reads text such as "500ms", "1h30m" or "7d". Fails with kInvalidArgument.
Expected<Duration> parse_duration(std::string_view text);

struct ConfigLayer {
  std::string_view text;
  std::string source_name;  // For errors; of the first layer, also the base of relative paths.
};

// Each of the `layers`, of which there is at least one, overrides those before it. Tables merge key
// by key; any other value, an array of tables included, replaces the earlier one.
Expected<> read_config_layers(const std::vector<ConfigLayer>& layers, const RootReader& read_root);

}  // namespace haul::config
