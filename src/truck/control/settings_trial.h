// The certificate and the configurations from the servers, each on trial until the truck has
// connected under it.
#pragma once

#include <functional>
#include <map>

#include "base/time.h"
#include "upload/protocol/truck_report.h"

namespace haul::control {

inline constexpr Duration kTrialTimeout = 30s;

// An empty text overrides nothing.
struct RemoteSettings {
  std::string certificate;
  std::string truck_configuration;
  std::string fleet_configuration;
  std::string group_configuration;  // See upload::DocumentKind::kGroupConfiguration.

  bool operator==(const RemoteSettings&) const = default;
};

// The name of the field of RemoteSettings for `kind`.
std::string_view get_document_name(upload::DocumentKind kind);

// The stored state of one kind of document.
struct SettingsSlot {
  // Of `latest`: pending -> on trial -> applied, rejected or rolled back. The last two can become
  // pending again.
  enum class State : std::uint8_t { kApplied, kPending, kOnTrial, kRejected, kRolledBack };
  struct Text {
    std::uint64_t version = 0;
    std::string content;

    HAUL_FIELDS(version, content)
    bool operator==(const Text&) const = default;
  };

  upload::DocumentKind kind{};
  Text confirmed;
  Text latest;
  State state = State::kApplied;
  std::uint32_t rollback_count = 0;
  std::string error;
  // Further rollbacks, after which the confirmed settings did not reach a server either.
  std::uint32_t outage_count = 0;

  HAUL_FIELDS(kind, confirmed, latest, state, rollback_count, error, outage_count)
  bool operator==(const SettingsSlot&) const = default;
};

// Tries, rejects and rolls back the configurations together, since one alone may be a combination
// that the operator never ordered. A certificate has a trial of its own. Performs no I/O and reads
// no clock.
class SettingsTrial {
 public:
  // If it succeeds, it has closed the connection to the server. If it fails, it has changed
  // nothing.
  using Applier = std::function<Expected<>(const RemoteSettings& settings)>;

  // `slots` is a result of get_slots() from an earlier run, or empty.
  SettingsTrial(const std::vector<SettingsSlot>& slots, Applier applier);

  // Applies the stored documents, without a certificate that the truck's own files have replaced.
  // Call it first, and after each change of those files. An interrupted trial continues only if
  // `resumes_trial`. A configuration that conflicts with the files is suspended if `may_suspend`;
  // otherwise the call fails without an effect. Rejected configurations become pending.
  Expected<> apply_stored_documents(TimePoint now, bool resumes_trial, bool may_suspend = true);
  // Forgets the documents that were addressed to the truck's previous name.
  void forget_truck_documents();
  // Ignores other kinds, and the latest version. The server decides whether to send a lower one.
  void add_document(const upload::TruckDocument& document);
  // Counts a pending or failed certificate as applied, without using it, if `is_superseded`.
  void skip_superseded_certificate(const std::function<bool(const std::string&)>& is_superseded);
  // Call it about once a second. A trial starts only if `may_start`.
  void update(TimePoint now, bool is_connected, bool may_start);

  [[nodiscard]] bool has_state(SettingsSlot::State state) const;
  // A confirmed configuration is not in effect.
  [[nodiscard]] bool has_suspended_document() const { return !conflicts_.empty(); }
  // A configuration is pending or rejected, or its only rollback may have been due to an outage.
  [[nodiscard]] bool has_unresolved_configuration() const;
  [[nodiscard]] const std::vector<SettingsSlot>& get_slots() const { return slots_; }
  [[nodiscard]] const SettingsSlot::Text& get_confirmed_certificate() const {
    return slots_[0].confirmed;
  }
  // For each kind of which a document has arrived.
  [[nodiscard]] std::vector<upload::DocumentReport> list_reports() const;

 private:
  [[nodiscard]] RemoteSettings get_settings() const;
  // Applies the effective texts, if necessary without the certificate and, if `may_suspend`,
  // without the configurations.
  Expected<> apply_valid_documents(bool may_suspend);
  // Fails without an effect.
  Expected<> start_trial(TimePoint now, const std::vector<SettingsSlot*>& slots);
  void roll_back(TimePoint now);
  void detect_outage(TimePoint now, bool is_connected);
  [[nodiscard]] std::vector<SettingsSlot*> list_slots(SettingsSlot::State state);
  // The certificate or the configurations, if their trial is due.
  [[nodiscard]] std::vector<SettingsSlot*> select_next_trial(TimePoint now);
  void confirm_trial();

  Applier applier_;
  std::vector<SettingsSlot> slots_;  // In the order of the fields of RemoteSettings.
  std::map<upload::DocumentKind, std::string> conflicts_;  // The error of each suspended document.
  TimePoint change_time_;                                  // When the applier last succeeded.
  // Of the documents that were rolled back, until the next connection.
  std::vector<upload::DocumentKind> rollback_kinds_;
};

}  // namespace haul::control
