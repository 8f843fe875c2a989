#include "server/fleet/truck_snapshot.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "base/file.h"
#include "base/random.h"
#include "server/fleet/truck_registry.h"

namespace haul::fleet {
namespace {

// The file `trucks` of a server of release 0.1.1.
constexpr const char* kFormat1File =
    "010000000100000007747275636b2d31000000006b40f866000001a2f5ca523d000000000000000000000001000000"
    "0003938700000000000000000000000000000000000000000200000005706174683000000006616374697665000000"
    "000000b7060000000570617468310000000a636f6e6e656374696e6700000000000000000000000054b5b911402b1b"
    "ddbfcfc4cb382a53afb454a5b0dfa52f53c6aec218afbe66ae";
constexpr tls::UnixTime kContactTime = 0x6b40'f866;

TEST(TruckSnapshotTest, ReadsFormat1AndWritesItInTheCurrentFormat) {
  const std::string path =
      fmt::format("{}trucks-{}", testing::TempDir(), SecureRandom().draw_u64());
  ASSERT_TRUE(write_file_atomically(path, absl::HexStringToBytes(kFormat1File)));
  for (const char format_version : {1, 2}) {
    ASSERT_EQ(read_file(path, kMebibyte).value().front(), format_version);
    server::TruckRegistry registry;
    ASSERT_TRUE(registry.load_snapshot(path, kContactTime));
    const admin::TruckStatus truck = registry.list_trucks("").trucks.at(0);
    EXPECT_EQ(truck.name, "truck-1");
    EXPECT_EQ(truck.last_contact_time, kContactTime);
    EXPECT_EQ(
        truck.report,
        (upload::TruckReport{.backlog_file_count = 1,
                             .backlog_bytes = 60'000'000,
                             .links = {{.name = "path0", .state = "active", .sent_bytes = 46'854},
                                       {.name = "path1", .state = "connecting"}}}));
    ASSERT_TRUE(registry.save_snapshot(path));
  }
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace haul::fleet
