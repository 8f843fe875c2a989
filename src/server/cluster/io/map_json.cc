#include "server/cluster/io/map_json.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <nlohmann/json.hpp>

#include "base/file.h"
#include "transport/io/name_resolver.h"

namespace haul::cluster_runtime {
namespace {

using cluster::ClusterMap;
using cluster::ServerEntry;
using cluster::ServerState;
using Json = nlohmann::json;

constexpr std::size_t kMaxFileSize = kMebibyte;

Expected<> check_keys(const Json& object, std::initializer_list<std::string_view> known_keys) {
  if (!object.is_object()) {
    return make_error(ErrorCause::kInvalidArgument, "expected an object, found {}",
                      object.type_name());
  }
  for (const auto& item : object.items()) {
    if (std::ranges::count(known_keys, item.key()) == 0) {
      return make_error(ErrorCause::kInvalidArgument, "unknown key {:?}", item.key());
    }
  }
  return {};
}

template <typename Integer>
Expected<> read_count(const Json& object, const char* key, Integer& value) {
  const auto field = object.find(key);
  if (field == object.end()) return {};
  if (!field->is_number_unsigned() ||
      field->get<std::uint64_t>() > std::numeric_limits<Integer>::max()) {
    return make_error(ErrorCause::kInvalidArgument, "{} must be a positive integer of {} bits", key,
                      sizeof(Integer) * 8);
  }
  value = field->get<Integer>();
  return {};
}

Expected<ServerState> parse_state(std::string_view text) {
  for (const ServerState state :
       {ServerState::kActive, ServerState::kJoining, ServerState::kLeaving, ServerState::kLost,
        ServerState::kDrained}) {
    if (to_string(state) == text) return state;
  }
  return make_error(ErrorCause::kInvalidArgument, "unknown server state {:?}", text);
}

Expected<catalog::ClusterId> parse_cluster_id(const std::string& text) {
  catalog::ClusterId id;
  if (text.size() != 2 * id.size() || !std::ranges::all_of(text, absl::ascii_isxdigit)) {
    return make_error(ErrorCause::kInvalidArgument, "cluster_id={:?} must be {} hexadecimal digits",
                      text, 2 * id.size());
  }
  std::ranges::copy(absl::HexStringToBytes(text), id.begin());
  return id;
}

// Redirects carry addresses, and a server's resolver may answer differently from a truck's.
Expected<SocketAddress> parse_truck_address(std::string_view key, const std::string& text) {
  Expected<SocketAddress> address = parse_socket_address(text);
  if (address || !runtime::parse_host_port(text)) return address;
  return make_error(ErrorCause::kInvalidArgument,
                    "{}={:?} must be an IP address and a port, since trucks are redirected to it; "
                    "only peer may have a host name",
                    key, text);
}

Expected<ServerEntry> convert_server(const Json& object) try {
  HAUL_TRY(
      check_keys(object, {"name", "zone", "listen", "peer", "state", "aliases", "should_rejoin"}));
  for (const auto& [key, value] : object.items()) {
    const Json example = key == "aliases"         ? Json::array()
                         : key == "should_rejoin" ? Json(false)
                                                  : Json("");
    if (value.type() == example.type()) continue;
    return make_error(ErrorCause::kInvalidArgument, "{} has the type {}; expected {}", key,
                      value.type_name(), example.type_name());
  }
  const auto listen_address = parse_truck_address("listen", object.at("listen").get<std::string>());
  HAUL_TRY(listen_address);
  const auto state = parse_state(object.value("state", "active"));
  HAUL_TRY(state);
  ServerEntry server{.name = object.at("name").get<std::string>(),
                     .zone = object.value("zone", ""),
                     .listen_address = *listen_address,
                     .state = *state,
                     .should_rejoin = object.value("should_rejoin", false)};
  HAUL_TRY(parse_peer(object.at("peer").get<std::string>(), server));
  for (const std::string& text : object.value("aliases", std::vector<std::string>())) {
    const auto alias = parse_truck_address("aliases", text);
    HAUL_TRY(alias);
    server.aliases.push_back(*alias);
  }
  return server;
} catch (const Json::exception& error) {
  return make_error(ErrorCause::kInvalidArgument, "{}", error.what());
}

Expected<> read_servers(const Json& object, const char* key, std::vector<ServerEntry>& servers) {
  for (const Json& entry : object.value(key, Json::array())) {
    Expected<ServerEntry> server = convert_server(entry);
    if (!server) {
      return make_error(ErrorCause::kInvalidArgument, "{}[{}]: {}", key, servers.size(),
                        server.error().message);
    }
    servers.push_back(std::move(*server));
  }
  return {};
}

Json format_servers(const std::vector<ServerEntry>& servers) {
  Json entries = Json::array();
  for (const ServerEntry& server : servers) {
    entries.push_back({{"name", server.name},
                       {"zone", server.zone},
                       {"listen", server.listen_address.to_string()},
                       {"peer", server.format_peer()},
                       {"state", to_string(server.state)}});
    if (server.should_rejoin) entries.back()["should_rejoin"] = true;
    for (const SocketAddress& alias : server.aliases)
      entries.back()["aliases"].push_back(alias.to_string());
  }
  return entries;
}

Expected<ClusterMap> convert_map(const Json& object) {
  HAUL_TRY(check_keys(object, {"cluster_id", "version", "epoch", "partition_count", "servers",
                               "interrupted_handoffs", "history", "branch_epochs"}));
  ClusterMap map;
  if (object.contains("cluster_id")) {
    const Expected<catalog::ClusterId> id =
        parse_cluster_id(object["cluster_id"].get<std::string>());
    HAUL_TRY(id);
    map.cluster_id = *id;
  }
  HAUL_TRY(read_count(object, "version", map.version));
  HAUL_TRY(read_count(object, "epoch", map.epoch));
  HAUL_TRY(read_count(object, "partition_count", map.partition_count));
  HAUL_TRY(read_servers(object, "servers", map.servers));
  HAUL_TRY(read_servers(object, "interrupted_handoffs", map.interrupted_handoffs));
  for (const Json& revision : object.value("history", Json::array())) {
    cluster::MapRevision& entry = map.history.emplace_back();
    HAUL_TRY(read_count(revision, "version", entry.version));
    if (!absl::SimpleHexAtoi(revision.at("fingerprint").get<std::string>(), &entry.fingerprint)) {
      return make_error(ErrorCause::kInvalidArgument, "history has an invalid fingerprint");
    }
  }
  map.branch_epochs = object.value("branch_epochs", map.branch_epochs);
  HAUL_TRY(validate_map(map));
  return map;
}

}  // namespace

Expected<ClusterMap> parse_map(std::string_view text) {
  try {
    return convert_map(Json::parse(text));
  } catch (const Json::exception& error) {
    return make_error(ErrorCause::kInvalidArgument, "{}", error.what());
  }
}

Expected<> parse_peer(std::string_view text, ServerEntry& server) {
  const Expected<runtime::HostPort> peer = runtime::parse_host_port(text);
  HAUL_TRY(peer);
  const Expected<IpAddress> ip = parse_ip_address(peer->host);
  server.peer_address = {ip.value_or(IpAddress()), peer->port};
  server.peer_host_name = ip ? "" : absl::AsciiStrToLower(peer->host);
  return {};
}

Expected<ClusterMap> read_map_file(const std::filesystem::path& path) {
  return read_file(path, kMaxFileSize).and_then(parse_map).map_error([&](const Error& error) {
    return Error{ErrorCause::kInvalidArgument,
                 fmt::format("cluster map {}: {}", path.string(), error.message)};
  });
}

std::string format_map(const ClusterMap& map) {
  Json object{{"version", map.version},
              {"epoch", map.epoch},
              {"partition_count", map.partition_count},
              {"servers", format_servers(map.servers)},
              {"interrupted_handoffs", format_servers(map.interrupted_handoffs)}};
  for (const auto& [version, fingerprint] : map.history) {
    object["history"].push_back(
        {{"version", version}, {"fingerprint", fmt::format("{:016x}", fingerprint)}});
  }
  if (!map.branch_epochs.empty()) object["branch_epochs"] = map.branch_epochs;
  if (map.cluster_id) object["cluster_id"] = to_hex(*map.cluster_id);
  return object.dump(2) + '\n';
}

}  // namespace haul::cluster_runtime
