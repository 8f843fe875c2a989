#include "server/cluster/quorum/write_quorum.h"

namespace haul::cluster {

template <typename Visitor>
void WriteQuorum::visit_pairs(Visitor visitor) const {
  visit_quorums(replica_count_, [&](std::size_t first, std::size_t second) {
    const std::optional<WriteStatus>& left = statuses_[first];
    const std::optional<WriteStatus>& right = statuses_[second];
    if (left && right &&
        can_commit_together(first, left->eligibility, second, right->eligibility)) {
      visitor(*left, *right);
    }
  });
}

const WriteStatus* WriteQuorum::find_commit() const {
  const WriteStatus* best = nullptr;
  visit_pairs([&](const WriteStatus& left, const WriteStatus& right) {
    const WriteStatus& shorter = left.held_size <= right.held_size ? left : right;
    if (best == nullptr || shorter.held_size > best->held_size) best = &shorter;
  });
  return best;
}

std::optional<std::uint64_t> WriteQuorum::find_chunk_commit() const {
  std::optional<std::uint64_t> size;
  visit_pairs([&](const WriteStatus& left, const WriteStatus& right) {
    if (!left.chunk_state || !right.chunk_state) return;
    size = std::max(size.value_or(0),
                    std::min(left.chunk_state->byte_count, right.chunk_state->byte_count));
  });
  return size;
}

bool WriteQuorum::is_completed() const {
  bool is_committed = false;
  visit_pairs([&](const WriteStatus& left, const WriteStatus& right) {
    is_committed |= left.phase == AttemptPhase::kCompleted && right.phase == left.phase;
  });
  return is_committed;
}

bool WriteQuorum::has_eligible_replica() const {
  return std::ranges::count(is_adopting_, true) > 0 ||
         count_statuses([](const WriteStatus& status) { return status.eligibility.may_commit; }) >
             0;
}

bool WriteQuorum::can_restore_commit() const {
  std::uint64_t size =
      std::min(get_highest(&WriteStatus::held_size), get_highest(&WriteStatus::required_size));
  // Any two current replicas together know every commit.
  visit_pairs([&](const WriteStatus& left, const WriteStatus& right) {
    if (left.eligibility.is_current && right.eligibility.is_current) {
      size = std::min(size, std::max(left.required_size, right.required_size));
    }
  });
  const WriteStatus* commit = find_commit();
  return commit != nullptr && commit->held_size < size &&
         count_statuses([&](const WriteStatus& status) {
           return status.held_size < size && !status.is_unrepairable;
         }) > 0;
}

bool WriteQuorum::is_forked() const {
  bool has_difference = false;
  visit_pairs([&](const WriteStatus& left, const WriteStatus& right) {
    has_difference |= left.held_size > 0 && left.held_size == right.held_size &&
                      left.prefix_digest != right.prefix_digest;
  });
  return has_difference;
}

bool WriteQuorum::needs_new_id() const {
  const std::size_t unknown_count =
      count_statuses([](const WriteStatus& status) { return status.is_id_unknown; });
  const std::size_t empty_count = count_statuses([](const WriteStatus& status) {
    return status.eligibility.is_current && status.required_size == 0 && !status.seal;
  });
  const std::size_t quorum_size = get_quorum_size(replica_count_);
  return empty_count < quorum_size && unknown_count + empty_count >= quorum_size;
}

// Three replicas that are not current together have what each would merge from the others.
bool WriteQuorum::includes_reported_seals() const {
  bool has_current_pair = false;
  std::size_t missing_pair_count = 0;
  visit_quorums(replica_count_, [&](std::size_t, std::size_t) { ++missing_pair_count; });
  visit_pairs([&](const WriteStatus& left, const WriteStatus& right) {
    has_current_pair |= left.eligibility.is_current && right.eligibility.is_current;
    missing_pair_count -= left.eligibility.is_early || right.eligibility.is_early ? 0 : 1;
  });
  return has_current_pair || missing_pair_count == 0;
}

bool WriteQuorum::has_different_seals() const {
  const std::optional<upload::Seal> highest = get_highest(&WriteStatus::seal);
  return count_statuses(
             [&](const WriteStatus& status) { return status.seal && status.seal != highest; }) > 0;
}

std::uint64_t WriteQuorum::get_released_size() const {
  std::uint64_t size = 0;
  visit_pairs([&](const WriteStatus& left, const WriteStatus& right) {
    size = std::max(size, std::min(left.released_size, right.released_size));
  });
  return size;
}

std::uint64_t WriteQuorum::get_checked_size(bool is_opening) const {
  const auto is_finished = [&](const WriteStatus& status) {
    return status.phase == AttemptPhase::kCompleted ||
           (is_opening && status.eligibility.may_commit &&
            status.held_size == get_highest(&WriteStatus::held_size));
  };
  const auto get_size = [&](std::size_t rank) {
    const std::optional<WriteStatus>& status = statuses_[rank];
    return status && is_finished(*status) && !is_checking_object(rank)
               ? UINT64_MAX
               : checked_sizes_[rank].value_or(0);
  };
  std::uint64_t size = 0;
  visit_quorums(replica_count_, [&](std::size_t first, std::size_t second) {
    size = std::max(size, std::min(get_size(first), get_size(second)));
  });
  return size;
}

bool WriteQuorum::is_checking_object(std::size_t rank) const {
  const std::optional<WriteStatus>& status = statuses_[rank];
  return checked_sizes_[rank] && status && status->held_size < status->required_size;
}

bool WriteQuorum::is_outdated(std::size_t rank) const {
  const std::optional<WriteStatus>& status = statuses_[rank];
  if (!status) return false;
  for (std::size_t other = 0; other < replica_count_; ++other) {
    const std::optional<WriteStatus>& other_status = statuses_[other];
    if (other_status && other_status->eligibility.may_commit &&
        !can_commit_together(rank, status->eligibility, other, other_status->eligibility)) {
      return true;
    }
  }
  return !status->eligibility.may_commit || status->refusal;
}

std::optional<Error> WriteQuorum::find_refusal() const {
  // A new upload id also ends the other refusals, and a limit may differ between the replicas.
  const auto get_rank = [](const Error& error) {
    return std::pair(error.cause == ErrorCause::kContentMismatch, error.is_temporary());
  };
  std::optional<Error> best;
  for (const std::optional<WriteStatus>& status : statuses_) {
    if (!status || !status->refusal) continue;
    Error error = status->refusal->to_error();
    if (!best || get_rank(error) > get_rank(*best)) best = std::move(error);
  }
  return best;
}

}  // namespace haul::cluster
