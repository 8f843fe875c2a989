#include "server/service/settings.h"

#include <absl/strings/ascii.h>
#include <sched.h>

#include <algorithm>
#include <thread>

#include "os/config/required_setting.h"
#include "server/cluster/io/map_json.h"
#include "server/service/export_settings.h"
#include "server/service/memory_plan.h"
#include "transport/mptcp/steering.h"

namespace haul::server {
namespace {

constexpr std::uint64_t kResponseMemoryDivisor = 24;
constexpr std::uint64_t kMinResponseMemory = 2 * storage::kMaxReadSize;
constexpr std::uint64_t kExportMemoryDivisor = 20;

void read_startup(config::Table root, StartupSettings& startup) {
  root.read("listen", startup.listen);
  root.read("additional_listen", startup.additional_listen);
  root.read("admin_listen", startup.admin_listen);
  root.read("metrics_listen", startup.metrics_listen);
  root.read("data_dir", startup.data_directory);
  root.read("state_dir", startup.state_directory);
  root.read_choice("network", startup.network, runtime::list_network_kinds());
  root.read("threads", startup.thread_count, 1, mptcp::kMaxShardCount);
  root.read("handshake_threads", startup.handshake_thread_count, 1, 256);
  root.read_byte_count("receive_buffer", startup.receive_buffer_size, kMinReceiveBufferSize,
                       kMaxReceiveBufferSize);
  config::Table limits = root.get_table("limits");
  limits.read_byte_count("memory", startup.memory_limit, 64 * kMebibyte, 1024 * kGibibyte);
  limits.read("connections", startup.max_connection_count, 1, 4'000'000);
  limits.read("handshakes", startup.max_handshake_count, 1, 1'000'000);
  read_export_config(root.get_table("export"), startup.export_config);
}

void read_access(config::Table access, Settings& settings) {
  access.read("max_subflows", settings.join_policy.max_subflow_count, 1, 16);
  access.read("allowed_prefixes", settings.join_policy.allowed_prefixes);
  access.read("denied_prefixes", settings.join_policy.denied_prefixes);
  std::vector<std::string> names;
  access.read("revoked_trucks", names);
  for (const std::string& name : names) {
    if (const auto result = tls::validate_name(name); !result) {
      access.report_error("revoked_trucks", result.error().message);
    }
  }
  settings.revoked_trucks = {names.begin(), names.end()};
  // A name may begin or end with a space, but one that was typed by mistake must admit no truck.
  for (const std::string& name : names) {
    const std::string trimmed_name(absl::StripAsciiWhitespace(name));
    if (!trimmed_name.empty()) settings.revoked_trucks.insert(trimmed_name);
  }
}

void read_storage(config::Table table, storage::StoreConfig& store) {
  table.read_byte_count("max_upload_size", store.max_upload_bytes, 1);
  table.read_byte_count("truck_quota", store.truck_quota_bytes);
  table.read_byte_count("minimum_free_space", store.minimum_free_bytes);
  table.read("reservation_timeout", store.reservation_timeout, 1s);
  table.read_byte_count("scrub_bytes_per_second", store.scrub_bytes_per_second);
}

void apply_memory_limit(Settings& settings) {
  StartupSettings& startup = settings.startup;
  const auto limit_to_share = [&](std::uint64_t& byte_count, std::uint64_t divisor) {
    byte_count = std::min(byte_count, startup.get_shared_memory() / divisor);
  };
  startup.max_connection_count =
      std::min(startup.max_connection_count, compute_max_connection_count(startup.memory_limit));
  settings.store.segment_writer_count =
      std::max<std::uint32_t>(startup.get_batch_memory() / storage::kBatchBufferSize, 1);
  // The store must start writing before the sessions stop reading.
  settings.store.max_buffered_bytes =
      std::min(settings.store.max_buffered_bytes, startup.get_unsynced_memory() / 2);
  settings.store.index_cache_bytes = startup.get_shared_memory() / 16;
  limit_to_share(settings.store.journal_bytes, 48);
  // With its buffers for reads, the replica has an eighth.
  limit_to_share(settings.cluster.node.max_replica_buffered_bytes, 9);
  limit_to_share(settings.cluster.node.max_retained_bytes, 24);
  limit_to_share(startup.export_config.max_buffer_bytes, kExportMemoryDivisor);
}

Expected<Settings> read_settings_file(const std::filesystem::path& path) {
  Settings settings;
  HAUL_TRY(
      config::read_config_file(path, [&](config::Table root) { read_settings(root, settings); }));
  return settings;
}

// Unlike hardware_concurrency(), this respects taskset and a container's cpuset.
unsigned count_usable_processors() {
  cpu_set_t processors;
  return sched_getaffinity(0, sizeof(processors), &processors) == 0
             ? CPU_COUNT(&processors)
             : std::thread::hardware_concurrency();
}

}  // namespace

std::uint64_t StartupSettings::get_shared_memory() const {
  const std::uint64_t remainder = memory_limit - get_batch_memory();
  // The unused share of exports then leaves room for the responses.
  if (!export_config.directory && !export_config.s3) return remainder;
  const auto compute_excess = [&](std::uint64_t min_size, std::uint64_t divisor) {
    return min_size - std::min(min_size, remainder / divisor);
  };
  const std::uint64_t excess = compute_excess(kMinResponseMemory, kResponseMemoryDivisor) +
                               compute_excess(export_config.part_bytes, kExportMemoryDivisor);
  // The other buffers fill three quarters of the result. A huge part_bytes must leave them some.
  return remainder - std::min(excess * 4 / 3, remainder * 2 / 3);
}

std::uint64_t StartupSettings::get_response_memory() const {
  return std::max(get_shared_memory() / kResponseMemoryDivisor, kMinResponseMemory);
}

std::uint64_t get_default_thread_count() {
  return std::clamp(count_usable_processors() / 2, 1U, 8U);
}

std::uint64_t get_default_handshake_thread_count() {
  return std::clamp(count_usable_processors(), 1U, 16U);
}

void read_settings(config::Table root, Settings& settings) {
  read_startup(root, settings.startup);
  root.read("credentials", settings.credentials_directory);
  read_access(root.get_table("access"), settings);
  read_storage(root.get_table("storage"), settings.store);
  cluster_runtime::read_service_config(root.get_table("cluster"), settings.cluster);
  config::read_log_config(root, settings.log);
}

Expected<tls::CredentialsPtr> load_credentials(const Settings& settings) {
  auto credentials = tls::Credentials::load(settings.credentials_directory, tls::Role::kServer);
  HAUL_TRY(credentials);
  const auto result =
      (*credentials)->check_peer((*credentials)->get_identity(), tls::read_system_clock());
  if (result) return credentials;
  return make_error(ErrorCause::kInvalidArgument, "{}: {}", settings.credentials_directory.string(),
                    result.error().message);
}

Expected<> check_map_entry(const Settings& settings, const std::string& name) {
  const std::string& path = settings.cluster.map_file;
  if (path.empty()) return {};
  const auto map = cluster_runtime::read_map_file(path);
  HAUL_TRY(map);
  if (map->find_server(name) == nullptr) {
    return make_error(ErrorCause::kInvalidArgument,
                      "the certificate's name {:?} is not in the cluster map {}", name, path);
  }
  // Behind a NAT, `listen` is in no entry.
  for (const cluster::ServerEntry& server : map->servers) {
    if (server.name == name || server.listen_address != settings.startup.listen) continue;
    return make_error(
        ErrorCause::kInvalidArgument,
        "listen={} belongs to {:?} in the cluster map {}, but the certificate's name is {:?}",
        server.listen_address.to_string(), server.name, path, name);
  }
  return {};
}

Expected<> check_settings_file(const std::filesystem::path& path) {
  const auto settings = read_settings_file(path);
  HAUL_TRY(settings);
  if (settings->credentials_directory.empty()) return {};
  const auto credentials = load_credentials(*settings);
  HAUL_TRY(credentials);
  return check_map_entry(*settings, (*credentials)->get_identity().name);
}

Expected<Settings> load_settings(const SettingsSource& source) {
  auto settings = source.config_file ? read_settings_file(*source.config_file) : Settings{};
  HAUL_TRY(settings);
  StartupSettings& startup = settings->startup;
  const auto apply_override = [](const auto& value, auto& target) {
    if (value) target = *value;
  };
  apply_override(source.listen, startup.listen);
  apply_override(source.admin_listen, startup.admin_listen);
  apply_override(source.metrics_listen, startup.metrics_listen);
  apply_override(source.data_directory, startup.data_directory);
  apply_override(source.credentials_directory, settings->credentials_directory);
  apply_override(source.state_directory, startup.state_directory);
  if (startup.state_directory.empty()) startup.state_directory = settings->credentials_directory;
  apply_override(source.network, startup.network);
  apply_override(source.thread_count, startup.thread_count);
  apply_override(source.receive_buffer_size, startup.receive_buffer_size);
  apply_override(source.peer_listen, settings->cluster.peer_listen_address);
  apply_override(source.cluster_map_file, settings->cluster.map_file);
  if (!source.etcd_endpoints.empty()) settings->cluster.etcd.endpoints = source.etcd_endpoints;

  if (settings->cluster.peer_listen_address && !settings->cluster.is_enabled()) {
    return make_error(ErrorCause::kInvalidArgument, "a peer address needs --cluster-map or --etcd");
  }
  HAUL_TRY(config::require_setting(startup.listen.has_value(), "--listen", "listen"));
  HAUL_TRY(
      config::require_setting(startup.admin_listen.has_value(), "--admin-listen", "admin_listen"));
  HAUL_TRY(config::require_setting(!startup.data_directory.empty(), "--data-dir", "data_dir"));
  HAUL_TRY(config::require_setting(!settings->credentials_directory.empty(), "--credentials",
                                   "credentials"));
  if (startup.receive_buffer_size < kMinReceiveBufferSize ||
      startup.receive_buffer_size > kMaxReceiveBufferSize) {
    return make_error(ErrorCause::kInvalidArgument,
                      "--receive-buffer: {} is outside the range {} to {}",
                      startup.receive_buffer_size, kMinReceiveBufferSize, kMaxReceiveBufferSize);
  }
  settings->store.reserve_bytes = storage::kServerReserveSize;
  settings->store.is_single_server = !settings->cluster.is_enabled();
  apply_memory_limit(*settings);
  return settings;
}

}  // namespace haul::server
