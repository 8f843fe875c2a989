#include "truck/agent/links/policy_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace haul::agent {
namespace {

constexpr std::size_t kMaxConsecutiveFailureCount = 64;
constexpr Duration kOutageLogInterval = 5min;

}  // namespace

bool has_working_path(const upload::ClientStatus& status) {
  return status.server &&
         std::ranges::count(status.paths, mptcp::PathState::kActive, &mptcp::PathStatus::state) > 0;
}

Error make_unmetered_link_error() {
  return {ErrorCause::kUnavailable,
          "no unmetered link reaches a server, so the files with links=unmetered_only wait"};
}

PolicyClient::PolicyClient(upload::ClientDriver& driver, const upload::ClientConfig& config,
                           InstanceTable& instances, LinkPolicy link_policy,
                           upload::EventHandler event_observer, ErrorHandler error_handler)
    : instances_(instances),
      link_policy_(link_policy),
      event_observer_(std::move(event_observer)),
      error_handler_(std::move(error_handler)),
      interface_policy_(config.interface_policy),
      client_(driver, config, std::bind_front(&PolicyClient::handle_event, this)) {}

void PolicyClient::start_upload(const std::shared_ptr<upload::Source>& source,
                                upload::Priority priority, UploadHandler handler) {
  start_reservation(source->get_description().name);
  const upload::UploadId id = client_.enqueue_upload(source, priority);
  uploads_[id] = {source.get(), std::move(handler)};
}

void PolicyClient::cancel_upload(const upload::Source& source) {
  const auto entry = std::ranges::find(
      uploads_, &source, [](const auto& candidate) { return candidate.second.source; });
  if (entry == uploads_.end()) return;
  client_.cancel_upload(entry->first);
  uploads_.erase(entry);
}

void PolicyClient::set_interface_policy(const mptcp::InterfacePolicy& policy) {
  if (std::exchange(interface_policy_, policy) != policy) client_.set_interface_policy(policy);
}

void PolicyClient::start_reservation(const std::string& name) {
  const bool needs_epoch = instances_.should_reserve_epoch();
  if (!needs_epoch && !instances_.needs_order_check(name)) return;
  const std::string reserved_name = needs_epoch ? "" : name;
  if (!reserving_names_.insert(reserved_name).second) return;
  client_.reserve_ordinal(
      reserved_name, instances_.get_recorded_epoch(),
      [this, reserved_name](TimePoint, const Expected<upload::Ordinal>& ordinal) {
        handle_reservation(reserved_name, ordinal);
      },
      instances_.find_known_ordinal(reserved_name));
}

void PolicyClient::cancel_unused_reservation() {
  const bool is_unused = reserving_names_.contains("") && uploads_.empty();
  const bool cancels_epoch = std::exchange(is_reservation_unused_, is_unused) && is_unused;
  if (cancels_epoch) is_reservation_unused_ = false;
  std::erase_if(reserving_names_, [&](const std::string& name) {
    const auto has_name = [&](const auto& entry) {
      return entry.second.source->get_description().name == name;
    };
    const bool is_needed = name.empty() ? !cancels_epoch
                                        : instances_.needs_order_check(name) &&
                                              std::ranges::any_of(uploads_, has_name);
    if (!is_needed) client_.cancel_reservation(name);
    return !is_needed;
  });
}

bool PolicyClient::is_failing() const { return failure_count_ >= kMaxConsecutiveFailureCount; }

void PolicyClient::handle_reservation(const std::string& name,
                                      const Expected<upload::Ordinal>& ordinal) {
  reserving_names_.erase(name);
  if (ordinal) {
    name.empty() ? instances_.set_epoch(ordinal->get_epoch())
                 : instances_.check_order(name, *ordinal);
    for (const auto& [id, upload] : uploads_)
      start_reservation(upload.source->get_description().name);
    return;
  }
  error_handler_(ordinal.error());
  for (auto entry = uploads_.begin(); entry != uploads_.end();) {
    const auto candidate = entry++;
    if (!name.empty() && candidate->second.source->get_description().name != name) continue;
    client_.cancel_upload(candidate->first);
    const Upload upload = std::move(uploads_.extract(candidate).mapped());
    ++failure_count_;
    upload.handler({.kind = upload::EventKind::kFailed, .error = ordinal.error()}, false);
  }
}

void PolicyClient::handle_event(TimePoint now, const upload::UploadEvent& event) {
  if (event_observer_) event_observer_(now, event);
  if (event.has_timed_out() && !has_working_path(client_.get_status())) {
    report_outage(now, event.error);
    return uploads_.extract(event.id).mapped().handler(event, /*is_outage=*/true);
  }
  if (std::exchange(outage_error_, std::nullopt)) {
    spdlog::info("uploads continue (links={})", to_string(link_policy_));
  }
  uploads_.at(event.id).handler(event, /*is_outage=*/false);
  if (event.kind == upload::EventKind::kOpened) return;
  failure_count_ = event.kind == upload::EventKind::kFailed ? failure_count_ + 1 : 0;
  if (event.kind != upload::EventKind::kCommitted) uploads_.erase(event.id);
}

void PolicyClient::report_outage(TimePoint now, const Error& error) {
  if (link_policy_ == LinkPolicy::kUnmeteredOnly) {
    // Normal for a truck that is away from the depot all day, whose other links may work.
    const Error cause = make_unmetered_link_error();
    if (!std::exchange(outage_error_, cause)) spdlog::warn("{}", cause.message);
    return error_handler_(cause);
  }
  const bool is_first = !std::exchange(outage_error_, error);
  const std::string message =
      fmt::format("uploads failed (links={}): {}", to_string(link_policy_), error.message);
  error_handler_({error.cause, message});
  if (is_first || now >= next_outage_log_time_) {
    next_outage_log_time_ = now + kOutageLogInterval;
    spdlog::error("{}; they continue when a link returns", message);
  }
}

}  // namespace haul::agent
