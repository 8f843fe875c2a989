// Decides, from the replies about one version, what may be answered and what must be written back.
#pragma once

#include <map>

#include "server/cluster/quorum/quorum.h"
#include "server/storage/proven_age.h"

namespace haul::cluster {

// What a quorum holds. It includes everything that was committed before the first request.
struct CommittedVersion {
  UploadState state;  // Without a completion whose bytes were never committed.
  std::uint64_t size = 0;
  std::uint64_t intact_size = 0;  // On both replicas, as far as they know.
  Duration age{};  // The highest that a source has measured for the marker of `state`.
  // The highest catalog root of a source. Its segments may have more than `state`.
  std::uint64_t root_number = 0;
};

using HolderSizes = std::map<ServerId, std::uint64_t>;

// Omits the synced sizes, which would oblige a replica to bytes that may exist on only one disk.
[[nodiscard]] UploadState select_written_back_fields(UploadState state);

class ReadQuorum {
 public:
  // Sources are the replicas by rank, and then the servers that depart in a handoff.
  // `holder_sizes` limits what former holders stored before any source was asked.
  ReadQuorum(std::size_t replica_count, std::size_t source_count, HolderSizes holder_sizes = {})
      : replica_count_(replica_count),
        sources_(source_count),
        holder_sizes_(std::move(holder_sizes)) {}

  void add_reply(std::size_t index, const QuorumEligibility& eligibility, CopyStatus copy);
  [[nodiscard]] const std::optional<CopyStatus>& get_copy(std::size_t index) const {
    return sources_[index].latest;
  }
  [[nodiscard]] bool is_current(std::size_t index) const {
    return sources_[index].requirement.has_value();
  }

  [[nodiscard]] bool is_committed(const UploadState& state) const;
  // The merged replies of two replicas that both have `state`. Of two such calls with
  // `needs_current`, at least one returns the other's. See models/resume.m.
  [[nodiscard]] std::optional<UploadState> merge_acknowledgements(const UploadState& state,
                                                                  bool needs_current) const;
  // Every replica has fenced `attempt`.
  [[nodiscard]] bool is_fenced(const storage::Attempt& attempt) const;
  // Without `needs_bytes`, only the state must be on a quorum, and the sizes prove nothing.
  [[nodiscard]] std::optional<CommittedVersion> find_committed_version(bool needs_bytes) const;
  // The same for bytes that only one server has, and that may have been committed.
  [[nodiscard]] std::optional<CommittedVersion> find_unreplicated_version() const;

  // Those that the replies name, each with the size that it may still store.
  [[nodiscard]] HolderSizes list_former_holders() const;

  // What to write back.
  [[nodiscard]] UploadState get_merged_state() const;
  [[nodiscard]] std::uint64_t get_target_size() const;

 private:
  struct Source {
    QuorumEligibility eligibility;
    std::optional<CopyStatus> latest;
    // Its first reply as a current replica, so that a growing upload still gets an answer.
    std::optional<CopyStatus> requirement;
  };

  [[nodiscard]] std::vector<CommittedVersion> list_requirements() const;
  // Raises the sizes to what the quorum holds.
  [[nodiscard]] bool find_holders(CommittedVersion& version) const;
  [[nodiscard]] Duration find_highest_age(const UploadState& state) const;
  [[nodiscard]] std::uint64_t get_longest_stored_size() const;
  // No longer prefix can have been committed.
  [[nodiscard]] std::uint64_t get_size_limit() const;

  std::size_t replica_count_;
  std::vector<Source> sources_;
  HolderSizes holder_sizes_;
};

}  // namespace haul::cluster
