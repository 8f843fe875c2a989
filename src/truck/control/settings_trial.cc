#include "truck/control/settings_trial.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <span>

#include "base/backoff.h"

namespace haul::control {
namespace {

using State = SettingsSlot::State;
using upload::DocumentKind;

// The truck may have lost its coverage during the trial, so a rollback is final only after several.
constexpr std::uint32_t kMaxRollbackCount = 3;
// The first is short, since an outage may have ended with the trial. The last outlasts an overload.
constexpr Duration kFirstRetrialDelay = 20s;
constexpr Duration kLastRetrialDelay = 20min;
constexpr Duration kMaxRetrialDelay = 6h;

// Outages double it, so that a bad document cannot take the start of every period of coverage.
Duration compute_retrial_delay(const SettingsSlot& slot) {
  const Duration delay =
      ExponentialBackoff{kFirstRetrialDelay, kMaxRetrialDelay}.get_delay(slot.outage_count);
  return slot.rollback_count + 1 < kMaxRollbackCount ? delay : std::max(delay, kLastRetrialDelay);
}

std::string describe_latest(const SettingsSlot& slot) {
  return fmt::format("{} version={}", get_document_name(slot.kind), slot.latest.version);
}

void reject_document(SettingsSlot& slot, const Error& error) {
  spdlog::error("rejected the {}: {}", describe_latest(slot), error.message);
  slot.state = State::kRejected;
  slot.error = error.message;
}

}  // namespace

std::string_view get_document_name(DocumentKind kind) {
  if (kind == DocumentKind::kCertificate) return "certificate";
  if (kind == DocumentKind::kGroupConfiguration) return "group_configuration";
  return kind == DocumentKind::kTruckConfiguration ? "truck_configuration" : "fleet_configuration";
}

SettingsTrial::SettingsTrial(const std::vector<SettingsSlot>& slots, Applier applier)
    : applier_(std::move(applier)) {
  for (const DocumentKind kind :
       {DocumentKind::kCertificate, DocumentKind::kTruckConfiguration,
        DocumentKind::kFleetConfiguration, DocumentKind::kGroupConfiguration}) {
    const auto slot = std::ranges::find(slots, kind, &SettingsSlot::kind);
    slots_.push_back(slot == slots.end() ? SettingsSlot{kind} : *slot);
  }
}

Expected<> SettingsTrial::apply_stored_documents(TimePoint now, bool resumes_trial,
                                                 bool may_suspend) {
  const std::vector<SettingsSlot*> trials = list_slots(State::kOnTrial);
  if (may_suspend || !resumes_trial) {
    for (SettingsSlot* slot : trials) slot->state = State::kPending;
    if (resumes_trial && !trials.empty()) {
      const Expected<> result = start_trial(now, trials);
      if (result) return {};
      for (SettingsSlot* slot : trials) reject_document(*slot, result.error());
    }
  }
  HAUL_TRY(apply_valid_documents(may_suspend));
  change_time_ = now;
  // The truck's files may no longer conflict with them.
  for (SettingsSlot* slot : list_slots(State::kRejected)) {
    if (slot->kind != DocumentKind::kCertificate && std::ranges::count(trials, slot) == 0)
      slot->state = State::kPending;
  }
  return {};
}

Expected<> SettingsTrial::apply_valid_documents(bool may_suspend) {
  const auto old_conflicts = conflicts_;
  const SettingsSlot old_certificate = slots_[0];
  std::array<std::string, 2> errors;  // With all configurations, by the certificate's bit.
  Expected<> result;
  // Each bit omits one document, and the certificate is kept the longest.
  for (unsigned attempt = 0; attempt < 1U << slots_.size(); ++attempt) {
    const unsigned omitted_bits = (attempt << 1U & 0b1110U) | attempt >> 3U;
    if (omitted_bits > 1 && !may_suspend) continue;
    conflicts_.clear();
    for (const std::size_t index : {1, 2, 3}) {
      if ((omitted_bits >> index & 1U) != 0 && !slots_[index].confirmed.content.empty())
        conflicts_[slots_[index].kind] = errors.at(omitted_bits & 1U);
    }
    // The order was carried out, so it stays applied after the operator has replaced its result.
    if ((omitted_bits & 1U) != 0) {
      slots_[0].confirmed.content.clear();
      if (slots_[0].state == State::kOnTrial) slots_[0].state = State::kPending;
    }
    result = applier_(get_settings());
    if (result) break;
    if (omitted_bits <= 1) errors.at(omitted_bits) = result.error().message;
  }
  if (!result) {
    conflicts_ = old_conflicts;
    slots_[0] = old_certificate;
    return result;
  }
  for (const auto& [kind, error] : conflicts_) {
    spdlog::error("no file is uploaded or deleted while the {} cannot be applied: {}",
                  get_document_name(kind), error);
  }
  return {};
}

void SettingsTrial::forget_truck_documents() {
  for (SettingsSlot& slot : slots_) {
    if (slot.kind != DocumentKind::kFleetConfiguration) slot = {slot.kind};
  }
}

void SettingsTrial::add_document(const upload::TruckDocument& document) {
  const auto slot = std::ranges::find(slots_, document.id.kind, &SettingsSlot::kind);
  if (slot == slots_.end() || document.id.version == slot->latest.version) return;
  // It has arrived over a connection that was made under its predecessor.
  if (slot->state == State::kOnTrial) confirm_trial();
  // The other configurations may have failed only in combination with its predecessor.
  for (SettingsSlot& other : std::span(slots_).subspan(1)) {
    if (slot->kind != DocumentKind::kCertificate &&
        (other.state == State::kRejected || other.state == State::kRolledBack))
      other = {other.kind, other.confirmed, other.latest, State::kPending};
  }
  *slot = {.kind = slot->kind,
           .confirmed = slot->confirmed,
           .latest = {document.id.version, std::string(to_string_view(document.content))},
           .state = State::kPending};
}

void SettingsTrial::skip_superseded_certificate(
    const std::function<bool(const std::string&)>& is_superseded) {
  SettingsSlot& slot = slots_[0];
  if (slot.state == State::kApplied || slot.state == State::kOnTrial ||
      !is_superseded(slot.latest.content))
    return;
  spdlog::info("skipping the {}: the truck has a newer one", describe_latest(slot));
  slot.confirmed.version = slot.latest.version;
  slot.state = State::kApplied;
  slot.error.clear();
}

void SettingsTrial::update(TimePoint now, bool is_connected, bool may_start) {
  detect_outage(now, is_connected);
  if (is_connected) {
    confirm_trial();
  } else if (has_state(State::kOnTrial) && now - change_time_ >= kTrialTimeout) {
    roll_back(now);
  }
  if (!is_connected || !may_start) return;
  const std::vector<SettingsSlot*> slots = select_next_trial(now);
  if (slots.empty()) return;
  if (const Expected<> result = start_trial(now, slots); !result) {
    for (SettingsSlot* slot : slots) reject_document(*slot, result.error());
  }
}

std::vector<SettingsSlot*> SettingsTrial::select_next_trial(TimePoint now) {
  const auto is_due = [&](const SettingsSlot& slot) {
    return slot.state == State::kPending ||
           (slot.state == State::kRolledBack && slot.rollback_count < kMaxRollbackCount &&
            now - change_time_ >= compute_retrial_delay(slot));
  };
  if (is_due(slots_[0])) return {slots_.data()};
  const std::span configurations = std::span(slots_).subspan(1);
  std::vector<SettingsSlot*> slots;
  if (std::ranges::none_of(configurations, is_due)) return slots;
  for (SettingsSlot& slot : configurations) {
    if (slot.state != State::kApplied) slots.push_back(&slot);
  }
  return slots;
}

Expected<> SettingsTrial::start_trial(TimePoint now, const std::vector<SettingsSlot*>& slots) {
  std::vector<State> old_states;
  old_states.reserve(slots.size());
  for (SettingsSlot* slot : slots)
    old_states.push_back(std::exchange(slot->state, State::kOnTrial));
  // The new document may end a conflict.
  const auto old_conflicts = std::exchange(conflicts_, {});
  Expected<> result = applier_(get_settings());
  if (!result && !old_conflicts.empty()) {
    conflicts_ = old_conflicts;
    for (const SettingsSlot* slot : slots) conflicts_.erase(slot->kind);
    if (!conflicts_.empty()) result = applier_(get_settings());
  }
  if (!result) {
    conflicts_ = old_conflicts;
    for (std::size_t index = 0; index < slots.size(); ++index)
      slots[index]->state = old_states[index];
    return result;
  }
  for (SettingsSlot* slot : slots) slot->error.clear();
  change_time_ = now;
  return {};
}

void SettingsTrial::roll_back(TimePoint now) {
  rollback_kinds_.clear();
  for (SettingsSlot* slot : list_slots(State::kOnTrial)) {
    slot->state = State::kRolledBack;
    rollback_kinds_.push_back(slot->kind);
    slot->error = fmt::format("no server was reachable within {} s{}", kTrialTimeout / 1s,
                              slot->kind == DocumentKind::kCertificate
                                  ? ""
                                  : "; check servers, interfaces and network, and that no needed "
                                    "link has monthly_quota = 0");
    ++slot->rollback_count;
    spdlog::error("rolling back the {}: {}", describe_latest(*slot), slot->error);
  }
  change_time_ = now;
  if (const Expected<> result = apply_valid_documents(/*may_suspend=*/true); !result)
    spdlog::error("cannot roll back: {}", result.error().message);
}

void SettingsTrial::detect_outage(TimePoint now, bool is_connected) {
  if (!is_connected && now - change_time_ < kTrialTimeout) return;
  const std::vector<DocumentKind> kinds = std::exchange(rollback_kinds_, {});
  for (SettingsSlot* slot : list_slots(State::kRolledBack)) {
    if (is_connected || std::ranges::count(kinds, slot->kind) == 0) continue;
    --slot->rollback_count;
    ++slot->outage_count;
  }
}

std::vector<SettingsSlot*> SettingsTrial::list_slots(State state) {
  std::vector<SettingsSlot*> slots;
  for (SettingsSlot& slot : slots_) {
    if (slot.state == state) slots.push_back(&slot);
  }
  return slots;
}

void SettingsTrial::confirm_trial() {
  for (SettingsSlot* slot : list_slots(State::kOnTrial)) {
    spdlog::info("applied the {}", describe_latest(*slot));
    slot->confirmed = slot->latest;
    slot->state = State::kApplied;
  }
}

bool SettingsTrial::has_unresolved_configuration() const {
  return std::ranges::any_of(std::span(slots_).subspan(1), [](const SettingsSlot& slot) {
    // A rejection after a rollback is the failure of its second trial.
    return slot.state == State::kPending ||
           (slot.state == State::kRejected && slot.rollback_count == 0) ||
           (slot.state == State::kRolledBack && slot.rollback_count <= 1);
  });
}

bool SettingsTrial::has_state(SettingsSlot::State state) const {
  return std::ranges::count(slots_, state, &SettingsSlot::state) > 0;
}

RemoteSettings SettingsTrial::get_settings() const {
  const auto get_text = [this](const SettingsSlot& slot) {
    if (slot.state == State::kOnTrial) return slot.latest.content;
    return conflicts_.contains(slot.kind) ? std::string() : slot.confirmed.content;
  };
  return {get_text(slots_[0]), get_text(slots_[1]), get_text(slots_[2]), get_text(slots_[3])};
}

std::vector<upload::DocumentReport> SettingsTrial::list_reports() const {
  constexpr std::array kStateNames{"applied", "trial", "trial", "rejected", "rolled_back"};
  std::vector<upload::DocumentReport> reports;
  for (const SettingsSlot& slot : slots_) {
    if (slot.latest.version == 0 && slot.state == State::kApplied) continue;
    reports.push_back({.document = {slot.kind, slot.latest.version},
                       .state = kStateNames.at(static_cast<std::size_t>(slot.state)),
                       .applied_version = slot.confirmed.version,
                       .error = slot.error.substr(0, upload::kMaxReportTextSize)});
    const auto conflict = conflicts_.find(slot.kind);
    if (conflict == conflicts_.end()) continue;
    reports.back().applied_version = 0;
    if (slot.state != State::kApplied) continue;
    reports.back().state = "rejected";
    reports.back().error = conflict->second.substr(0, upload::kMaxReportTextSize);
  }
  return reports;
}

}  // namespace haul::control
