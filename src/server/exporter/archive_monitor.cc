#include "server/exporter/archive_monitor.h"

#include "server/exporter/archive_owner.h"

namespace haul::exporter {
namespace {

constexpr Duration kExternalCheckInterval = 2s;

}  // namespace

TimePoint ArchiveMonitor::get_next_deadline() const {
  return timer_.time != kNever && context_.coordinator.get_cluster_id() ? timer_.time : kNever;
}

void ArchiveMonitor::process(TimePoint now) {
  if (now < get_next_deadline()) return;
  timer_.time = kNever;
  context_.target->check_external(
      context_.defer_callback([this](const Expected<>& result) { handle_external_check(result); }));
}

void ArchiveMonitor::handle_external_check(const Expected<>& result) {
  if (result && !context_.external_check) {
    context_.layout = make_error(ErrorCause::kUnavailable, "the export target was just mounted");
  }
  context_.external_check = result;
  const std::string warning = result || !context_.config.evict
                                  ? ""
                                  : "local copies are not evicted: " + result.error().message;
  if (std::exchange(context_.statistics.eviction_warning, warning) != warning && !result) {
    spdlog::warn("{}", warning);
  }
  if (context_.layout) return schedule_check();
  claim_archive(
      *context_.target, *context_.coordinator.get_cluster_id(),
      context_.defer_callback([this](const Expected<KeyLayout>& layout) { handle_claim(layout); }));
}

void ArchiveMonitor::handle_claim(const Expected<KeyLayout>& layout) {
  if (!layout) {
    context_.layout = make_error(ErrorCause::kUnavailable, "{}", layout.error().message);
    return timer_.record_failure("the export target", layout.error(), context_.jobs.get_time());
  }
  context_.layout = layout;
  timer_.record_success();
  spdlog::info("the export target answers");
  std::string& warning = context_.statistics.ownership_warning;
  warning.clear();
  if (!layout->is_owner) {
    warning = fmt::format("{} names another cluster, so this one's objects are below {}", kOwnerKey,
                          layout->get_root());
    spdlog::warn("{}", warning);
  }
  schedule_check();
}

// A target that has been external refuses requests while it is not, so the checks end there.
void ArchiveMonitor::schedule_check() {
  if (!context_.external_check) timer_.time = context_.jobs.get_time() + kExternalCheckInterval;
}

}  // namespace haul::exporter
