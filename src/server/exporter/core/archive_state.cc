#include "server/exporter/core/archive_state.h"

#include <array>
#include <utility>

namespace haul::exporter {
namespace {

// A row for each ArchivePhase, with the phases that may follow it. Until the claim, each attempt
// starts again with the identity.
constexpr std::array<std::array<bool, 5>, 5> kArchiveTransitions{{
    // kUnchecked, kConflicting, kIdentified, kReadable, kClaimed
    {true, true, true, false, false},   // kUnchecked
    {true, true, true, false, false},   // kConflicting
    {true, true, true, true, true},     // kIdentified
    {true, true, false, true, true},    // kReadable
    {true, false, true, false, false},  // kClaimed
}};

}  // namespace

std::string describe_location_mismatch(const catalog::ArchiveRegister& archive_register) {
  if (archive_register.location == 0) {
    return "most members of the cluster have not reached this export target; give all servers the "
           "same [export] table";
  }
  return "the export target has changed, and is not the cluster's archive; correct the [export] "
         "table, or give it to all servers and run `haul archive move`";
}

bool ArchiveState::is_location_current() const {
  return coordinator_.get_archive_register().location == location_;
}

bool ArchiveState::is_location_confirmed() const {
  return is_location_current() && coordinator_.get_archive_register().is_confirmed;
}

bool ArchiveState::is_readable() const {
  if (phase_ == ArchivePhase::kConflicting) return layout_.has_value();
  return phase_ >= ArchivePhase::kReadable && is_location_current();
}

Expected<> ArchiveState::check_writable() const {
  if (is_writable()) return {};
  const bool is_mismatched = phase_ >= ArchivePhase::kIdentified && !is_location_current();
  return make_error(
      ErrorCause::kUnavailable, "{}",
      is_mismatched ? describe_location_mismatch(coordinator_.get_archive_register()) : failure_);
}

const KeyLayout& ArchiveState::get_layout() const {
  HAUL_CHECK(layout_.has_value());
  return *layout_;
}

bool ArchiveState::is_identity_verified() const {
  if (phase_ == ArchivePhase::kUnchecked) return is_location_current();
  return phase_ != ArchivePhase::kConflicting;
}

void ArchiveState::set_phase(ArchivePhase phase) {
  HAUL_CHECK(
      kArchiveTransitions[static_cast<std::size_t>(phase_)][static_cast<std::size_t>(phase)]);
  phase_ = phase;
}

void ArchiveState::set_external_check(const Expected<>& result) {
  if (result && !external_check_) {
    set_phase(ArchivePhase::kUnchecked);
    failure_ = "the export target was just mounted";
  }
  external_check_ = result;
}

void ArchiveState::set_conflicting(const std::optional<KeyLayout>& layout, bool suspends) {
  set_phase(ArchivePhase::kConflicting);
  if (layout) layout_ = layout;
  coordinator_.announce_archive_location(0);
  update_suspension(is_rebuilding_, suspends);
}

void ArchiveState::set_identified() {
  if (phase_ == ArchivePhase::kReadable) return;
  set_phase(ArchivePhase::kIdentified);
  coordinator_.announce_archive_location(location_);
  update_suspension(is_rebuilding_, false);
}

void ArchiveState::set_readable(const KeyLayout& layout) {
  set_phase(ArchivePhase::kReadable);
  layout_ = layout;
}

void ArchiveState::set_claimed(const KeyLayout& layout, bool has_mount_token) {
  set_phase(ArchivePhase::kClaimed);
  layout_ = layout;
  has_mount_token_ = has_mount_token;
}

void ArchiveState::set_index_phase(IndexPhase phase) {
  HAUL_CHECK(phase != IndexPhase::kStalled || index_phase_ != IndexPhase::kComplete);
  index_phase_ = phase;
}

void ArchiveState::set_rebuilding(bool is_rebuilding) {
  update_suspension(is_rebuilding, is_conflict_suspending_);
}

void ArchiveState::update_suspension(bool is_rebuilding, bool is_conflict_suspending) {
  const bool was_suspended = is_rebuilding_ || is_conflict_suspending_;
  is_rebuilding_ = is_rebuilding;
  is_conflict_suspending_ = is_conflict_suspending;
  if (was_suspended != (is_rebuilding || is_conflict_suspending)) {
    coordinator_.set_rebuilding(!was_suspended);
  }
}

}  // namespace haul::exporter
