#include "truck/agent/lane.h"

#include <algorithm>

#include "upload/protocol/protocol.h"

namespace haul::agent {
namespace {

// Files are hashed this far ahead of the sender, and always one file ahead.
constexpr std::uint64_t kMaxUnsentBytes = 64 * kMebibyte;
constexpr std::size_t kMaxTransferCount = 2 * upload::kMaxOpenUploadCount;
constexpr std::size_t kMaxHashingCount = 32;
// How long a lane without a working path keeps lower priorities waiting.
constexpr Duration kConnectGracePeriod = 3s;
// This many failures without a commit show a cause that other files share, such as a full disk.
constexpr unsigned kMaxFileFailureCount = 8;
// A side client holds this much unsent data: little, because its link may be the slow one.
constexpr Duration kSideQueueTime = 500ms;
constexpr std::uint64_t kMinSideQueueBytes = 256 * kKibibyte;
// An idle main client takes over a side client's files if it is this much faster.
constexpr double kTakeoverRateRatio = 1.25;

bool has_working_path(const upload::ClientStatus& status) {
  return std::ranges::count(status.paths, mptcp::PathState::kActive, &mptcp::PathStatus::state) > 0;
}

double estimate_rate(const upload::ClientStatus& status) {
  double rate = 0;
  for (const mptcp::PathStatus& path : status.paths) {
    if (path.state == mptcp::PathState::kActive) rate += path.bandwidth_estimate;
  }
  return rate;
}

std::uint64_t get_unsent_bytes(const upload::ClientStatus& status) {
  return status.queued_bytes - status.sent_bytes;
}

}  // namespace

Lane::Lane(LaneEnvironment& environment, UploadClass upload_class)
    : environment_(environment), upload_class_(upload_class) {
  upload::ClientConfig config = environment_.client_config;
  config.interface_policy = policy_;
  create_client(main_, std::move(config));
}

void Lane::create_client(Carrier& carrier, upload::ClientConfig config) {
  carrier.client = std::make_unique<upload::Client>(
      environment_.driver, std::move(config),
      [this, &carrier](TimePoint now, const upload::UploadEvent& event) {
        handle_event(now, carrier, event);
      });
}

void Lane::update(TimePoint now, bool is_paused) {
  now_ = now;
  if (suspension_.is_active()) is_paused ? suspension_.stop_probe() : await_link(now);
  needs_update_ = false;
  const bool was_busy =
      std::exchange(is_busy_, has_work() && !is_paused && !suspension_.is_active());
  const upload::ClientStatus status = main_.client->get_status();
  if (!was_busy || has_working_path(status)) last_working_time_ = now;
  main_.client->set_paused(is_paused || suspension_.is_active());
  update_side_clients(status);
  if (is_busy_) take_files(status);
}

void Lane::set_interface_policy(const mptcp::InterfacePolicy& policy) {
  if (policy == policy_) return;
  const bool has_new_link = std::ranges::any_of(policy.overrides, [&](const auto& entry) {
    return !policy_.overrides.contains(entry.first);
  });
  policy_ = policy;
  main_.client->set_interface_policy(policy);
  suspension_.handle_policy_change();
  if (has_new_link) resume_uploads();
  needs_update_ = true;
}

std::size_t Lane::get_file_count() const {
  return transfers_.size() + environment_.backlog.get_ready_count(upload_class_);
}

bool Lane::is_sending(TimePoint now) const {
  return is_busy_ && !policy_.overrides.empty() && now - last_working_time_ < kConnectGracePeriod;
}

upload::ClientStatus Lane::get_status() const {
  upload::ClientStatus status = main_.client->get_status();
  for (const auto& [interface_id, side] : sides_) {
    const upload::ClientStatus side_status = side.client->get_status();
    status.connection_count += side_status.connection_count;
    status.committed_bytes += side_status.committed_bytes;
    status.paths.insert(status.paths.end(), side_status.paths.begin(), side_status.paths.end());
  }
  return status;
}

void Lane::take_files(const upload::ClientStatus& status) {
  const auto has_capacity = [&] {
    if (hashing_count_ >= kMaxHashingCount || transfers_.size() >= kMaxTransferCount) return false;
    return transfers_.size() < 2 + sides_.size() ||
           get_unsent_bytes(status) + hashing_bytes_ < kMaxUnsentBytes;
  };
  while (environment_.backlog.has_ready_file(upload_class_) && has_capacity()) {
    const TakenFile file = environment_.backlog.take_file(upload_class_);
    transfers_.emplace(file.ticket, Transfer{file});
    ++hashing_count_;
    hashing_bytes_ += file.version.size;
    environment_.spool.open_file(file, [this, ticket = file.ticket, size = file.version.size](
                                           Expected<std::shared_ptr<upload::Source>> source) {
      --hashing_count_;
      hashing_bytes_ -= size;
      handle_opened_file(ticket, std::move(source));
    });
  }
}

void Lane::handle_opened_file(std::uint64_t ticket,
                              Expected<std::shared_ptr<upload::Source>> source) {
  needs_update_ = true;
  const auto entry = transfers_.find(ticket);
  if (entry == transfers_.end()) return;
  Transfer& transfer = entry->second;
  if (source) {
    transfer.source = std::move(*source);
    return assign_transfer(transfer, &main_);
  }
  if (!source.error().is_temporary()) {
    return fail_transfer(now_, transfer, source.error());
  }
  environment_.backlog.postpone_file(now_, transfer.file);
  transfers_.erase(entry);
}

// The next carrier resumes at the committed offset.
void Lane::assign_transfer(Transfer& transfer, Carrier* carrier) {
  if (transfer.carrier != nullptr) {
    transfer.carrier->client->cancel_upload(transfer.upload_id);
    transfer.carrier->tickets.erase(transfer.upload_id);
  }
  transfer.carrier = carrier;
  if (carrier == nullptr) return;
  transfer.upload_id = carrier->client->enqueue_upload(transfer.source);
  carrier->tickets.emplace(transfer.upload_id, transfer.file.ticket);
}

void Lane::return_transfers(Carrier& side) {
  while (!side.tickets.empty())
    assign_transfer(transfers_.at(side.tickets.begin()->second), &main_);
}

void Lane::cancel_transfer(std::uint64_t ticket) {
  const auto entry = transfers_.find(ticket);
  if (entry == transfers_.end()) return;
  assign_transfer(entry->second, nullptr);
  transfers_.erase(entry);
  needs_update_ = true;
}

void Lane::handle_event(TimePoint now, Carrier& carrier, const upload::UploadEvent& event) {
  needs_update_ = true;
  Transfer& transfer = transfers_.at(carrier.tickets.at(event.id));
  if (event.kind == upload::EventKind::kCommitted || event.kind == upload::EventKind::kCompleted) {
    if (suspension_.record_commit()) environment_.observer.handle_recovery(upload_class_);
    file_failure_count_ = 0;
  }
  if (event.kind == upload::EventKind::kCompleted) {
    const TakenFile file = transfer.file;
    cancel_transfer(file.ticket);
    environment_.observer.handle_saved_file(file, event);
  }
  if (event.kind != upload::EventKind::kFailed) return;

  if (event.has_timed_out() && &carrier != &main_) return assign_transfer(transfer, &main_);
  if (event.has_timed_out() && !has_working_path(main_.client->get_status())) {
    suspend_uploads(now, event.error, true);
  } else if (!suspension_.is_active()) {
    fail_transfer(now, transfer, event.error);
    if (++file_failure_count_ >= kMaxFileFailureCount) suspend_uploads(now, event.error, false);
    return;
  }
  // The file is not the cause, so it keeps its digests and waits with the lane.
  assign_transfer(transfer, &main_);
}

void Lane::fail_transfer(TimePoint now, Transfer& transfer, const Error& error) {
  const TakenFile file = transfer.file;
  cancel_transfer(file.ticket);
  if (const auto delay = environment_.backlog.fail_file(now, file)) {
    environment_.observer.handle_failed_file(file, error, *delay);
  }
}

void Lane::suspend_uploads(TimePoint now, const Error& error, bool is_unreachable) {
  if (suspension_.is_active()) return;
  const Suspension suspension = suspension_.begin(now, error, is_unreachable);
  file_failure_count_ = 0;
  main_.client->set_paused(true);
  environment_.observer.handle_suspension(upload_class_, suspension);
}

void Lane::resume_uploads() {
  suspension_.end();
  needs_update_ = true;
}

void Lane::await_link(TimePoint now) {
  if (!has_work() || suspension_.can_end(now)) return resume_uploads();
  suspension_.probe_servers(now);
}

void Lane::update_side_clients(const upload::ClientStatus& status) {
  const auto needs_side_client = [&](InterfaceId interface_id) {
    const auto use = policy_.overrides.find(interface_id);
    if (!is_busy_ || use == policy_.overrides.end() ||
        use->second != mptcp::InterfaceUse::kActive) {
      return false;
    }
    // While the main client reconnects, its paths tell nothing.
    if (!status.server) return sides_.contains(interface_id);
    const auto path =
        std::ranges::find(status.paths, interface_id, &mptcp::PathStatus::interface_id);
    return path != status.paths.end() &&
           (path->state == mptcp::PathState::kStripsOptions ||
            (path->state == mptcp::PathState::kUnused && !status.is_multipath));
  };
  for (auto side = sides_.begin(); side != sides_.end();) {
    if (needs_side_client(side->first)) {
      balance_side_client((side++)->second);
    } else {
      return_transfers(side->second);
      side = sides_.erase(side);
    }
  }
  main_.client->set_selects_faster_connection(
      std::ranges::all_of(sides_, [](const auto& side) { return side.second.tickets.empty(); }));
  if (main_.tickets.size() < 2 || !status.server) return;
  for (const NetworkInterface& interface : environment_.driver.get_endpoint().get_interfaces()) {
    if (sides_.contains(interface.id) || interface.address.is_v4() != status.server->ip.is_v4() ||
        !needs_side_client(interface.id)) {
      continue;
    }
    upload::ClientConfig config = environment_.client_config;
    config.servers.insert(config.servers.begin(), *status.server);
    config.interface_policy = {mptcp::InterfaceUse::kDisabled,
                               {{interface.id, mptcp::InterfaceUse::kActive}}};
    config.idle_timeout.reset();
    config.keeps_standby_connections = false;
    create_client(sides_[interface.id], std::move(config));
  }
}

void Lane::balance_side_client(Carrier& side) {
  const upload::ClientStatus status = side.client->get_status();
  if (!status.server || !has_working_path(status)) return return_transfers(side);
  const double rate = estimate_rate(status);
  const upload::ClientStatus main_status = main_.client->get_status();
  if (main_.tickets.empty() && hashing_count_ == 0 && get_unsent_bytes(status) > 0 &&
      estimate_rate(main_status) > kTakeoverRateRatio * rate) {
    return return_transfers(side);
  }
  const auto queue_limit =
      std::max(kMinSideQueueBytes, static_cast<std::uint64_t>(rate * to_seconds(kSideQueueTime)));
  std::uint64_t main_unsent_bytes = get_unsent_bytes(main_status);
  for (std::uint64_t bytes = get_unsent_bytes(status);
       bytes < queue_limit && main_.tickets.size() >= 2;) {
    Transfer& last = transfers_.at(main_.tickets.rbegin()->second);
    const std::uint64_t size = last.file.version.size;
    if (size >= main_unsent_bytes) return;  // The main client has reached it.
    assign_transfer(last, &side);
    main_unsent_bytes -= size;
    bytes += size;
  }
}

}  // namespace haul::agent
