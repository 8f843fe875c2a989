// The settings of `haul serve`, from its configuration file and its command line.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>

#include "os/config/logging.h"
#include "server/cluster/io/service_config.h"
#include "server/exporter/core/config.h"
#include "server/storage/callback.h"
#include "server/storage/store_config.h"
#include "transport/io/network_kind.h"
#include "transport/mptcp/config.h"
#include "transport/tls/credentials.h"

namespace haul::server {

// A stream must hold a whole TLS record, and should hold several.
inline constexpr std::uint64_t kMinReceiveBufferSize = 32 * kKibibyte;
inline constexpr std::uint64_t kMaxReceiveBufferSize = kGibibyte;

// Half of the usable processors, from 1 to 8; the rest replicate, hash and write.
std::uint64_t get_default_thread_count();
// One for each usable processor, up to 16. More would together outweigh a packet thread.
std::uint64_t get_default_handshake_thread_count();

// A change needs a restart.
struct StartupSettings {
  std::optional<SocketAddress> listen;
  std::vector<SocketAddress> additional_listen;  // Announced to trucks with ADD_ADDR.
  std::optional<SocketAddress> admin_listen;
  std::optional<SocketAddress> metrics_listen;
  std::filesystem::path data_directory;
  std::filesystem::path state_directory;  // For the DirectoryMarker.
  runtime::NetworkKind network = runtime::NetworkKind::kPacket;
  std::uint64_t thread_count = get_default_thread_count();
  std::uint64_t handshake_thread_count = get_default_handshake_thread_count();
  std::uint64_t receive_buffer_size = mptcp::StreamConfig{}.receive_buffer_size;
  std::uint64_t memory_limit = 3 * kGibibyte;
  std::uint64_t max_connection_count = 262'144;
  std::uint64_t max_handshake_count = 16'384;
  exporter::ExportConfig export_config;

  // How `memory_limit` is divided: first the store's batch buffers, and then shares of the rest.
  // The remainder covers allocator overhead and per-upload state.
  [[nodiscard]] std::uint64_t get_batch_memory() const {
    return std::clamp(memory_limit / 4, storage::kBatchBufferSize,
                      storage::StoreConfig{}.segment_writer_count * storage::kBatchBufferSize);
  }
  // Smaller where the minimum for responses or for exports exceeds its share.
  [[nodiscard]] std::uint64_t get_shared_memory() const;
  [[nodiscard]] std::uint64_t get_receive_memory() const { return get_shared_memory() / 4; }
  // For ranges that arrive ahead of their upload's prefix.
  [[nodiscard]] std::uint64_t get_reassembly_memory() const { return get_shared_memory() / 12; }
  [[nodiscard]] std::uint64_t get_unsynced_memory() const { return get_shared_memory() / 6; }
  [[nodiscard]] std::uint64_t get_tls_handshake_memory() const { return get_shared_memory() / 12; }
  // For SYNs and joins that await their third ACK.
  [[nodiscard]] std::uint64_t get_tcp_handshake_memory() const { return get_shared_memory() / 24; }
  // For replies that trucks leave unread. Their send buffers allocate up to twice this.
  [[nodiscard]] std::uint64_t get_reply_memory() const { return get_shared_memory() / 32; }
  // For the admin API's downloads and listings. Two blocks always fit.
  [[nodiscard]] std::uint64_t get_response_memory() const;
  [[nodiscard]] std::uint64_t divide_among_shards(std::uint64_t limit) const {
    return (limit + thread_count - 1) / thread_count;
  }
  bool operator==(const StartupSettings&) const = default;
};

struct Settings {
  StartupSettings startup;
  cluster_runtime::ServiceConfig cluster;  // A change needs a restart.

  // The rest is applied again on SIGHUP.
  std::filesystem::path credentials_directory;
  mptcp::JoinPolicy join_policy;
  std::set<std::string> revoked_trucks;
  storage::StoreConfig store;
  config::LogConfig log;
};

// The command line. A value here overrides the file's.
struct SettingsSource {
  std::optional<std::string> config_file;
  std::optional<SocketAddress> listen;
  std::optional<SocketAddress> admin_listen;
  std::optional<SocketAddress> metrics_listen;
  std::optional<std::string> data_directory;
  std::optional<std::string> state_directory;
  std::optional<std::string> credentials_directory;
  std::optional<runtime::NetworkKind> network;
  std::optional<std::uint64_t> thread_count;
  std::optional<std::uint64_t> receive_buffer_size;
  std::optional<SocketAddress> peer_listen;
  std::optional<std::string> cluster_map_file;
  std::vector<std::string> etcd_endpoints;
};

void read_settings(config::Table root, Settings& settings);

// Each fails with ErrorCause::kInvalidArgument.
Expected<Settings> load_settings(const SettingsSource& source);
// Also fails if the certificate is expired or revoked.
Expected<tls::CredentialsPtr> load_credentials(const Settings& settings);
// Checks that a fixed cluster map agrees with `name`, the one in the certificate.
Expected<> check_map_entry(const Settings& settings, const std::string& name);
// Requires no key, since the command line may supply it.
Expected<> check_settings_file(const std::filesystem::path& path);

}  // namespace haul::server
