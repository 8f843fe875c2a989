#include "truck/agent/dispatcher.h"

#include <algorithm>

namespace haul::agent {
namespace {

// A queue opens files until it has this much to send. One file counts for a quarter at most, so
// that a file whose reads hang holds up no other.
constexpr std::uint64_t kMaxUnsentBytes = 16 * kMebibyte;
// Each transfer holds a descriptor.
constexpr std::size_t kMaxActiveCount = upload::kMaxOpenUploadCount;
constexpr std::size_t kMaxBulkCount = 2;
constexpr std::size_t kMaxIdleCount = 256;
constexpr std::size_t kMaxFollowedCount = 1024;
// A failing client tries one file in this time.
constexpr Duration kProbeInterval = 5s;

}  // namespace

void Dispatcher::QueueLoad::add_transfer(const Transfer& transfer) {
  if (transfer.is_idle() || transfer.is_saved()) {
    ++idle_count;
    return;
  }
  ++active_count;
  unsent_bytes += std::min(transfer.get_unsent_bytes(), kMaxUnsentBytes / 4);
}

bool Dispatcher::QueueLoad::has_room(bool is_bulk) const {
  return active_count < (is_bulk ? kMaxBulkCount : kMaxActiveCount) &&
         active_count + idle_count < kMaxActiveCount + kMaxIdleCount &&
         unsent_bytes < kMaxUnsentBytes;
}

TimePoint Dispatcher::update_transfers() {
  deadline_ = kNever;
  std::erase_if(followed_transfers_, [this](auto& transfer) { return update_transfer(*transfer); });
  std::erase_if(transfers_, [this](auto& entry) { return update_transfer(*entry.second); });
  updates_all_ = false;
  backlog_.expire_timers(context_.now);
  const std::vector<QueueKey> keys = backlog_.list_queues();
  if (!is_paused() && !keys.empty()) {
    std::map<QueueKey, QueueLoad> loads;
    for (const auto& [path, transfer] : transfers_) {
      const QueuedFile& file = transfer->get_file();
      loads[{file.get_class(context_.now), file.is_bulk()}].add_transfer(*transfer);
    }
    for (const QueueKey key : keys) take_files(key, loads[key]);
  }
  return std::min(deadline_, backlog_.get_next_deadline());
}

bool Dispatcher::update_transfer(Transfer& transfer) {
  if (updates_all_ || transfer.get_next_deadline() <= context_.now) {
    const QueuedFile& file = transfer.get_file();
    // A file that has left the spool could not be opened again.
    if (!transfer.get_outcome() && transfer.is_in_spool() &&
        context_.jobs.is_stalled(file.stat.device)) {
      transfer.fail({ErrorCause::kTimeout, "its file system does not respond"});
    }
    transfer.update(is_paused() ? nullptr
                                : &policy_clients_.get_policy_client(file.get_class(context_.now)));
  }
  const std::optional<TransferOutcome>& outcome = transfer.get_outcome();
  if (!outcome) {
    deadline_ = std::min(deadline_, transfer.get_next_deadline());
    return false;
  }
  if (outcome->state) {
    backlog_.put_file(transfer.get_path(), transfer.get_file(), *outcome->state,
                      outcome->ready_time);
  }
  end_handler_(transfer.get_path());
  return true;
}

void Dispatcher::take_files(QueueKey key, QueueLoad load) {
  const PolicyClient& policy_client = policy_clients_.get_policy_client(key.upload_class);
  while (backlog_.get_ready_count(key) > 0 && load.has_room(key.is_bulk)) {
    if (policy_client.is_failing()) {
      TimePoint& probe_time = next_probe_times_[&policy_client];
      if (context_.config.runs_once) return;
      if (context_.now < probe_time) {
        deadline_ = std::min(deadline_, probe_time);
        return;
      }
      probe_time = context_.now + kProbeInterval;
    }
    // A new file is the least likely to share a cause with the old ones that have failed.
    const auto [path, file] = backlog_.take_file(key, /*takes_newest=*/policy_client.is_failing());
    if (file.rule->follows && !file.is_temporary && follow_file(path, file)) continue;
    auto& transfer = transfers_[path] = std::make_unique<Transfer>(context_, observer_, path, file);
    transfer->request_update();
    load.add_transfer(*transfer);
  }
}

bool Dispatcher::route_observation(const std::string& path, const std::optional<FileStat>& stat) {
  bool is_routed = false;
  for (const auto& transfer : followed_transfers_) {
    const bool is_its_file = stat && is_same_file(*stat, transfer->get_file().stat);
    if (transfer->get_outcome() || (!is_its_file && transfer->get_path() != path)) continue;
    transfer->handle_observation(path, stat);
    is_routed |= is_its_file;
  }
  const auto entry = transfers_.find(path);
  if (entry == transfers_.end()) return is_routed;
  entry->second->handle_observation(path, stat);
  return true;
}

bool Dispatcher::follow_file(const std::string& path, const QueuedFile& file) {
  if (followed_transfers_.size() >= kMaxFollowedCount) return false;
  followed_transfers_.push_back(
      std::make_unique<FollowedTransfer>(context_, observer_, path, file, has_scanned_spool_));
  followed_transfers_.back()->request_update();
  return true;
}

void Dispatcher::cancel_transfer(const std::string& path) {
  transfers_.erase(path);
  std::erase_if(followed_transfers_, [&](const auto& transfer) {
    return transfer->get_path() == path && transfer->is_in_spool();
  });
}

std::vector<Transfer*> Dispatcher::list_transfers() const {
  std::vector<Transfer*> transfers;
  transfers.reserve(get_transfer_count());
  for (const auto& transfer : followed_transfers_) transfers.push_back(transfer.get());
  for (const auto& [path, transfer] : transfers_) transfers.push_back(transfer.get());
  return transfers;
}

bool Dispatcher::has_unidentified_file() const {
  return std::ranges::any_of(followed_transfers_, &FollowedTransfer::is_unidentified);
}

}  // namespace haul::agent
