#include "tools/simulation/early_commit_observer.h"

#include <algorithm>
#include <functional>
#include <variant>
#include <vector>

namespace haul::simulation {

void EarlyCommitObserver::handle_sent_frame(std::size_t sender_index,
                                            const cluster::PeerFrame& frame) {
  for (const cluster::PeerMessage& message : frame.messages) {
    const auto* request = std::get_if<cluster::WriteRequest>(&message.body);
    if (request == nullptr || !request->opening) continue;
    const AttemptKey attempt{sender_index, request->opening->key, request->opening->ordinal};
    if (std::exchange(attempts_[{sender_index, message.operation_id}], attempt) != attempt)
      acknowledgements_.erase(attempt);
  }
}

void EarlyCommitObserver::handle_received_frame(std::size_t sender_index,
                                                std::size_t recipient_index,
                                                const cluster::PeerFrame& frame) {
  for (const cluster::PeerMessage& message : frame.messages) {
    const auto* status = std::get_if<cluster::WriteStatus>(&message.body);
    if (status == nullptr) continue;
    const auto attempt = attempts_.find({recipient_index, message.operation_id});
    if (attempt == attempts_.end()) continue;
    auto& acknowledgements = acknowledgements_[attempt->second];
    if (status->eligibility.may_commit) {
      acknowledgements[sender_index] = {status->held_size, status->eligibility.is_early};
    } else if (status->eligibility.needs_new_epoch) {
      // The entry server asks for that epoch with an OpenedReply at offset 0.
      acknowledgements[sender_index] = {0, true};
    }
  }
}

bool EarlyCommitObserver::is_early_commit(std::size_t entry_index, bool is_entry_unmerged,
                                          const CommitReport& report) const {
  const auto entry = acknowledgements_.find({entry_index, report.key, report.ordinal});
  if (entry == acknowledgements_.end()) return false;
  bool has_early_acknowledgement = is_entry_unmerged;
  std::vector<std::uint64_t> merged_sizes;
  for (const auto& [index, acknowledgement] : entry->second) {
    if (acknowledgement.is_early) {
      has_early_acknowledgement |= acknowledgement.held_size >= report.offset;
    } else {
      merged_sizes.push_back(acknowledgement.held_size);
    }
  }
  std::ranges::sort(merged_sizes, std::greater{});
  const bool has_merged_quorum = merged_sizes.size() >= 2 && merged_sizes[1] == report.offset;
  return has_early_acknowledgement && !has_merged_quorum;
}

}  // namespace haul::simulation
