// The commands for holds and retention rules.
#pragma once

#include "server/catalog/policy.h"
#include "server/cluster/policy/retention_scan.h"

namespace haul::cluster {

class QuorumPolicy final : public catalog::Policy {
 public:
  QuorumPolicy(Context& context, RetentionScan& retention)
      : context_(context), retention_(retention) {}

  using Policy::add_hold;

  void reserve_hold(catalog::Hold hold, Callback<std::string> callback) override;
  void reserve_release(std::string case_id, Callback<std::string> callback) override;
  void reserve_retention(Callback<std::string> callback) override;
  void add_hold(catalog::Hold hold, Tag expected_tag,
                Callback<catalog::HoldResult> callback) override;
  void list_holds(Callback<std::vector<catalog::Hold>> callback) override;
  void release_holds(std::string case_id, Tag expected_tag,
                     Callback<std::vector<catalog::Hold>> callback) override;
  void set_retention(catalog::RetentionRules rules, Tag expected_tag,
                     Callback<catalog::RetentionRules> callback) override;
  void get_retention(Callback<catalog::RetentionRules> callback) override;
  [[nodiscard]] catalog::RetentionStatistics get_retention_statistics() const override {
    return retention_.get_statistics();
  }

 private:
  Context& context_;
  RetentionScan& retention_;
};

}  // namespace haul::cluster
