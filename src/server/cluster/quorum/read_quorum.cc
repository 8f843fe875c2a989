#include "server/cluster/quorum/read_quorum.h"

namespace haul::cluster {
namespace {

bool includes_written_back_fields(const UploadState& state, const UploadState& part) {
  return merge_states(state, select_written_back_fields(part)) == state;
}

// One replica stored them with its bytes, and its state has spread although its bytes have not.
void omit_uncommitted_completions(CommittedVersion& version) {
  UploadState& state = version.state;
  if (!state.seal || version.size >= state.seal->size) return;
  std::erase_if(state.completions, [&](const storage::Completion& completion) {
    return !state.is_covered(completion.attempt);
  });
}

}  // namespace

UploadState select_written_back_fields(UploadState state) {
  state.synced_prefixes.clear();
  return state;
}

void ReadQuorum::add_reply(std::size_t index, const QuorumEligibility& eligibility,
                           CopyStatus copy) {
  Source& source = sources_[index];
  if (eligibility.is_current && index < replica_count_ &&
      (!source.requirement ||
       copy.state.removed_attempt > source.requirement->state.removed_attempt ||
       copy.state.removal_intent > source.requirement->state.removal_intent)) {
    source.requirement = copy;
  }
  source.eligibility = eligibility;
  source.latest = std::move(copy);
}

bool ReadQuorum::is_committed(const UploadState& state) const {
  CommittedVersion version{state};
  return find_holders(version);
}

std::optional<UploadState> ReadQuorum::merge_acknowledgements(const UploadState& state,
                                                              bool needs_current) const {
  const auto has_state = [&](const Source& source) {
    return source.latest && (source.eligibility.is_current || !needs_current) &&
           includes_written_back_fields(source.latest->state, state);
  };
  std::optional<UploadState> merged;
  visit_quorums(replica_count_, [&](std::size_t first, std::size_t second) {
    const Source& left = sources_[first];
    const Source& right = sources_[second];
    if (has_state(left) && has_state(right) &&
        can_commit_together(first, left.eligibility, second, right.eligibility)) {
      merged = merge_states(
          merged.value_or(UploadState{}),
          select_written_back_fields(merge_states(left.latest->state, right.latest->state)));
    }
  });
  return merged;
}

// With only two, one that gets an old disk could commit with the third. See models/fence.m.
bool ReadQuorum::is_fenced(const storage::Attempt& attempt) const {
  const auto has_fence = [&](const Source& source) {
    return source.latest && source.latest->state.fenced_attempt >= attempt;
  };
  bool is_complete = true;
  visit_quorums(replica_count_, [&](std::size_t first, std::size_t second) {
    is_complete &= has_fence(sources_[first]) && has_fence(sources_[second]) &&
                   can_commit_together(first, sources_[first].eligibility, second,
                                       sources_[second].eligibility);
  });
  return is_complete;
}

bool ReadQuorum::find_holders(CommittedVersion& version) const {
  const auto has_state = [&](const CopyStatus& copy) {
    return copy.state == version.state || includes_written_back_fields(copy.state, version.state);
  };
  bool is_held = false;
  visit_quorums(replica_count_, [&](std::size_t first, std::size_t second) {
    const std::optional<CopyStatus>& left = sources_[first].latest;
    const std::optional<CopyStatus>& right = sources_[second].latest;
    if (!left || !right || std::min(left->stored_size, right->stored_size) < version.size ||
        !can_commit_together(first, sources_[first].eligibility, second,
                             sources_[second].eligibility) ||
        !has_state(*left) || !has_state(*right)) {
      return;
    }
    is_held = true;
    version.size =
        std::min({left->stored_size, right->stored_size, version.state.get_known_size()});
    version.intact_size =
        std::max(version.intact_size, std::min(left->intact_size, right->intact_size));
  });
  return is_held;
}

// Any two current replicas together know every commit, so each pair gives a sufficient requirement.
std::vector<CommittedVersion> ReadQuorum::list_requirements() const {
  std::vector<CommittedVersion> versions;
  visit_quorums(replica_count_, [&](std::size_t first, std::size_t second) {
    const std::optional<CopyStatus>& left = sources_[first].requirement;
    const std::optional<CopyStatus>& right = sources_[second].requirement;
    if (!left || !right) return;
    UploadState state = merge_states(left->state, right->state);
    const std::uint64_t size = std::min({std::max(left->required_size, right->required_size),
                                         state.get_known_size(), get_size_limit()});
    const Duration age = find_highest_age(state);
    versions.push_back({.state = std::move(state),
                        .size = size,
                        .age = age,
                        .root_number = std::max(left->root_number, right->root_number)});
  });
  return versions;
}

std::optional<CommittedVersion> ReadQuorum::find_committed_version(bool needs_bytes) const {
  for (CommittedVersion& version : list_requirements()) {
    if (!needs_bytes) version.size = 0;
    const std::uint64_t required_size = version.size;
    if (!find_holders(version)) continue;
    HAUL_CHECK(version.size >= required_size);
    if (needs_bytes) omit_uncommitted_completions(version);
    return std::move(version);
  }
  return std::nullopt;
}

std::optional<CommittedVersion> ReadQuorum::find_unreplicated_version() const {
  for (CommittedVersion& version : list_requirements()) {
    if (version.size > get_longest_stored_size()) continue;
    omit_uncommitted_completions(version);
    return std::move(version);
  }
  return std::nullopt;
}

UploadState ReadQuorum::get_merged_state() const {
  UploadState merged;
  for (const Source& source : sources_) {
    if (source.requirement) merged = merge_states(merged, source.requirement->state);
  }
  return select_written_back_fields(std::move(merged));
}

std::uint64_t ReadQuorum::get_target_size() const {
  std::uint64_t size = 0;
  for (const CommittedVersion& version : list_requirements()) size = std::max(size, version.size);
  return size;
}

HolderSizes ReadQuorum::list_former_holders() const {
  HolderSizes sizes;
  for (const Source& source : sources_) {
    if (!source.requirement) continue;
    for (const auto& [server, size] : source.requirement->state.former_holders) {
      sizes[server] = std::max(sizes[server], size);
    }
  }
  for (const auto& [server, size] : holder_sizes_) sizes[server] = size;
  return sizes;
}

Duration ReadQuorum::find_highest_age(const UploadState& state) const {
  const storage::AgeMarker marker = storage::get_age_marker(state);
  Duration age{};
  for (const Source& source : sources_) {
    if (source.latest && storage::get_age_marker(source.latest->state) == marker) {
      age = std::max(age, Duration(source.latest->age_ns));
    }
  }
  return age;
}

std::uint64_t ReadQuorum::get_longest_stored_size() const {
  std::uint64_t size = 0;
  for (const auto& [server, held_size] : list_former_holders()) size = std::max(size, held_size);
  for (const Source& source : sources_) {
    if (source.latest) size = std::max(size, source.latest->stored_size);
    if (source.requirement) size = std::max(size, source.requirement->stored_size);
  }
  return size;
}

std::uint64_t ReadQuorum::get_size_limit() const {
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    if (index < replica_count_ ? !is_current(index) : !sources_[index].latest) return UINT64_MAX;
  }
  return get_longest_stored_size();
}

}  // namespace haul::cluster
