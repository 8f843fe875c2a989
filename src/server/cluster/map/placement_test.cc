#include "server/cluster/map/placement.h"

#include <gtest/gtest.h>

#include <set>

#include "base/tagged_codec.h"
#include "server/cluster/map/supervision.h"

namespace haul::cluster {
namespace {

ServerEntry make_server(std::uint32_t index, std::uint32_t zone) {
  const IpAddress ip = IpAddress::from_v4(0x0a00'0001 + index);
  return {fmt::format("server-{}", index), fmt::format("zone-{}", zone), {ip, 1}, {ip, 2}};
}

ClusterMap make_map(std::uint32_t server_count, std::uint32_t zone_count) {
  ClusterMap map{.partition_count = 2048};
  for (std::uint32_t index = 0; index < server_count; ++index) {
    map.servers.push_back(make_server(index, index % zone_count));
  }
  return map;
}

TEST(PlacementTest, SpreadsReplicasOverZonesAndServers) {
  for (const std::uint32_t zone_count : {1U, 2U, 3U, 4U}) {
    const Placement placement(make_map(12, zone_count));
    std::map<ServerId, int> partition_counts;
    for (const ReplicaSet& replicas : placement.get_partitions()) {
      std::set<std::string> zones;
      for (const ServerId server : replicas.servers) {
        zones.insert(placement.find_server(server)->zone);
        ++partition_counts[server];
      }
      ASSERT_EQ(std::set(replicas.servers.begin(), replicas.servers.end()).size(), kReplicaCount);
      ASSERT_EQ(zones.size(), std::min(zone_count, 3U));
    }
    for (const auto& [server, count] : partition_counts) EXPECT_NEAR(count, 512, 80);
  }
}

TEST(PlacementTest, OneChangeMovesAtMostOneReplicaOfAPartition) {
  for (const std::uint32_t zone_count : {1U, 2U, 3U, 4U}) {
    const ClusterMap map = make_map(5, zone_count);
    const Placement before(map);
    for (const ClusterMap& next :
         {add_server(map, make_server(9, 0)).value(), add_server(map, make_server(9, 7)).value(),
          drain_server(map, "server-2", false).value()}) {
      const Placement after(next);
      for (PartitionIndex index = 0; index < map.partition_count; ++index) {
        const ReplicaSet& replicas = after.get_partitions()[index];
        ASSERT_EQ(replicas.departing.size(), replicas.is_moving() ? 1U : 0U);
        ASSERT_TRUE(std::ranges::is_permutation(
            replicas.is_moving() ? replicas.earlier_sets.at(0).servers : replicas.servers,
            before.get_partitions()[index].servers));
      }
    }
  }
}

TEST(PlacementTest, LostServerIsNoSourceThroughAnyInterruptedHandoff) {
  ClusterMap map = add_server(make_map(4, 1), make_server(4, 0)).value();
  map = drain_server(map, "server-4", /*is_lost=*/false).value();
  const Placement placement(drain_server(map, "server-3", /*is_lost=*/true).value());
  std::set<ServerId> departing;
  for (const ReplicaSet& replicas : placement.get_partitions())
    departing.insert(replicas.departing.begin(), replicas.departing.end());
  EXPECT_FALSE(departing.contains(compute_server_id("server-3")));
  EXPECT_TRUE(departing.contains(compute_server_id("server-4")));
}

TEST(MapTest, RefusesDuplicatesAndTooFewServers) {
  EXPECT_FALSE(validate_map(make_map(2, 1)));
  EXPECT_FALSE(drain_server(make_map(3, 1), "server-0", false));
  EXPECT_FALSE(add_server(make_map(3, 1), make_server(1, 0)));
  EXPECT_FALSE(erase_server(make_map(4, 1), "server-0"));
  EXPECT_EQ(drain_server(make_map(4, 1), "absent", false).error().cause, ErrorCause::kNotFound);
}

TEST(SupervisionTest, ReplacementStopsWhenManyServersAreMissing) {
  const auto is_replaced = [](std::uint32_t server_count, std::uint32_t missing_count) {
    const ClusterMap map = make_map(server_count, 3);
    ServerReports reports;
    // Only server-0 has been missing for the whole replacement timeout.
    for (std::uint32_t index = 1; index < server_count; ++index) {
      reports[map.servers[index].name] = {.is_alive = index >= missing_count};
    }
    return plan_automatic_change(map, reports, true).has_value();
  };
  EXPECT_TRUE(is_replaced(4, 1));
  EXPECT_FALSE(is_replaced(3, 1));
  EXPECT_FALSE(is_replaced(10, 2));
  EXPECT_TRUE(is_replaced(40, 4));
  EXPECT_FALSE(is_replaced(40, 5));
}

TEST(SupervisionTest, StartsNoHandoffThatWouldFillADisk) {
  const ClusterMap map = make_map(4, 1);
  const auto make_reports = [](std::uint64_t free_bytes, std::uint64_t spare_free_bytes) {
    ServerReports reports{
        {"server-4", {.is_alive = true, .space = DiskSpace{0, spare_free_bytes}}}};
    for (const char* name : {"server-1", "server-2", "server-3"}) {
      reports[name] = {.is_alive = true, .space = DiskSpace{900, free_bytes}};
    }
    return reports;
  };
  EXPECT_TRUE(plan_automatic_change(map, make_reports(450, 0), true));
  EXPECT_FALSE(plan_automatic_change(map, make_reports(300, 0), true));
  EXPECT_EQ(plan_drain(map, make_reports(300, 0), "server-0", false).error().cause,
            ErrorCause::kNoSpace);
  EXPECT_TRUE(plan_addition(map, make_reports(0, 1000), make_server(4, 0)));
  EXPECT_EQ(plan_addition(map, make_reports(0, 700), make_server(4, 0)).error().cause,
            ErrorCause::kNoSpace);
}

TEST(SupervisionTest, AdditionWaitsForAMergeOnlyWhileNoMemberIsMissing) {
  const ClusterMap map = drain_server(make_map(4, 1), "server-0", false).value();
  ServerReports reports;
  for (int index = 0; index < 5; ++index) reports[fmt::format("server-{}", index)].is_alive = true;
  EXPECT_FALSE(plan_addition(map, reports, make_server(4, 0)));
  reports.erase("server-1");
  const ClusterMap next = plan_addition(map, reports, make_server(4, 0)).value();
  EXPECT_TRUE(plan_drain(next, reports, "server-1", /*is_lost=*/true));
}

TEST(SupervisionTest, ChangesAnAddressWithoutALeaseOrAHandoff) {
  const ClusterMap map = make_map(3, 1);
  ServerEntry server = map.servers[1];
  server.peer_address.port = 9;
  const ClusterMap next = plan_addition(map, {}, server).value();
  EXPECT_EQ(next.servers[1], server);
  EXPECT_EQ(next.epoch, map.epoch);
  EXPECT_TRUE(check_succession(map, next));
}

TEST(SupervisionTest, ChangesOnlyAPeerHostName) {
  ClusterMap map = make_map(3, 1);
  map.servers[1].peer_host_name = "old.example";
  ServerEntry server = map.servers[1];
  server.peer_host_name = "new.example";
  const ClusterMap next = plan_addition(map, {}, server).value();
  EXPECT_EQ(next.servers[1], server);
  EXPECT_EQ(decode_tagged<ClusterMap>(encode_tagged(next)), next);
}

struct Format2Server {
  ServerEntry entry;
  HAUL_FIELDS(entry.name, entry.zone, entry.listen_address, entry.peer_address, entry.state,
              entry.aliases)
};

// The fingerprint of a map is a hash of this encoding.
TEST(ClusterMapTest, ServerWithoutAHostNameKeepsTheEncodingOfFormat2) {
  const Format2Server stored{make_server(1, 0)};
  EXPECT_EQ(encode_tagged(stored.entry), encode_tagged(stored));
}

}  // namespace
}  // namespace haul::cluster
