// Infers from the peer frames whether a reported offset counted a replica that had not merged.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <tuple>
#include <utility>

#include "server/cluster/core/messages.h"
#include "tools/simulation/simulated_server.h"

namespace haul::simulation {

class EarlyCommitObserver {
 public:
  void handle_sent_frame(std::size_t sender_index, const cluster::PeerFrame& frame);
  void handle_received_frame(std::size_t sender_index, std::size_t recipient_index,
                             const cluster::PeerFrame& frame);
  // No frame shows the entry server's own status, so `is_entry_unmerged` replaces it.
  [[nodiscard]] bool is_early_commit(std::size_t entry_index, bool is_entry_unmerged,
                                     const CommitReport& report) const;

 private:
  // The first element is the index of the entry server.
  using AttemptKey = std::tuple<std::size_t, upload::VersionKey, upload::Ordinal>;
  using OperationKey = std::pair<std::size_t, cluster::OperationId>;

  struct Acknowledgement {
    std::uint64_t held_size = 0;
    bool is_early = false;
  };

  std::map<OperationKey, AttemptKey> attempts_;
  // The latest one, by the index of its replica.
  std::map<AttemptKey, std::map<std::size_t, Acknowledgement>> acknowledgements_;
};

}  // namespace haul::simulation
