// Where the cluster's archive is, as every server stores it and every frame carries it. See
// models/move.m.
#pragma once

#include <cstdint>
#include <span>

#include "base/codec.h"

namespace haul::catalog {

// A hash of the directory, or of the endpoint, bucket and prefix. 0 means none.
using LocationHash = std::uint64_t;

enum class RoundState : std::uint8_t { kRunning = 0, kPassed = 1, kFailed = 2 };

// In a round of verification, each member passes over all of its records.
struct VerificationRound {
  // 0 is the round that a move or an upgrade starts by itself.
  std::uint64_t number = 0;
  RoundState state = RoundState::kRunning;
  bool accepts_loss = false;  // Catalog segments that are lost leave their roots.

  HAUL_FIELDS(number, state, accepts_loss)
  auto operator<=>(const VerificationRound&) const = default;
};

struct ArchiveRegister {
  // 0 while the cluster has had only one location.
  std::uint64_t generation = 0;
  LocationHash location = 0;  // While it is 0, a majority's configuration applies.
  // A round has passed, or an operator has accepted the loss. A missing object is then lost.
  bool is_confirmed = false;
  VerificationRound round;
  // The cluster has exported objects as the archive's owner, so their keys are outside
  // `.clusters/`.
  bool has_owner_keys = false;

  [[nodiscard]] bool is_round_running() const {
    return location != 0 && round.state == RoundState::kRunning;
  }
  [[nodiscard]] bool has_same_round(const ArchiveRegister& other) const {
    return generation == other.generation && location == other.location &&
           round.number == other.round.number;
  }

  HAUL_FIELDS(generation, location, is_confirmed, round, has_owner_keys)
  bool operator==(const ArchiveRegister&) const = default;
};

// A member's finished pass in the round of its register.
struct PassResult {
  std::uint64_t map_version = 0;  // Throughout the pass. 0 until it has finished.
  bool has_defects = false;

  HAUL_FIELDS(map_version, has_defects)
  bool operator==(const PassResult&) const = default;
};

// What a server says about the archive.
struct ArchiveAnnouncement {
  ArchiveRegister archive_register;
  // Its [export] table's, once that target has answered and holds no conflicting cluster id.
  LocationHash configured_location = 0;
  PassResult pass;
  bool has_target = false;  // Even one that has not answered.

  HAUL_FIELDS(archive_register, configured_location, pass, has_target)
  bool operator==(const ArchiveAnnouncement&) const = default;
};

// The higher generation remains. Two locations in one generation, as on disks that were upgraded
// during a move, yield a further generation without a location.
ArchiveRegister merge_registers(const ArchiveRegister& left, const ArchiveRegister& right);

// The register of `own`, with a location if it has none and most `voters` agree with `own`, and
// with the end of its round if all `voters` have finished their passes under `map_version`.
// `voters` includes this server if it is one.
ArchiveRegister advance_register(const ArchiveAnnouncement& own,
                                 std::span<const ArchiveAnnouncement> voters,
                                 std::uint64_t map_version);

}  // namespace haul::catalog
