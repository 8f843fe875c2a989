#include "truck/control/settings_trial.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace haul::control {
namespace {

using State = SettingsSlot::State;
using upload::DocumentKind;

// The truck may have lost its coverage during the trial, so a rollback is final only after several.
constexpr Duration kRetrialDelay = 10min;
constexpr std::uint32_t kMaxRollbackCount = 3;

std::string describe_latest(const SettingsSlot& slot) {
  return fmt::format("{} version={}", get_document_name(slot.kind), slot.latest.version);
}

const SettingsSlot::Text& get_effective_text(const SettingsSlot& slot) {
  return slot.state == State::kOnTrial ? slot.latest : slot.confirmed;
}

void reject_document(SettingsSlot& slot, const Error& error) {
  spdlog::error("rejected the {}: {}", describe_latest(slot), error.message);
  slot.state = State::kRejected;
  slot.error = error.message;
}

}  // namespace

std::string_view get_document_name(DocumentKind kind) {
  if (kind == DocumentKind::kCertificate) return "certificate";
  return kind == DocumentKind::kTruckConfiguration ? "truck_configuration" : "fleet_configuration";
}

SettingsTrial::SettingsTrial(const std::vector<SettingsSlot>& slots, Applier applier)
    : applier_(std::move(applier)) {
  for (const DocumentKind kind : {DocumentKind::kCertificate, DocumentKind::kTruckConfiguration,
                                  DocumentKind::kFleetConfiguration}) {
    const auto slot = std::ranges::find(slots, kind, &SettingsSlot::kind);
    slots_.push_back(slot == slots.end() ? SettingsSlot{kind} : *slot);
  }
}

void SettingsTrial::apply_stored_documents(TimePoint now, bool resumes_trial) {
  change_time_ = now;
  const auto trial = std::ranges::find(slots_, State::kOnTrial, &SettingsSlot::state);
  if (trial != slots_.end()) {
    trial->state = State::kPending;
    if (resumes_trial) start_trial(now, *trial);
    if (trial->state == State::kOnTrial) return;
  }
  // Each bit drops one document, and the certificate is kept the longest.
  const std::vector<SettingsSlot> stored_slots = slots_;
  for (const unsigned dropped_bits :
       {0b000U, 0b010U, 0b100U, 0b110U, 0b001U, 0b011U, 0b101U, 0b111U}) {
    slots_ = stored_slots;
    for (std::size_t index = 0; index < slots_.size(); ++index) {
      SettingsSlot& slot = slots_[index];
      if ((dropped_bits >> index & 1U) == 0 || std::exchange(slot.confirmed, {}).version == 0)
        continue;
      if (slot.state == State::kApplied) slot.state = State::kPending;
    }
    if (applier_(get_settings())) return;
  }
}

void SettingsTrial::add_document(const upload::TruckDocument& document) {
  const auto slot = std::ranges::find(slots_, document.id.kind, &SettingsSlot::kind);
  if (slot == slots_.end() || !supersedes_version(document.id, slot->latest.version)) return;
  // It has arrived over a connection that was made under its predecessor.
  if (slot->state == State::kOnTrial) confirm_trial(*slot);
  *slot = {.kind = slot->kind,
           .confirmed = slot->confirmed,
           .latest = {document.id.version, std::string(to_string_view(document.content))},
           .state = State::kPending};
}

void SettingsTrial::update(TimePoint now, bool is_connected, bool may_start) {
  const auto trial = std::ranges::find(slots_, State::kOnTrial, &SettingsSlot::state);
  if (trial != slots_.end() && is_connected) {
    confirm_trial(*trial);
  } else if (trial != slots_.end() && now - change_time_ >= kTrialTimeout) {
    trial->state = State::kRolledBack;
    trial->error = fmt::format("no server was reachable within {} s", kTrialTimeout / 1s);
    ++trial->rollback_count;
    spdlog::error("rolling back the {}: {}", describe_latest(*trial), trial->error);
    apply_stored_documents(now, false);
  }
  if (!is_connected || !may_start) return;
  const auto next = std::ranges::find_if(slots_, [&](const SettingsSlot& slot) {
    return slot.state == State::kPending ||
           (slot.state == State::kRolledBack && slot.rollback_count < kMaxRollbackCount &&
            now - change_time_ >= kRetrialDelay);
  });
  if (next != slots_.end()) start_trial(now, *next);
}

void SettingsTrial::start_trial(TimePoint now, SettingsSlot& slot) {
  slot.state = State::kOnTrial;
  if (const Expected<> result = applier_(get_settings()); !result) {
    return reject_document(slot, result.error());
  }
  slot.error.clear();
  change_time_ = now;
}

void SettingsTrial::confirm_trial(SettingsSlot& slot) {
  spdlog::info("applied the {}", describe_latest(slot));
  slot.confirmed = slot.latest;
  slot.state = State::kApplied;
  if (slot.kind == DocumentKind::kCertificate) return;
  // The other configuration may have failed only in combination with the previous one.
  for (SettingsSlot& other : slots_) {
    if (other.kind != DocumentKind::kCertificate && other.state != State::kApplied)
      other.state = State::kPending;
  }
}

bool SettingsTrial::has_state(SettingsSlot::State state) const {
  return std::ranges::count(slots_, state, &SettingsSlot::state) > 0;
}

RemoteSettings SettingsTrial::get_settings() const {
  return {get_effective_text(slots_[0]).content, get_effective_text(slots_[1]).content,
          get_effective_text(slots_[2]).content};
}

std::vector<upload::DocumentReport> SettingsTrial::list_reports() const {
  constexpr std::array kStateNames{"applied", "trial", "trial", "rejected", "rolled_back"};
  std::vector<upload::DocumentReport> reports;
  for (const SettingsSlot& slot : slots_) {
    if (slot.latest.version == 0) continue;
    reports.push_back({.document = {slot.kind, slot.latest.version},
                       .state = kStateNames.at(static_cast<std::size_t>(slot.state)),
                       .applied_version = slot.confirmed.version,
                       .error = slot.error.substr(0, upload::kMaxReportTextSize)});
  }
  return reports;
}

}  // namespace haul::control
