#include "server/exporter/core/loss_reporter.h"

#include <spdlog/spdlog.h>

namespace haul::exporter {
namespace {

constexpr Duration kLossRetryInterval = 5s;

}  // namespace

void LossReporter::report_loss(const Loss& loss) {
  const auto handle_version = [this, loss](const Expected<catalog::SizedVersion>& committed) {
    if (committed ? committed->state.has_pending_intent() : committed.error().is_temporary()) {
      unconfirmed_losses_.insert_or_assign(loss.object.key, loss);
    } else if (!committed || !committed->state.is_covered(loss.object.attempt)) {
      const std::uint64_t key_hash = absl::HashOf(loss.object.key);
      if (counted_revisions_.find_value(key_hash) >= loss.object.revision) return;
      counted_revisions_.set_value(key_hash, loss.object.revision);
      ++lost_object_count_;
      spdlog::error("{}", loss.message);
    }
  };
  coordinator_.read_version(loss.key, handle_version);
}

void LossReporter::process(TimePoint now) {
  if (now < get_next_deadline()) return;
  retry_time_ = now + kLossRetryInterval;
  for (const auto& [object_key, loss] : std::exchange(unconfirmed_losses_, {})) report_loss(loss);
}

}  // namespace haul::exporter
