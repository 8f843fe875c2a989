#include "server/cluster/quorum.h"

namespace haul::cluster {
namespace {

Progress get_required_progress(const CopyStatus& copy) {
  Progress progress = get_held_progress(copy);
  progress.size = copy.required_size;
  progress.is_verified = copy.state.is_complete() && !copy.is_unrepairable;
  return progress;
}

}  // namespace

bool Progress::covers(const Progress& other) const {
  if (generation != other.generation) return generation > other.generation;
  return size >= other.size && completion_sequence >= other.completion_sequence &&
         (is_verified || !other.is_verified);
}

void Progress::merge(const Progress& other) {
  if (other.generation > generation) *this = other;
  if (other.generation != generation) return;
  size = std::max(size, other.size);
  completion_sequence = std::max(completion_sequence, other.completion_sequence);
  is_verified |= other.is_verified;
}

Progress get_held_progress(const CopyStatus& copy) {
  return {get_open_generation(copy.state), copy.held_size, copy.state.completion_sequence,
          copy.is_verified};
}

// Two replies count together only if each knows the other's incarnation. Otherwise one sender may
// have lost its disk after replying, and caught up from the other before that one synced.
template <typename Visitor>
void Quorum::visit_pairs(Visitor visitor) const {
  for (std::size_t first = 0; first < kReplicaCount; ++first) {
    for (std::size_t second = first + 1; second < kReplicaCount; ++second) {
      const std::optional<UploadReply>& left = replies_[first];
      const std::optional<UploadReply>& right = replies_[second];
      if (left && right && left->may_commit && right->may_commit &&
          left->incarnations[first] == right->incarnations[first] &&
          left->incarnations[second] == right->incarnations[second]) {
        visitor(left->copy, right->copy);
      }
    }
  }
}

bool Quorum::add_reply(std::size_t rank, UploadReply reply) {
  std::optional<UploadReply>& latest = replies_[rank];
  if (latest && latest->incarnations[rank] == reply.incarnations[rank] &&
      latest->reply_number >= reply.reply_number) {
    return false;
  }
  if (reply.is_current && (!requirements_[rank] || reply.copy.is_unrepairable)) {
    requirements_[rank] = get_required_progress(reply.copy);
  }
  latest = std::move(reply);
  visit_pairs([&](const CopyStatus& left_copy, const CopyStatus& right_copy) {
    const Progress left = get_held_progress(left_copy);
    const Progress right = get_held_progress(right_copy);
    if (left.generation != right.generation) return;
    committed_.merge({left.generation, std::min(left.size, right.size),
                      std::min(left.completion_sequence, right.completion_sequence),
                      left.is_verified && right.is_verified});
  });
  return true;
}

std::size_t Quorum::count_covered_requirements() const {
  return static_cast<std::size_t>(std::ranges::count_if(requirements_, [&](const auto& required) {
    return required && committed_.covers(*required);
  }));
}

bool Quorum::is_settled() const {
  if (count_covered_requirements() < 2) return false;
  // A completion that followed the first replies can reach a replica before its bytes do.
  return committed_.completion_sequence == 0 || committed_.is_verified ||
         is_lost({.generation = committed_.generation, .is_verified = true});
}

bool Quorum::is_lost(const Progress& progress) const {
  return count_replies([&](const UploadReply& reply) {
           return !get_held_progress(reply.copy).covers(progress) &&
                  !get_required_progress(reply.copy).covers(progress);
         }) == kReplicaCount;
}

bool Quorum::is_consistent() const {
  return std::ranges::all_of(requirements_, [&](const auto& required) {
    return !required || committed_.covers(*required);
  });
}

bool Quorum::is_state_committed(const storage::UploadState& state) const {
  bool is_committed = false;
  visit_pairs([&](const CopyStatus& left, const CopyStatus& right) {
    is_committed |= merge_states(left.state, state) == left.state &&
                    merge_states(right.state, state) == right.state;
  });
  return is_committed;
}

Progress Quorum::get_target() const {
  Progress target;
  for (const std::optional<UploadReply>& reply : replies_) {
    if (reply) target.merge(get_required_progress(reply->copy));
  }
  return target;
}

storage::UploadState Quorum::get_merged_state() const {
  storage::UploadState merged;
  for (const std::optional<UploadReply>& reply : replies_) {
    if (reply) merged = merge_states(merged, reply->copy.state);
  }
  return merged;
}

}  // namespace haul::cluster
