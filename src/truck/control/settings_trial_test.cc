#include "truck/control/settings_trial.h"

#include <gmock/gmock.h>

namespace haul::control {
namespace {

using upload::DocumentKind;

// The text "invalid" is refused, and "isolating" prevents a connection unless the truck overrides
// it.
class SettingsTrialTest : public testing::Test {
 protected:
  SettingsTrialTest() { restart_agent(); }

  void restart_agent(bool resumes_trial = true) {
    const std::vector<SettingsSlot> slots =
        trial_ ? trial_->get_slots() : std::vector<SettingsSlot>();
    applied_ = {};
    trial_.emplace(slots, [this](const RemoteSettings& settings) -> Expected<> {
      if (settings.fleet_configuration == refused_text_ || settings.certificate == refused_text_) {
        return make_error(ErrorCause::kInvalidArgument, "line 1");
      }
      isolation_count_ += settings.fleet_configuration == "isolating" ? 1 : 0;
      history_.push_back(applied_ = settings);
      return {};
    });
    EXPECT_TRUE(trial_->apply_stored_documents(now_, resumes_trial));
  }

  void send_document(std::uint64_t version, std::string_view text,
                     DocumentKind kind = DocumentKind::kFleetConfiguration) {
    trial_->add_document({{kind, version}, Buffer(text.begin(), text.end())});
    run_for(2s);
  }

  void run_for(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end;) {
      trial_->update(
          now_ += 1s,
          applied_.fleet_configuration != "isolating" || !applied_.truck_configuration.empty(),
          true);
    }
  }

  void run_outage(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end;)
      trial_->update(now_ += 1s, false, true);
  }

  // Returns the time with a connection that has preceded the trial, up to a day.
  Duration run_until_trial() {
    const TimePoint start_time = now_;
    while (!trial_->has_state(SettingsSlot::State::kOnTrial) && now_ - start_time < 24h)
      run_for(1s);
    return now_ - start_time;
  }

  [[nodiscard]] std::string describe_fleet_report() const {
    const upload::DocumentReport report = trial_->list_reports().back();
    return fmt::format("{} {}, applied {}", report.document.version, report.state,
                       report.applied_version);
  }

  TimePoint now_{1h};
  std::string refused_text_ = "invalid";
  RemoteSettings applied_;
  std::vector<RemoteSettings> history_;
  int isolation_count_ = 0;
  std::optional<SettingsTrial> trial_;
};

TEST_F(SettingsTrialTest, ConfirmedDocumentSurvivesARestartAndItsRepetition) {
  send_document(2, "new");
  restart_agent();
  send_document(2, "other");
  EXPECT_EQ(applied_.fleet_configuration, "new");
  EXPECT_EQ(describe_fleet_report(), "2 applied, applied 2");
}

TEST_F(SettingsTrialTest, ServerReplacesTheHighestVersion) {
  send_document(UINT64_MAX, "forged");
  send_document(2, "real");
  EXPECT_EQ(applied_.fleet_configuration, "real");
  EXPECT_EQ(describe_fleet_report(), "2 applied, applied 2");
}

TEST_F(SettingsTrialTest, InvalidDocumentChangesNothing) {
  send_document(1, "good");
  send_document(2, "invalid");
  EXPECT_EQ(applied_.fleet_configuration, "good");
  EXPECT_EQ(describe_fleet_report(), "2 rejected, applied 1");
  EXPECT_EQ(trial_->list_reports().back().error, "line 1");
}

TEST_F(SettingsTrialTest, IsolatingDocumentIsRolledBackAcrossARestartAndTriedThreeTimes) {
  send_document(1, "good");
  send_document(2, "isolating");
  restart_agent();
  EXPECT_EQ(describe_fleet_report(), "2 trial, applied 1");
  run_for(kTrialTimeout);
  EXPECT_EQ(applied_.fleet_configuration, "good");
  isolation_count_ = 0;
  run_for(2h);
  restart_agent();
  run_for(2h);
  EXPECT_EQ(isolation_count_, 2);
  EXPECT_EQ(describe_fleet_report(), "2 rolled_back, applied 1");
}

TEST_F(SettingsTrialTest, DocumentAppliesWithin45SecondsOfAnOutageThatFailedItsTrial) {
  std::uint64_t version = 0;
  for (const Duration outage_duration : {30s, 45s, 60s, 3600s}) {
    trial_->add_document({{DocumentKind::kFleetConfiguration, ++version}, {}});
    run_until_trial();
    run_outage(outage_duration);
    ASSERT_TRUE(trial_->has_state(SettingsSlot::State::kRolledBack));
    run_for(25s);  // The rest is for the two connections.
    EXPECT_EQ(describe_fleet_report(), fmt::format("{0} applied, applied {0}", version));
  }
}

TEST_F(SettingsTrialTest, OutagesMakeTrialsRarerButNoRollbackFinal) {
  trial_->add_document({{DocumentKind::kFleetConfiguration, 1}, {}});
  for (int count = 0; count < 8; ++count) {
    run_until_trial();
    run_outage(2min);
    restart_agent();
  }
  EXPECT_GT(run_until_trial(), 1h);
  run_for(1s);
  EXPECT_EQ(describe_fleet_report(), "1 applied, applied 1");
}

TEST_F(SettingsTrialTest, RunThatCannotConfirmATrialUsesTheConfirmedDocument) {
  send_document(1, "good");
  send_document(2, "isolating");
  restart_agent(/*resumes_trial=*/false);
  EXPECT_EQ(applied_.fleet_configuration, "good");
}

TEST_F(SettingsTrialTest, TrucksOverrideLetsARolledBackDocumentApply) {
  send_document(1, "isolating");
  run_for(2h);
  send_document(1, "override", DocumentKind::kTruckConfiguration);
  run_for(2s);
  EXPECT_EQ(describe_fleet_report(), "1 applied, applied 1");
}

TEST_F(SettingsTrialTest, CertificateOfAReplacedKeyIsDroppedWithoutTheConfiguration) {
  send_document(1, "certificate", DocumentKind::kCertificate);
  send_document(1, "good");
  refused_text_ = "certificate";
  restart_agent();
  EXPECT_EQ(applied_, RemoteSettings{.fleet_configuration = "good"});
  run_for(2s);
  EXPECT_EQ(trial_->list_reports().front().state, "applied");
}

// The truck's own certificate may have expired, so it could not connect to try the renewed one
// again.
TEST_F(SettingsTrialTest, ConfigurationThatHasBecomeInvalidIsDroppedWithoutTheCertificate) {
  send_document(1, "certificate", DocumentKind::kCertificate);
  send_document(1, "good");
  refused_text_ = "good";
  restart_agent();
  EXPECT_EQ(applied_, RemoteSettings{.certificate = "certificate"});
}

TEST_F(SettingsTrialTest, PendingConfigurationsApplyTogether) {
  send_document(1, "rule", DocumentKind::kTruckConfiguration);
  history_.clear();
  trial_->add_document({{DocumentKind::kTruckConfiguration, 3}, {}});
  send_document(2, "rule");
  EXPECT_THAT(history_, testing::ElementsAre(RemoteSettings{.fleet_configuration = "rule"}));
  EXPECT_FALSE(trial_->has_state(SettingsSlot::State::kPending));
}

TEST_F(SettingsTrialTest, FailedConfigurationsApplyTogetherOnceTheCauseIsReplaced) {
  for (const DocumentKind kind :
       {DocumentKind::kGroupConfiguration, DocumentKind::kTruckConfiguration}) {
    // Any text of the truck would override "isolating".
    const std::string group_text = kind == DocumentKind::kGroupConfiguration ? "g" : "";
    for (const auto& [text, state] :
         {std::pair("invalid", "rejected"), std::pair("isolating", "rolled_back")}) {
      SCOPED_TRACE(testing::Message() << text << ", kind=" << static_cast<int>(kind));
      const auto match_report = [](DocumentKind report_kind, std::uint64_t version,
                                   const char* report_state, std::uint64_t applied_version) {
        return testing::FieldsAre(testing::FieldsAre(report_kind, version), report_state,
                                  applied_version, testing::_);
      };
      trial_.reset();
      restart_agent();
      history_.clear();
      trial_->add_document({{kind, 4}, {group_text.begin(), group_text.end()}});
      send_document(2, text);
      run_for(2h);
      EXPECT_THAT(trial_->list_reports(),
                  testing::UnorderedElementsAre(
                      match_report(kind, 4, state, 0),
                      match_report(DocumentKind::kFleetConfiguration, 2, state, 0)));
      send_document(3, "good");
      EXPECT_EQ(std::ranges::count(history_, RemoteSettings{.group_configuration = "g"}), 0);
      EXPECT_EQ(applied_,
                (RemoteSettings{.fleet_configuration = "good", .group_configuration = group_text}));
      EXPECT_THAT(trial_->list_reports(),
                  testing::UnorderedElementsAre(
                      match_report(kind, 4, "applied", 4),
                      match_report(DocumentKind::kFleetConfiguration, 3, "applied", 3)));
    }
  }
}

TEST_F(SettingsTrialTest, RejectedConfigurationIsTriedAgainAfterAChangeOfTheLocalFile) {
  send_document(1, "invalid");
  EXPECT_TRUE(trial_->has_unresolved_configuration());
  refused_text_ = "other";
  ASSERT_TRUE(trial_->apply_stored_documents(now_, true, /*may_suspend=*/false));
  run_for(2s);
  EXPECT_EQ(describe_fleet_report(), "1 applied, applied 1");
}

TEST_F(SettingsTrialTest, ConflictFailsAReloadAndSuspendsAtAStart) {
  send_document(1, "good");
  refused_text_ = "good";
  EXPECT_FALSE(trial_->apply_stored_documents(now_, true, /*may_suspend=*/false));
  EXPECT_EQ(applied_.fleet_configuration, "good");
  EXPECT_FALSE(trial_->has_suspended_document());
  restart_agent();
  EXPECT_TRUE(trial_->has_suspended_document());
  EXPECT_EQ(describe_fleet_report(), "1 rejected, applied 0");
  refused_text_ = "invalid";
  EXPECT_TRUE(trial_->apply_stored_documents(now_, true, /*may_suspend=*/false));
  EXPECT_EQ(describe_fleet_report(), "1 applied, applied 1");
  refused_text_ = "good";
  restart_agent();
  send_document(2, "new");
  EXPECT_FALSE(trial_->has_suspended_document());
}

}  // namespace
}  // namespace haul::control
