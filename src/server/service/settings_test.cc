#include "server/service/settings.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace haul::server {
namespace {

Settings load_text(const std::string& text) {
  const std::string path = fmt::format("{}server_settings_{}.toml", testing::TempDir(), ::getpid());
  std::ofstream(path) << text;
  const SocketAddress address = parse_socket_address("127.0.0.1:7400").value();
  const Expected<Settings> settings = load_settings({.config_file = path,
                                                     .listen = address,
                                                     .admin_listen = address,
                                                     .data_directory = "data",
                                                     .credentials_directory = "credentials"});
  std::filesystem::remove(path);
  return settings.value();
}

TEST(ServerSettingsTest, ASpaceAroundARevokedNameAdmitsNoTruck) {
  const Settings settings = load_text("[access]\nrevoked_trucks = [' truck-1 ']\n");
  EXPECT_TRUE(settings.revoked_trucks.contains("truck-1"));
  EXPECT_TRUE(settings.revoked_trucks.contains(" truck-1 "));
}

// See journal/receive-memory.md.
TEST(ServerSettingsTest, AllBuffersTogetherStayBelowTheMemoryLimit) {
  for (const std::string export_table : {"", "[export]\ndirectory = '/archive'\n"}) {
    for (const std::uint64_t limit_mib : {64, 80, 128, 160, 256, 320, 2048}) {
      SCOPED_TRACE(fmt::format("{} MiB {}", limit_mib, export_table));
      const Settings settings =
          load_text(fmt::format("[limits]\nmemory = {}\n{}", limit_mib * kMebibyte, export_table));
      const exporter::ExportConfig& export_config = settings.startup.export_config;
      // An unsynced payload may keep a buffer alive that is a third larger.
      const std::uint64_t buffer_bytes =
          settings.store.segment_writer_count * storage::kBatchBufferSize +
          settings.startup.get_receive_memory() + settings.startup.get_unsynced_memory() * 4 / 3 +
          settings.store.index_cache_bytes + 2 * settings.store.journal_bytes +
          settings.cluster.node.max_replica_buffered_bytes * 9 / 8 +
          settings.startup.get_response_memory() + settings.cluster.node.max_retained_bytes +
          (export_table.empty() ? 0 : export_config.get_buffer_bytes());
      EXPECT_LT(buffer_bytes, limit_mib * kMebibyte * 95 / 100);
      EXPECT_GT(buffer_bytes, limit_mib * kMebibyte * 75 / 100);
      EXPECT_LT(settings.store.max_buffered_bytes, settings.startup.get_unsynced_memory());
    }
  }
}

}  // namespace
}  // namespace haul::server
