// What this server knows about its export target, and what it may therefore do there.
#pragma once

#include <optional>

#include "server/catalog/coordinator.h"
#include "server/exporter/core/keys.h"

namespace haul::exporter {

// ArchiveMonitor advances it. archive_state.cc has the transition table.
enum class ArchivePhase : std::uint8_t {
  kUnchecked,    // The target has not answered since the start, or since it was mounted.
  kConflicting,  // It holds this installation's files under another cluster id.
  kIdentified,   // It does not. The server waits until the register names this location.
  kReadable,     // It has no owner yet, and may be full or read-only.
  kClaimed,      // Its owner is known.
};

// IndexRebuild advances it.
enum class IndexPhase : std::uint8_t {
  kComplete,
  kIncomplete,  // This disk may lack the states of some manifests.
  kStalled,     // The same for a disk with history, while reading them fails or takes long.
};

// The register may change with any frame, so an operation asks again after each quorum read.
class ArchiveState {
 public:
  ArchiveState(catalog::Coordinator& coordinator, catalog::LocationHash location)
      : coordinator_(coordinator), location_(location) {}

  [[nodiscard]] ArchivePhase get_phase() const { return phase_; }
  [[nodiscard]] catalog::LocationHash get_location() const { return location_; }
  // The register names this server's location.
  [[nodiscard]] bool is_location_current() const;
  // The location is also confirmed, so an object that is missing there is lost.
  [[nodiscard]] bool is_location_confirmed() const;
  // Manifests may be read.
  [[nodiscard]] bool is_readable() const;
  [[nodiscard]] bool is_writable() const {
    return phase_ == ArchivePhase::kClaimed && is_location_current();
  }
  // Fails with kUnavailable and the cause unless is_writable().
  [[nodiscard]] Expected<> check_writable() const;
  // Precondition: is_readable() has been true.
  [[nodiscard]] const KeyLayout& get_layout() const;
  // As catalog::Archive::is_identity_verified().
  [[nodiscard]] bool is_identity_verified() const;
  // The result of Target::check_external(); a success until the first one.
  [[nodiscard]] const Expected<>& get_external_check() const { return external_check_; }
  // Even if the target is not external, no object can be on an unmounted disk. See mount_token.h.
  [[nodiscard]] bool has_mount_token() const { return has_mount_token_; }

  // A target that has become external is unchecked again, since a mount hides what it held.
  void set_external_check(const Expected<>& result);
  // Without `layout`, this cluster's manifests are elsewhere. With `suspends`, no server answers.
  void set_conflicting(const std::optional<KeyLayout>& layout, bool suspends);
  void set_identified();
  void set_readable(const KeyLayout& layout);
  void set_claimed(const KeyLayout& layout, bool has_mount_token);
  // Why the phase does not advance.
  void set_failure(std::string message) { failure_ = std::move(message); }

  [[nodiscard]] IndexPhase get_index_phase() const { return index_phase_; }
  [[nodiscard]] bool is_index_complete() const { return index_phase_ == IndexPhase::kComplete; }
  // Uploads may be missing from the index, and no server answers.
  [[nodiscard]] bool is_rebuilding() const { return is_rebuilding_; }
  void set_index_phase(IndexPhase phase);
  void set_rebuilding(bool is_rebuilding);

 private:
  void set_phase(ArchivePhase phase);
  void update_suspension(bool is_rebuilding, bool is_conflict_suspending);

  catalog::Coordinator& coordinator_;
  const catalog::LocationHash location_;
  ArchivePhase phase_ = ArchivePhase::kUnchecked;
  IndexPhase index_phase_ = IndexPhase::kComplete;
  std::optional<KeyLayout> layout_;
  Expected<> external_check_;
  std::string failure_ = "the export target has not answered yet";
  bool has_mount_token_ = false;
  bool is_rebuilding_ = false;
  bool is_conflict_suspending_ = false;
};

// Why a server whose location is not that of `archive_register` does not use its target.
std::string describe_location_mismatch(const catalog::ArchiveRegister& archive_register);

}  // namespace haul::exporter
