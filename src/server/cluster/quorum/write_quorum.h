// Decides, from the replicas' statuses of one attempt, what its truck may be told.
#pragma once

#include "server/cluster/quorum/quorum.h"

namespace haul::cluster {

class WriteQuorum {
 public:
  explicit WriteQuorum(std::size_t replica_count = 0) : replica_count_(replica_count) {}

  void set_status(std::size_t rank, std::optional<WriteStatus> status) {
    statuses_[rank] = std::move(status);
    is_adopting_[rank] = false;
  }
  // See AdoptionNotice.
  void mark_adopting(std::size_t rank) { is_adopting_[rank] = true; }
  std::uint64_t exchange_checked_size(std::size_t rank, std::uint64_t size) {
    return std::exchange(checked_sizes_[rank], size).value_or(0);
  }
  [[nodiscard]] const std::optional<WriteStatus>& get_status(std::size_t rank) const {
    return statuses_[rank];
  }
  template <typename Predicate>
  [[nodiscard]] std::size_t count_statuses(Predicate predicate) const {
    return static_cast<std::size_t>(std::ranges::count_if(
        statuses_, [&](const auto& status) { return status && predicate(*status); }));
  }
  template <typename Value>
  [[nodiscard]] Value get_highest(Value WriteStatus::*field) const {
    Value highest{};
    for (const std::optional<WriteStatus>& status : statuses_) {
      if (status) highest = std::max(highest, (*status).*field);
    }
    return highest;
  }

  // The status whose held_size is the committed offset; null if no two count together.
  [[nodiscard]] const WriteStatus* find_commit() const;
  // The size of the longest ChunkRecord that two replicas acknowledge together; empty if none.
  [[nodiscard]] std::optional<std::uint64_t> find_chunk_commit() const;
  [[nodiscard]] bool is_completed() const;
  // Enough replicas have answered to include one that has any committed tombstone.
  [[nodiscard]] bool has_quorum() const {
    return count_statuses([](const WriteStatus&) { return true; }) >=
           get_quorum_size(replica_count_);
  }
  // A replica has reported that it may commit this attempt.
  [[nodiscard]] bool has_eligible_replica() const;
  // One replica holds bytes beyond the commit that an earlier writer may have committed, and
  // another may yet fetch them. One that refuses writes would not take them from the truck either.
  [[nodiscard]] bool can_restore_commit() const;
  // Two replicas hold different bytes of the same length.
  [[nodiscard]] bool is_forked() const;
  // Too few replicas admit the upload id, and two current ones show that a new id loses no commit.
  [[nodiscard]] bool needs_new_id() const;
  // The statuses include each Seal that a truck was told of, unless a later map has committed
  // early. See models/stored_id.m.
  [[nodiscard]] bool includes_reported_seals() const;
  [[nodiscard]] bool has_different_seals() const;
  // The prefix that a quorum has taken out of memory.
  [[nodiscard]] std::uint64_t get_released_size() const;
  // The prefix that a quorum has read back, or no longer needs to. With `is_opening`, the writer
  // waits only for statuses, so a replica that has reported the longest prefix needs no read-back.
  [[nodiscard]] std::uint64_t get_checked_size(bool is_opening) const;
  // The replica lacks bytes, and reads the object that may stand in for them.
  [[nodiscard]] bool is_checking_object(std::size_t rank) const;
  // The replica's status cannot count until it is asked again.
  [[nodiscard]] bool is_outdated(std::size_t rank) const;
  // Of the refusals, the one that best tells the truck what to do.
  [[nodiscard]] std::optional<Error> find_refusal() const;

 private:
  template <typename Visitor>
  void visit_pairs(Visitor visitor) const;

  std::size_t replica_count_;
  std::array<std::optional<WriteStatus>, kReplicaCount> statuses_;
  std::array<std::optional<std::uint64_t>, kReplicaCount> checked_sizes_;
  std::array<bool, kReplicaCount> is_adopting_{};
};

}  // namespace haul::cluster
