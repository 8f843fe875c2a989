// Decides, from the replicas' replies about one upload, what is committed and what may be answered.
#pragma once

#include <array>
#include <optional>

#include "server/cluster/messages.h"

namespace haul::cluster {

// The live generation, or the one that the next attempt starts.
inline std::uint64_t get_open_generation(const storage::UploadState& state) {
  return std::max(state.generation, state.ended_generation + 1);
}

// How far an upload has come. A higher generation supersedes the other fields.
struct Progress {
  std::uint64_t generation = 0;
  std::uint64_t size = 0;
  std::uint64_t completion_sequence = 0;
  bool is_verified = false;

  [[nodiscard]] bool covers(const Progress& other) const;
  void merge(const Progress& other);
  bool operator==(const Progress&) const = default;
};

Progress get_held_progress(const CopyStatus& copy);

class Quorum {
 public:
  // Returns false for a reply that a later one has overtaken.
  bool add_reply(std::size_t rank, UploadReply reply);
  [[nodiscard]] const std::optional<UploadReply>& get_reply(std::size_t rank) const {
    return replies_[rank];
  }
  // The number of replies for which `predicate` is true.
  template <typename Predicate>
  [[nodiscard]] std::size_t count_replies(Predicate predicate) const {
    return static_cast<std::size_t>(std::ranges::count_if(
        replies_, [&](const auto& reply) { return reply && predicate(*reply); }));
  }

  // What two replicas have held at the same time. Never decreases.
  [[nodiscard]] const Progress& get_committed() const { return committed_; }
  // True if get_committed() includes everything that was committed before the first request.
  // A completion in it has two verified copies, or has been shown to have none.
  [[nodiscard]] bool is_settled() const;
  // True if all three replicas have replied, and none holds or expects `progress`.
  [[nodiscard]] bool is_lost(const Progress& progress) const;
  // True if no current replica that has replied requires more than get_committed().
  [[nodiscard]] bool is_consistent() const;
  [[nodiscard]] bool is_state_committed(const storage::UploadState& state) const;

  // What to write back so that the quorum settles.
  [[nodiscard]] Progress get_target() const;
  [[nodiscard]] storage::UploadState get_merged_state() const;

 private:
  template <typename Visitor>
  void visit_pairs(Visitor visitor) const;
  [[nodiscard]] std::size_t count_covered_requirements() const;

  std::array<std::optional<UploadReply>, kReplicaCount> replies_;
  // From each replica's first reply as a current one, so a growing upload still settles.
  std::array<std::optional<Progress>, kReplicaCount> requirements_;
  Progress committed_;
};

}  // namespace haul::cluster
