#include "server/cluster/io/service_config.h"

namespace haul::cluster_runtime {
namespace {

void read_path(config::Table& table, std::string_view key, std::string& value) {
  std::filesystem::path path = value;
  table.read(key, path);
  value = path.string();
}

}  // namespace

void read_service_config(config::Table table, ServiceConfig& config) {
  table.read("peer_listen", config.peer_listen_address);
  read_path(table, "map", config.map_file);
  table.read("etcd", config.etcd.endpoints);
  table.read("etcd_prefix", config.etcd.key_prefix);
  read_path(table, "etcd_ca", config.etcd.authority_file);
  read_path(table, "etcd_certificate", config.etcd.certificate_file);
  read_path(table, "etcd_key", config.etcd.key_file);
  table.read("etcd_user", config.etcd.user);
  read_path(table, "etcd_password_file", config.etcd.password_file);
  table.read("replacement_timeout", config.replacement_timeout, 3s, 8760h);
  table.read("peer_threads", config.peer_thread_count, 1, 64);
  table.read_byte_count("repair_rate", config.node.repair_bytes_per_second, 64 * kKibibyte);
  table.read("export_delay", config.node.export_delay, 0s, 24h);
  if (config.etcd.user.empty() != config.etcd.password_file.empty()) {
    table.report_error(config.etcd.user.empty() ? "etcd_password_file" : "etcd_user",
                       "etcd_user and etcd_password_file need each other");
  }
  if (!config.map_file.empty() && !config.etcd.endpoints.empty()) {
    table.report_error("etcd", "cannot be combined with map");
  }
}

}  // namespace haul::cluster_runtime
