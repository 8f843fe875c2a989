#include "truck/agent/dispatcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace haul::agent {
namespace {

constexpr Duration kUpdateInterval = 100ms;

std::string_view describe_lane(TimePoint now, const Lane& lane,
                               const upload::ClientStatus& status) {
  if (!lane.has_work()) return "idle";
  if (lane.get_suspension_error()) return lane.is_unreachable() ? "awaiting_link" : "suspended";
  if (!lane.is_busy()) return "waiting";
  if (!lane.is_sending(now)) return "awaiting_link";
  return status.server ? "sending" : "connecting";
}

}  // namespace

Dispatcher::Dispatcher(upload::ClientDriver& driver, upload::ClientConfig client_config,
                       Backlog& backlog, Spool& spool, const LinkBudget& budget)
    : environment_{driver, backlog, spool, *this, std::move(client_config)}, budget_(budget) {}

void Dispatcher::process(TimePoint now) {
  now_ = now;
  if (now < get_next_deadline()) return;
  Backlog& backlog = environment_.backlog;
  backlog.expire_timers(now);
  for (const std::uint64_t ticket : backlog.take_revoked_tickets()) {
    for (auto& [upload_class, lane] : lanes_) lane.cancel_transfer(ticket);
  }
  for (const UploadClass upload_class : backlog.list_ready_classes()) {
    const auto [entry, is_new] = lanes_.try_emplace(upload_class, environment_, upload_class);
    if (!is_new) continue;
    // The last report may precede the scan that found the lane's files.
    truck_report_.backlog_file_count = backlog.get_totals().file_count;
    truck_report_.backlog_bytes = backlog.get_totals().byte_count;
    entry->second.set_truck_report(truck_report_);
  }
  next_update_time_ = kNever;
  std::uint8_t sending_priority = 0;
  for (auto& [upload_class, lane] : lanes_) {
    lane.set_interface_policy(budget_.make_policy(
        upload_class.link_policy, environment_.driver.get_endpoint().get_interfaces()));
    lane.update(now, is_paused_ || upload_class.priority < sending_priority);
    if (lane.is_sending(now)) sending_priority = std::max(sending_priority, upload_class.priority);
    if (lane.has_work() && !is_paused_) next_update_time_ = now + kUpdateInterval;
  }
}

TimePoint Dispatcher::get_next_deadline() const {
  if (std::ranges::any_of(lanes_, [](const auto& entry) { return entry.second.needs_update(); })) {
    return {};
  }
  return std::min(next_update_time_, environment_.backlog.get_next_deadline());
}

void Dispatcher::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  for (auto& [upload_class, lane] : lanes_) lane.resume_uploads();
  request_update();
}

void Dispatcher::set_truck_report(const upload::TruckReport& report) {
  truck_report_ = report;
  for (auto& [upload_class, lane] : lanes_) lane.set_truck_report(report);
}

void Dispatcher::handle_saved_file(const TakenFile& file, const upload::UploadEvent& event) {
  spdlog::info("saved {:?} size={} sha256={}", file.name, event.description.size,
               to_hex(event.description.sha256));
  ++saved_file_count_;
  saved_bytes_ += event.description.size;
  ++pending_removal_count_;
  environment_.spool.remove_file(
      file, [this, file](const Expected<>& result) { handle_removal(file, result); });
}

void Dispatcher::handle_removal(const TakenFile& file, const Expected<>& result) {
  --pending_removal_count_;
  request_update();
  if (result || result.error().is_temporary()) {
    // The observation that follows ends or replaces the entry.
    return environment_.backlog.postpone_file(now_, file);
  }
  environment_.backlog.retain_file(file);
  record_error({ErrorCause::kFailed, fmt::format("{:?} is saved but stays in the spool: {}",
                                                 file.name, result.error().message)});
  spdlog::error("{}", last_error_->message);
}

void Dispatcher::handle_failed_file(const TakenFile& file, const Error& error, Duration delay) {
  record_error({error.cause, fmt::format("cannot save {:?}: {}", file.name, error.message)});
  spdlog::error("{}; next attempt in {:.0f} s", last_error_->message, to_seconds(delay));
}

void Dispatcher::handle_suspension(UploadClass upload_class, const Suspension& suspension) {
  const Error& error = suspension.error;
  record_error(
      {error.cause, fmt::format("uploads failed (priority={} links={}): {}", upload_class.priority,
                                to_string(upload_class.link_policy), error.message)});
  if (!suspension.is_unreachable || upload_class.link_policy != LinkPolicy::kUnmeteredOnly) {
    spdlog::error("{}; next attempt in {:.0f} s or when a link returns", last_error_->message,
                  to_seconds(suspension.delay));
  } else if (!suspension.is_repeated) {
    // Normal for a truck that is away from the depot all day.
    spdlog::warn("no unmetered link reaches a server; waiting for one (priority={}): {}",
                 upload_class.priority, error.message);
  }
}

void Dispatcher::handle_recovery(UploadClass upload_class) {
  spdlog::info("uploads continue (priority={} links={})", upload_class.priority,
               to_string(upload_class.link_policy));
}

void Dispatcher::record_error(Error error) {
  last_error_ = std::move(error);
  last_error_time_ = now_;
}

bool Dispatcher::is_drained() const {
  return pending_removal_count_ == 0 && get_next_deadline() > now_ &&
         std::ranges::all_of(lanes_, [](const auto& entry) {
           return !entry.second.has_work() || entry.second.get_suspension_error().has_value();
         });
}

std::optional<Error> Dispatcher::find_failure() const {
  const BacklogTotals totals = environment_.backlog.get_totals();
  const bool is_suspended = std::ranges::any_of(
      lanes_, [](const auto& entry) { return entry.second.get_suspension_error().has_value(); });
  if (is_suspended || totals.failed_count + totals.retained_count > 0) return last_error_;
  return std::nullopt;
}

std::optional<std::int64_t> Dispatcher::find_server_time(TimePoint now) const {
  for (const auto& [upload_class, lane] : lanes_) {
    if (const auto seconds = lane.get_server_time(now)) return seconds;
  }
  return std::nullopt;
}

Duration Dispatcher::find_shortest_rtt() const {
  std::optional<Duration> shortest;
  for (const auto& [upload_class, lane] : lanes_) {
    for (const mptcp::PathStatus& path : lane.get_status().paths) {
      if (path.state != mptcp::PathState::kActive) continue;
      shortest = std::min(shortest.value_or(Duration::max()), path.smoothed_rtt);
    }
  }
  return shortest.value_or(Duration{});
}

AgentStatus Dispatcher::get_status() const {
  const BacklogTotals totals = environment_.backlog.get_totals();
  AgentStatus status{
      .is_paused = is_paused_,
      .backlog_file_count = totals.file_count,
      .backlog_bytes = totals.byte_count,
      .settling_file_count = totals.settling_count,
      .failed_file_count = totals.failed_count,
      .retained_file_count = totals.retained_count,
      .saved_file_count = saved_file_count_,
      .saved_bytes = saved_bytes_,
      .last_error = last_error_.value_or(Error{}).message,
      .last_error_age_seconds =
          last_error_ ? static_cast<std::uint64_t>((now_ - last_error_time_) / 1s) : 0,
      .links = list_links()};
  for (const auto& [upload_class, lane] : lanes_) {
    const upload::ClientStatus client = lane.get_status();
    status.classes.push_back(
        {upload_class.priority, std::string(to_string(upload_class.link_policy)),
         std::string(describe_lane(now_, lane, client)),
         client.server ? client.server->to_string() : "", lane.get_file_count(),
         client.connection_count, client.committed_bytes,
         lane.get_suspension_error().value_or(Error{.message = client.last_error}).message});
  }
  return status;
}

std::vector<LinkStatus> Dispatcher::list_links() const {
  const auto& interfaces = environment_.driver.get_endpoint().get_interfaces();
  std::map<std::string, std::string> states;
  for (const std::string& name : budget_.list_links()) states[name] = "absent";
  for (const NetworkInterface& interface : interfaces) states[interface.name] = "idle";
  for (const auto& [upload_class, lane] : lanes_) {
    for (const mptcp::PathStatus& path : lane.get_status().paths) {
      const auto interface =
          std::ranges::find(interfaces, path.interface_id, &NetworkInterface::id);
      if (interface == interfaces.end() || path.state == mptcp::PathState::kUnused) continue;
      std::string& state = states[interface->name];
      if (state == "idle" || path.state == mptcp::PathState::kActive) {
        state = mptcp::to_string(path.state);
      }
    }
  }
  std::vector<LinkStatus> links;
  for (const auto& [name, state] : states) {
    const LinkSettings settings = budget_.get_settings(name);
    links.push_back({name, budget_.is_exhausted(name) ? "over_quota" : state, settings.is_metered,
                     budget_.get_used_bytes(name), settings.monthly_quota});
  }
  return links;
}

}  // namespace haul::agent
