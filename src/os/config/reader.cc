#include "os/config/reader.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/time/time.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "base/file.h"

namespace haul::config {
namespace {

constexpr std::size_t kMaxReportedErrorCount = 20;

using TableStates = std::map<std::pair<const toml::table*, std::string>, Table::State>;

struct Document {
  std::filesystem::path path;
  TableStates* tables = nullptr;
  std::set<std::tuple<std::string, std::uint32_t, std::string>> errors;  // By source and line.
};

Expected<double> parse_byte_count(std::string_view text) {
  static constexpr std::array<std::pair<std::string_view, double>, 10> kUnits{{{"", 1},
                                                                               {"B", 1},
                                                                               {"kB", 1e3},
                                                                               {"MB", 1e6},
                                                                               {"GB", 1e9},
                                                                               {"TB", 1e12},
                                                                               {"KiB", 0x1p10},
                                                                               {"MiB", 0x1p20},
                                                                               {"GiB", 0x1p30},
                                                                               {"TiB", 0x1p40}}};
  const std::size_t unit_index = std::min(text.find_first_not_of("0123456789. "), text.size());
  std::string unit(text.substr(unit_index));
  absl::StripAsciiWhitespace(&unit);
  double number = 0;
  if (absl::SimpleAtod(std::string(text.substr(0, unit_index)), &number)) {
    for (const auto& [name, factor] : kUnits) {
      if (absl::EqualsIgnoreCase(unit, std::string(name))) {
        return number * factor;
      }
    }
  }
  return make_error(ErrorCause::kInvalidArgument,
                    R"({:?} is not a size such as 4096, "256KiB" or "1.5GB")", text);
}

}  // namespace

struct Table::State {
  Document& document;
  const toml::table* table;  // Null if absent.
  std::string prefix;        // Such as "storage.".
  std::set<std::string, std::less<>> known_keys;

  const toml::node* find_node(std::string_view key) {
    known_keys.emplace(key);
    return table == nullptr ? nullptr : table->get(key);
  }

  void add_error(const toml::node* node, std::string_view key, std::string_view cause) {
    if (node == nullptr) node = table;
    const bool has_source = node != nullptr && node->source().path;
    document.errors.emplace(has_source ? *node->source().path : document.path.string(),
                            node == nullptr ? 1 : std::max(node->source().begin.line, 1U),
                            fmt::format("{}{}: {}", prefix, key, cause));
  }

  template <typename Value>
  std::optional<Value> convert(const toml::node* node, std::string_view key,
                               std::string_view description) {
    if (node == nullptr) return std::nullopt;
    auto value = std::is_same_v<Value, double> ? node->value<Value>() : node->value_exact<Value>();
    if (!value) add_error(node, key, fmt::format("expected {}", description));
    return value;
  }

  // `parse` turns a string into an Expected<Value>.
  template <typename Value, typename Parse>
  std::optional<Value> parse_string(const toml::node* node, std::string_view key, Parse parse) {
    const auto text = convert<std::string>(node, key, "a string in quotes");
    if (!text) return std::nullopt;
    const Expected<Value> value =
        text->find('\0') == std::string::npos
            ? parse(*text)
            : Expected<Value>(make_error(ErrorCause::kInvalidArgument, "contains a NUL character"));
    if (value) return *value;
    add_error(node, key, value.error().message);
    return std::nullopt;
  }

  template <typename Value, typename Parse>
  void read_array(std::string_view key, std::vector<Value>& values, Parse parse) {
    const toml::node* node = find_node(key);
    if (node == nullptr) return;
    if (!node->is_array()) return add_error(node, key, "expected an array in square brackets");
    values.clear();
    for (const toml::node& element : *node->as_array()) {
      if (auto value = parse_string<Value>(&element, key, parse)) values.push_back(*value);
    }
  }

  template <typename Value>
  bool check_range(std::string_view key, Value value, Value minimum, Value maximum,
                   std::string_view unit) {
    if (value >= minimum && value <= maximum) return true;
    add_error(find_node(key), key,
              fmt::format("{}{} is outside the range {} to {}", value, unit, minimum, maximum));
    return false;
  }

  Table open_table(const toml::table* child, std::string_view key) {
    State state{document, child, fmt::format("{}{}.", prefix, key)};
    return Table(document.tables->try_emplace({child, state.prefix}, state).first->second);
  }

  void report_unknown_keys() {
    if (table == nullptr) return;
    for (const auto& [key, node] : *table) {
      if (known_keys.contains(key.str())) continue;
      add_error(&node, key.str(),
                fmt::format("unknown key; expected one of: {}", fmt::join(known_keys, ", ")));
    }
  }
};

namespace {

// Moves the values, which thereby keep their source lines.
void merge_table(toml::table& base, toml::table& layer) {
  for (auto&& [key, node] : layer) {
    toml::table* base_table = base.get_as<toml::table>(key);
    if (base_table != nullptr && node.is_table()) {
      merge_table(*base_table, *node.as_table());
    } else {
      node.visit(
          [&base, &name = key](auto& value) { base.insert_or_assign(name, std::move(value)); });
    }
  }
}

Expected<std::string> accept_string(const std::string& text) { return text; }

}  // namespace

void Table::read(std::string_view key, bool& value) {
  value = state_->convert<bool>(state_->find_node(key), key, "true or false").value_or(value);
}

void Table::read(std::string_view key, std::string& value) {
  value =
      state_->parse_string<std::string>(state_->find_node(key), key, accept_string).value_or(value);
}

void Table::read(std::string_view key, SocketAddress& value) {
  value = state_->parse_string<SocketAddress>(state_->find_node(key), key, parse_socket_address)
              .value_or(value);
}

void Table::read(std::string_view key, std::filesystem::path& value) {
  const auto resolve = [&](const std::string& text) -> Expected<std::filesystem::path> {
    if (text.empty()) return make_error(ErrorCause::kInvalidArgument, "the path is empty");
    if (text == "~" || text.starts_with("~/")) {
      return make_error(ErrorCause::kInvalidArgument,
                        "{:?} starts with \"~\", which only a shell expands; write the full path",
                        text);
    }
    return state_->document.path.parent_path() / text;
  };
  value = state_->parse_string<std::filesystem::path>(state_->find_node(key), key, resolve)
              .value_or(value);
}

void Table::read(std::string_view key, std::vector<std::string>& values) {
  state_->read_array(key, values, accept_string);
}

void Table::read(std::string_view key, std::vector<SocketAddress>& values) {
  state_->read_array(key, values, parse_socket_address);
}

void Table::read(std::string_view key, std::vector<IpPrefix>& values) {
  state_->read_array(key, values, parse_ip_prefix);
}

void Table::read(std::string_view key, Duration& value, Duration minimum, Duration maximum) {
  const toml::node* node = state_->find_node(key);
  if (node != nullptr && node->is_number()) {
    return report_error(key, R"(expected a duration with a unit in quotes, such as "90s")");
  }
  const auto duration = state_->parse_string<Duration>(node, key, parse_duration);
  if (duration && state_->check_range(key, to_seconds(*duration), to_seconds(minimum),
                                      to_seconds(maximum), " s")) {
    value = *duration;
  }
}

void Table::read(std::string_view key, double& value, double minimum, double maximum) {
  const auto number = state_->convert<double>(state_->find_node(key), key, "a number");
  if (number && state_->check_range(key, *number, minimum, maximum, "")) value = *number;
}

void Table::read_byte_count(std::string_view key, std::uint64_t& value, std::uint64_t minimum,
                            std::uint64_t maximum) {
  const toml::node* node = state_->find_node(key);
  if (node == nullptr || !node->is_string()) return read(key, value, minimum, maximum);
  const auto count = state_->parse_string<double>(node, key, parse_byte_count);
  if (count && state_->check_range<double>(key, *count, minimum, maximum, " bytes")) {
    value = static_cast<std::uint64_t>(std::round(*count));
  }
}

std::optional<std::uint64_t> Table::find_integer(std::string_view key, std::uint64_t minimum,
                                                 std::uint64_t maximum) {
  const auto number = state_->convert<std::int64_t>(state_->find_node(key), key, "an integer");
  maximum = std::min<std::uint64_t>(maximum, std::numeric_limits<std::int64_t>::max());
  if (number && state_->check_range<std::int64_t>(key, *number, minimum, maximum, ""))
    return number;
  return std::nullopt;
}

std::optional<std::size_t> Table::find_choice(std::string_view key,
                                              const std::vector<std::string_view>& names) {
  const auto find_name = [&](const std::string& text) -> Expected<std::size_t> {
    for (std::size_t index = 0; index < names.size(); ++index) {
      if (absl::EqualsIgnoreCase(text, std::string(names[index]))) return index;
    }
    return make_error(ErrorCause::kInvalidArgument, "{:?} is not one of: {}", text,
                      fmt::join(names, ", "));
  };
  return state_->parse_string<std::size_t>(state_->find_node(key), key, find_name);
}

Table Table::get_table(std::string_view key) {
  const toml::node* node = state_->find_node(key);
  if (node != nullptr && !node->is_table()) {
    report_error(key, fmt::format("expected a table: [{}{}]", state_->prefix, key));
  }
  return state_->open_table(node == nullptr ? nullptr : node->as_table(), key);
}

std::vector<Table> Table::get_tables(std::string_view key) {
  std::vector<Table> tables;
  const toml::node* node = state_->find_node(key);
  if (node == nullptr || (node->is_array() && node->as_array()->empty())) return tables;
  if (!node->is_array_of_tables()) {
    report_error(key, fmt::format("expected an array of tables: [[{}{}]]", state_->prefix, key));
    return tables;
  }
  for (const toml::node& element : *node->as_array()) {
    tables.push_back(state_->open_table(element.as_table(), key));
  }
  return tables;
}

std::vector<std::string> Table::list_keys() const {
  std::vector<std::string> keys;
  if (state_->table == nullptr) return keys;
  for (const auto& [key, node] : *state_->table) keys.emplace_back(key.str());
  return keys;
}

bool Table::has_key(std::string_view key) { return state_->find_node(key) != nullptr; }

void Table::require_key(std::string_view key) {
  if (!has_key(key)) report_error(key, "this key is required");
}

void Table::report_error(std::string_view key, std::string_view cause) {
  state_->add_error(state_->find_node(key), key, cause);
}

Expected<Duration> parse_duration(std::string_view text) {
  std::string compact(text);
  std::erase(compact, ' ');
  if (compact.ends_with('M') && compact.find_first_not_of("0123456789.") == compact.size() - 1) {
    return make_error(ErrorCause::kInvalidArgument,
                      R"({:?} may mean months or minutes; write days as "30d", minutes as "30m")",
                      text);
  }
  absl::AsciiStrToLower(&compact);
  // Abseil's largest unit is the hour.
  const bool is_in_days =
      compact.ends_with('d') && compact.find_first_not_of("0123456789.") == compact.size() - 1;
  if (is_in_days && !compact.starts_with('0') && compact.size() > 5 &&
      compact[compact.size() - 5] == '.') {
    return make_error(ErrorCause::kInvalidArgument,
                      R"({:?} may have a thousands separator; write "3650d" or "3.65d")", text);
  }
  if (is_in_days) compact.back() = 'h';
  absl::Duration duration;
  if (absl::ParseDuration(compact, &duration)) {
    return absl::ToChronoNanoseconds(is_in_days ? duration * 24 : duration);
  }
  return make_error(ErrorCause::kInvalidArgument,
                    R"({:?} is not a duration such as "500ms", "90s" or "7d")", text);
}

Expected<> read_config_file(const std::filesystem::path& path, const RootReader& read_root) {
  const auto text = read_file(path, kMaxFileSize);
  if (!text) return make_error(ErrorCause::kInvalidArgument, "{}", text.error().message);
  return read_config_text(*text, path, read_root);
}

Expected<> read_config_text(std::string_view text, const std::filesystem::path& path,
                            const RootReader& read_root) {
  return read_config_layers({{text, path.string()}}, read_root);
}

Expected<> read_config_layers(const std::vector<ConfigLayer>& layers, const RootReader& read_root) {
  toml::table root;
  for (const auto& [text, source_name] : layers) {
    try {
      toml::table layer = toml::parse(text, source_name);
      merge_table(root, layer);
    } catch (const toml::parse_error& error) {
      return make_error(ErrorCause::kInvalidArgument, "{}:{}: {}", source_name,
                        error.source().begin.line, error.description());
    }
  }
  TableStates tables;
  Document document{layers.front().source_name, &tables};
  read_root(Table(tables.try_emplace({&root, ""}, Table::State{document, &root}).first->second));
  for (auto& [key, table] : tables) table.report_unknown_keys();
  if (document.errors.empty()) return {};

  std::vector<std::string> lines;
  for (const auto& [source_name, line, message] : document.errors) {
    if (lines.size() == kMaxReportedErrorCount) break;
    lines.push_back(fmt::format("{}:{}: {}", source_name, line, message));
  }
  return make_error(ErrorCause::kInvalidArgument, "{}", fmt::join(lines, "\n"));
}

}  // namespace haul::config
