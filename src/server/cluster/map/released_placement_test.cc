#include <gtest/gtest.h>

#include "base/sha256.h"
#include "server/cluster/map/placement.h"

namespace haul::cluster {
namespace {

// Stored copies are found only if every release selects the replicas that release 0.1.0 did.
TEST(ReleasedPlacementTest, SelectsTheSameReplicas) {
  ClusterMap map{.partition_count = 64};
  for (std::uint16_t index = 0; index < 6; ++index) {
    ServerEntry& server = map.servers.emplace_back();
    server.name = fmt::format("ingest-{}", index);
    server.zone = std::to_string(index % 3);
  }
  const Placement placement(map);
  Sha256State hash;
  for (int index = 0; index < 8; ++index) {
    for (const ServerId server : placement.get_replicas(fmt::format("truck-{}", index)).servers) {
      hash.update(encode(server));
    }
  }
  EXPECT_EQ(to_hex(hash.compute_digest()),
            "f32c764325b0e2b128443e09bb4785c182de3792bb288686bee82de87415438f");
}

}  // namespace
}  // namespace haul::cluster
