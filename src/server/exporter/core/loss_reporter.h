// Counts and logs the lost objects that no removal explains.
#pragma once

#include <map>

#include "base/recent_table.h"
#include "server/exporter/core/environment.h"

namespace haul::exporter {

// A check may have used a record from before a removal, so each loss waits for the committed state.
class LossReporter final : public Task {
 public:
  struct Loss {
    upload::VersionKey key;
    storage::ExportRecord object;
    std::string message;
  };

  LossReporter(catalog::Coordinator& coordinator, std::uint64_t& lost_object_count)
      : coordinator_(coordinator), lost_object_count_(lost_object_count) {}

  // Has no callback, since the read may need a repair that awaits the caller.
  void report_loss(const Loss& loss);

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override {
    return unconfirmed_losses_.empty() ? kNever : retry_time_;
  }

 private:
  catalog::Coordinator& coordinator_;
  std::uint64_t& lost_object_count_;
  std::map<std::string, Loss> unconfirmed_losses_;  // By object key. Their reads have failed.
  TimePoint retry_time_;
  RecentTable<std::uint32_t> counted_revisions_;  // Concurrent checks report the same loss.
};

}  // namespace haul::exporter
