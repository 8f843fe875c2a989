#include "server/service/memory_plan.h"

#include <algorithm>

#include "server/service/settings.h"
#include "upload/server/server_config.h"

namespace haul::server {
namespace {

// Resident sizes, from heap profiles.
constexpr std::uint64_t kConnectionSize = 4000;
constexpr std::uint64_t kSubflowSize = 1000;
// Two open uploads, their unacknowledged replies, and their padding in the store's batches.
constexpr std::uint64_t kAdmittedPoolSize = 50'000;
constexpr std::uint64_t kMemoryPerOpenCredit = 64 * kKibibyte;
// The share of the limit for connections and admitted pools; the same for connections alone.
constexpr double kStateShare = 0.57;
constexpr double kConnectionShare = 0.5;
// Of their full sizes, the buffers keep at least this share, and the admitted pools the second.
constexpr double kMinBufferShare = 0.5;
constexpr double kMinPoolShare = 0.2;

}  // namespace

std::uint64_t compute_max_connection_count(std::uint64_t memory_limit) {
  return static_cast<std::uint64_t>(static_cast<double>(memory_limit) * kConnectionShare) /
         (kConnectionSize + kSubflowSize);
}

std::uint64_t compute_open_credit_budget(std::uint64_t memory_limit) {
  return std::min<std::uint64_t>(upload::ServerConfig().open_credit_budget,
                                 memory_limit / kMemoryPerOpenCredit);
}

MemoryPlan plan_memory(const StartupSettings& startup, std::size_t connection_count,
                       std::size_t subflow_count) {
  const auto scale_limit = [&](std::uint64_t limit, double share) {
    return static_cast<std::size_t>(static_cast<double>(startup.divide_among_shards(limit)) *
                                    share);
  };
  const auto count_excess = [&](double share) {
    return connection_count -
           std::min(connection_count, scale_limit(startup.max_connection_count, share) + 1);
  };
  const std::size_t state_size = scale_limit(startup.memory_limit, kStateShare);
  const double free_share =
      1 - static_cast<double>(connection_count * kConnectionSize + subflow_count * kSubflowSize) /
              static_cast<double>(state_size);
  const double buffer_share = std::clamp(2 * free_share, kMinBufferShare, 1.0);
  return {.receive_bytes = scale_limit(startup.get_receive_memory(), buffer_share),
          .reassembly_bytes = scale_limit(startup.get_reassembly_memory(), buffer_share),
          .admitted_pool_count = scale_limit(startup.memory_limit / kAdmittedPoolSize,
                                             kStateShare * std::max(free_share, kMinPoolShare)),
          .excess_session_count = count_excess(0.75),
          .excess_handshake_count = count_excess(15.0 / 16)};
}

}  // namespace haul::server
