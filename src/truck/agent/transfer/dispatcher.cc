#include "truck/agent/transfer/dispatcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "truck/agent/state/backup_path.h"

namespace haul::agent {
namespace {

// A queue opens files until it has this much to send. One file counts for a quarter at most, so
// that a file whose reads hang holds up no other.
constexpr std::uint64_t kMaxUnsentBytes = 16 * kMebibyte;
// Each transfer holds a descriptor.
constexpr std::size_t kMaxActiveCount = upload::kMaxOpenUploadCount;
constexpr std::size_t kMaxBulkCount = 2;
constexpr std::size_t kMaxIdleCount = 256;
// A failing client tries one file in this time.
constexpr Duration kProbeInterval = 5s;
// How long a finished file waits for an earlier one of its name that is open, held or failing, or
// that has other links or another priority.
constexpr Duration kPredecessorTimeout = 30s;
// A single run ends a few seconds after its last progress.
constexpr Duration kSingleRunPredecessorTimeout = 1s;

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
  if (updates_all_ && has_scanned_spool_) supersede_stalled_instances();
  std::erase_if(log_transfers_, [this](auto& transfer) { return update_transfer(*transfer); });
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
  if (outcome->state == FileState::kRetained && !transfer.get_file().is_held() &&
      context_.config.spool.rules.find_rule(transfer.get_path()).follows)
    captures_.watch_retained_log(transfer.get_path(), transfer.get_file().stat);
  end_handler_(transfer.get_path(), transfer.get_file().stat);
  return true;
}

void Dispatcher::supersede_stalled_instances() {
  InstanceTable& instances = context_.instances;
  const std::vector<Transfer*> transfers = list_transfers();
  const auto is_stalled = [&](std::uint64_t number, const Transfer& later, Duration wait_time) {
    const auto entry = std::ranges::find(transfers, number, &Transfer::get_record_number);
    if (entry == transfers.end())
      return wait_time >= kPredecessorTimeout && !instances.is_claimed(number);
    const Transfer& transfer = **entry;
    // A closed log finishes within its settle time, unless a writer keeps opening it.
    const bool is_written =
        !transfer.is_finished() && (!transfer.is_closed() || wait_time >= kPredecessorTimeout);
    return is_written || transfer.is_backing_off() || transfer.is_held() ||
           transfer.get_file().get_class(context_.now) != later.get_file().get_class(context_.now);
  };
  const Duration timeout =
      context_.config.runs_once ? kSingleRunPredecessorTimeout : kPredecessorTimeout;
  auto start_times = std::exchange(wait_start_times_, {});
  for (const Transfer* transfer : transfers) {
    if (!transfer->waits_for_predecessor()) continue;
    const std::uint64_t number = transfer->get_record_number().value();
    const TimePoint start_time = start_times.try_emplace(number, context_.now).first->second;
    wait_start_times_[number] = start_time;
    if (context_.now - start_time < timeout) continue;
    for (const std::uint64_t earlier : instances.list_blocking_predecessors(number)) {
      if (!is_stalled(earlier, *transfer, context_.now - start_time)) continue;
      spdlog::warn("later versions of {:?} no longer wait for {:?}, which cannot complete now",
                   transfer->get_name(), instances.get_record(earlier).path);
      instances.mark_superseded(earlier);
    }
  }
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
    if (file.rule->follows && offer_file(path, file)) continue;
    auto& transfer = transfers_[path] = std::make_unique<Transfer>(context_, observer_, path, file);
    transfer->request_update();
    load.add_transfer(*transfer);
  }
}

bool Dispatcher::route_observation(const std::string& path, const std::optional<FileStat>& stat) {
  const bool is_routed = captures_.route_observation(path, stat);
  const auto entry = transfers_.find(path);
  if (entry == transfers_.end()) return is_routed;
  entry->second->handle_observation(path, stat);
  return true;
}

bool Dispatcher::offer_file(const std::string& path, const QueuedFile& file) {
  InstanceTable& instances = context_.instances;
  if (instances.is_saved(path, file.stat)) return false;
  const std::optional<std::uint64_t> number = instances.find_record(path, file.stat);
  std::string log_name;
  if (number && instances.get_record(*number).is_followed) {
    log_name = instances.get_record(*number).name;
  } else if (file.rule->follows && !file.is_temporary && !has_backup_suffix(path)) {
    log_name = path;
  } else if (number) {
    return false;  // Its upload has begun under its own name, so it is no copy.
  }
  return captures_.offer_file(path, file, file.is_held() ? "" : log_name);
}

Transfer& Dispatcher::add_log_transfer(Generation& generation, const QueuedFile& file) {
  Transfer& transfer = *log_transfers_.emplace_back(
      std::make_unique<LogTransfer>(context_, observer_, captures_, generation, file));
  transfer.request_update();
  return transfer;
}

void Dispatcher::cancel_transfer(Transfer& transfer) {
  transfer.discard_file();
  if (std::erase_if(log_transfers_, [&](const auto& other) { return other.get() == &transfer; }) ==
      0)
    transfers_.erase(transfers_.find(transfer.get_path()));
}

std::vector<Transfer*> Dispatcher::list_transfers() const {
  std::vector<Transfer*> transfers;
  transfers.reserve(get_transfer_count());
  for (const auto& transfer : log_transfers_) transfers.push_back(transfer.get());
  for (const auto& [path, transfer] : transfers_) transfers.push_back(transfer.get());
  return transfers;
}

}  // namespace haul::agent
