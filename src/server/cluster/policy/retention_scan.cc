#include "server/cluster/policy/retention_scan.h"

#include "server/cluster/core/wall_clocks.h"
#include "server/cluster/quorum/join.h"
#include "server/cluster/quorum/policy_records.h"
#include "server/cluster/quorum/removal.h"

namespace haul::cluster {
namespace {

constexpr Duration kRulesPollInterval = 2s;
// A version outlives its max_age by at most the interval between passes: this fraction of the
// lowest max_age, within the limit.
constexpr int kPassIntervalDivisor = 100;
constexpr Duration kMaxPassInterval = 6h;
// The poll ends only a change whose client has given up.
constexpr Duration kAbandonedChangeTimeout = 20s;
constexpr Duration kRetryInterval = 1min;
// Of one truck or several. Each is listed while the deletions of the previous ones run.
constexpr std::size_t kMaxRunningPageCount = 4;

Duration compute_pass_interval(const catalog::RetentionRules& rules) {
  Duration interval = kMaxPassInterval;
  for (const catalog::RetentionRule& rule : rules.rules) {
    interval = std::min<Duration>(interval, rule.max_age / kPassIntervalDivisor);
  }
  return interval;
}

}  // namespace

void RetentionScan::handle_record(const storage::UploadRecord& record) {
  if (record.state.policy.revision > 0 && record.key == make_retention_key()) {
    context_.condition.has_seen_retention_rules = true;
  }
}

void RetentionScan::start_due_work() {
  if (!std::exchange(has_read_local_rules_, true)) {
    context_.store.find_record(
        make_retention_key(),
        context_.defer_callback([this](const Expected<storage::UploadRecord>& record) {
          has_read_local_rules_ = record.has_value();
          if (record) handle_record(*record);
        }));
  }
  if (!context_.condition.has_seen_retention_rules || !catch_up_state_.is_caught_up() ||
      context_.now < poll_time_) {
    return;
  }
  poll_time_ = kNever;
  read_retention_rules(context_, std::bind_front(&RetentionScan::handle_rules, this),
                       kAbandonedChangeTimeout);
}

void RetentionScan::handle_rules(Expected<catalog::RetentionRules> rules) {
  poll_time_ = context_.now + kRulesPollInterval;
  statistics_.failure = rules ? pass_failure_ : rules.error().message;
  if (!rules) return;
  latest_revision_ = rules->revision;
  if (rules->rules.empty()) statistics_.failure = pass_failure_ = "";
  if (pass_ || rules->rules.empty()) return;
  std::tuple basis(rules->revision, context_.get_map_version(), list_silent_servers());
  const Duration uptime = context_.store.get_uptime();
  if (basis == pass_basis_ && uptime < next_pass_uptime_) return;
  pass_basis_ = std::move(basis);
  pass_ = {std::move(*rules), uptime};
  advance_pass();
}

// Only those that precede this server in a replica set.
std::vector<ServerId> RetentionScan::list_silent_servers() const {
  std::set<ServerId> servers;
  for (const PartitionIndex partition : catch_up_state_.get_own_partitions()) {
    for (const ServerId server : context_.placement->get_partitions()[partition].servers) {
      if (server == context_.self || !context_.is_silent(server)) break;
      servers.insert(server);
    }
  }
  return {servers.begin(), servers.end()};
}

bool RetentionScan::is_responsible(const std::string& truck) const {
  for (const ServerId server : context_.placement->get_replicas(truck).servers) {
    if (server == context_.self) return truck != storage::kPolicyTruck;
    if (!context_.is_silent(server)) break;
  }
  return false;
}

void RetentionScan::advance_pass() {
  Pass& pass = *pass_;
  if (pass.rules.revision != latest_revision_) {
    pass.waiting_pages.clear();
    pass.has_found_all_trucks = true;
  }
  while (pass.running_page_count < kMaxRunningPageCount && !pass.waiting_pages.empty()) {
    ++pass.running_page_count;
    context_.post_event([this, page = std::move(pass.waiting_pages.front())] {
      scan_page(page.first, page.second);
    });
    pass.waiting_pages.pop_front();
  }
  if (pass.is_seeking || !pass.waiting_pages.empty()) return;
  if (!pass.has_found_all_trucks) return find_next_truck();
  if (pass.running_page_count == 0) finish_pass();
}

void RetentionScan::find_next_truck() {
  Pass& pass = *pass_;
  pass.is_seeking = true;
  auto handle_page = [this, &pass](const Expected<storage::ScanPage>& page) {
    pass.is_seeking = false;
    if (!page) pass.failure = page.error();
    if (page && !page->records.empty()) {
      const std::string& truck = page->records.front().key.truck;
      // No name of a truck sorts between it and this one.
      pass.after = VersionKey{truck + '\1'};
      if (is_responsible(truck)) pass.waiting_pages.emplace_back(truck, std::nullopt);
    } else {
      pass.after = page ? page->next : std::nullopt;
      pass.has_found_all_trucks = !pass.after;
    }
    advance_pass();
  };
  context_.store.scan_records({.after = pass.after, .limit = 1},
                              context_.defer_callback(std::move(handle_page)));
}

void RetentionScan::scan_page(const std::string& truck, std::optional<VersionKey> after) {
  const auto finish_page = [this] {
    --pass_->running_page_count;
    advance_pass();
  };
  const auto select_goal = [](const VersionKey&, const UploadState& state) {
    return state.is_live() && !state.has_pending_intent() ? std::optional(SyncGoal::kState)
                                                          : std::nullopt;
  };
  const catalog::ListFilter filter{
      .min_age =
          std::ranges::min(pass_->rules.rules, {}, &catalog::RetentionRule::max_age).max_age};
  list_page(
      context_,
      {.truck = truck, .after = std::move(after), .limit = storage::kMaxPageSize, .filter = filter},
      select_goal, [this, truck, finish_page](Expected<VersionPage> page) {
        if (!page || page->history_error) {
          pass_->failure = page ? *page->history_error : page.error();
          return finish_page();
        }
        if (page->next) pass_->waiting_pages.emplace_back(truck, page->next);
        delete_expired_versions(std::move(*page), finish_page);
        advance_pass();
      });
}

// A version with an unfinished attempt needs a fence, and the others share one batch.
void RetentionScan::delete_expired_versions(VersionPage page, std::function<void()> callback) {
  const catalog::RetentionRules& rules = pass_->rules;
  const std::int64_t unix_seconds = estimate_save_unix_seconds(context_);
  std::vector<ListedVersion> batch;
  std::vector<std::uint64_t> sizes;
  std::vector<std::pair<catalog::RemoveQuery, std::uint64_t>> queries;
  for (ListedVersion& version : page.versions) {
    const catalog::CatalogEntry entry = make_hidden_entry(version);
    const std::optional<std::size_t> rule_index = rules.find_rule(entry);
    if (!rule_index || !rules.rules[*rule_index].has_expired(entry, unix_seconds)) continue;
    const UploadState& state = version.committed.state;
    if (state.find_completion(state.latest_attempt) != nullptr) {
      if (context_.archive == nullptr && has_deletable_object(state)) {
        pass_->failure = {ErrorCause::kFailed, "exported versions stay without an export target"};
        continue;
      }
      sizes.push_back(entry.committed_offset);
      batch.push_back(std::move(version));
    } else {
      queries.push_back({{.filter = {entry.key.truck, entry.key.name, {}, entry.key.upload_id},
                          .completion_sequence = entry.completion_sequence,
                          .age_limit = {{rules.rules[*rule_index].max_age}}},
                         entry.committed_offset});
    }
  }
  const auto start_step = [&](std::size_t index, const std::function<void()>& finish_step) {
    if (index < queries.size()) {
      return run_removal(
          context_, queries[index].first,
          [this, size = queries[index].second, finish_step](const auto& result) {
            count_result(result, size);
            finish_step();
          },
          rules.revision);
    }
    delete_versions(context_, std::move(batch), {.rules_revision = rules.revision},
                    [this, sizes, finish_step](const DeletionResults& results) {
                      for (std::size_t rank = 0; rank < results.size(); ++rank) {
                        count_result(results[rank], sizes[rank]);
                      }
                      finish_step();
                    });
  };
  Join::run_steps(context_, queries.size() + (batch.empty() ? 0 : 1), start_step,
                  std::move(callback));
}

// A hold, a lock, a new save and new rules are no failures.
void RetentionScan::count_result(const Expected<catalog::RemoveResult>& result,
                                 std::uint64_t size) {
  if (result) {
    ++statistics_.deleted_version_count;
    statistics_.deleted_byte_count += size;
  } else if (const ErrorCause cause = result.error().cause;
             cause != ErrorCause::kPermissionDenied && cause != ErrorCause::kNotFound &&
             cause != ErrorCause::kCancelled) {
    pass_->failure = result.error();
  }
}

void RetentionScan::finish_pass() {
  ++statistics_.pass_count;
  statistics_.failure = pass_failure_ = pass_->failure ? pass_->failure->message : "";
  next_pass_uptime_ = pass_->start_uptime + compute_pass_interval(pass_->rules);
  if (pass_->failure) {
    // A fleet's pass takes long, and one failing truck must not make it continuous.
    const Duration uptime = context_.store.get_uptime();
    next_pass_uptime_ = std::min(
        next_pass_uptime_, uptime + std::max(kRetryInterval, 4 * (uptime - pass_->start_uptime)));
  }
  pass_.reset();
}

}  // namespace haul::cluster
