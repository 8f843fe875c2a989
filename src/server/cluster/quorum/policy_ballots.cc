#include "server/cluster/quorum/policy_ballots.h"

#include "server/catalog/policy.h"
#include "server/cluster/quorum/durable_state.h"
#include "server/cluster/quorum/join.h"

namespace haul::cluster {
namespace {

constexpr std::size_t kMaxBallotRecordCount = 512;
constexpr int kMaxReservationTryCount = 4;
constexpr Duration kSettlementPollInterval = 100ms;
constexpr Duration kSettlementTimeout = 1min;

// Empty if a higher ballot has taken over.
using BallotResult = std::optional<PolicyRecords>;

Error make_conflict_error() {
  return {
      ErrorCause::kUnavailable,
      "another change, or a read, has taken over from this change; check the result, and repeat "
      "the command"};
}

std::vector<VersionKey> list_record_keys(const PolicyRecords& records) {
  std::vector<VersionKey> keys;
  keys.reserve(records.size());
  for (const catalog::Version& record : records) keys.push_back(record.key);
  return keys;
}

// To the archive, and then to the replicas.
void write_everywhere(Context& context, const catalog::Version& record,
                      const Callback<UploadState>& callback) {
  write_durable_state(context, record.key, record.state,
                      [&context, key = record.key, callback](const Expected<UploadState>& written) {
                        if (!written || context.archive == nullptr) return callback(written);
                        commit_state(context, key, *written,
                                     [written, callback](const Expected<>& result) {
                                       callback(result.and_then([&] { return written; }));
                                     });
                      });
}

// One ballot for all of its records, so that one of two proposers gets them all.
class PolicyBallot : public std::enable_shared_from_this<PolicyBallot> {
 public:
  struct Goal {
    bool accepts = true;
    std::optional<std::string> content;  // Without it, each record keeps its own.
  };

  PolicyBallot(Context& context, PolicyRecords records, Goal goal, Callback<BallotResult> callback)
      : context_(context),
        records_(std::move(records)),
        goal_(std::move(goal)),
        callback_(std::move(callback)) {}

  void prepare_records() {
    for (const catalog::Version& record : records_)
      base_revisions_.push_back(record.state.policy.reserved_revision);
    const std::uint64_t round = catalog::get_policy_round(std::ranges::max(base_revisions_)) + 1;
    const std::uint64_t proposer = context_.random.draw_u64() >> (64 - catalog::kPolicyRoundShift);
    ballot_ = round << catalog::kPolicyRoundShift | (proposer & ~std::uint64_t{1});
    for (catalog::Version& record : records_) record.state.policy.reserved_revision = ballot_;
    write_and_verify(&PolicyBallot::accept_contents);
  }

 private:
  void accept_contents() {
    if (!goal_.accepts) return callback_(std::move(records_));
    // A change that comes too late still settles the records that it has prepared.
    for (std::size_t index = 0; index < records_.size(); ++index)
      is_stale_ |= goal_.content && records_[index].state.policy.revision > base_revisions_[index];
    for (catalog::Version& record : records_) {
      record.state.policy.revision = ballot_;
      if (goal_.content && !is_stale_) record.state.policy.content = *goal_.content;
    }
    write_and_verify(&PolicyBallot::mark_chosen);
  }

  void mark_chosen() {
    for (catalog::Version& record : records_) {
      storage::PolicyState& policy = record.state.policy;
      HAUL_CHECK(policy.revision == ballot_);
      policy.revision = policy.reserved_revision = ballot_ + 1;
    }
    write_records([this] { callback_(is_stale_ ? BallotResult() : std::move(records_)); });
  }

  void write_records(const std::function<void()>& continuation) {
    const auto write_record = [this](std::size_t index, const std::function<void()>& finish_step) {
      write_everywhere(context_, records_[index],
                       [this, index, finish_step](const Expected<UploadState>& written) {
                         if (written) records_[index].state = *written;
                         if (!written) failure_ = written.error();
                         finish_step();
                       });
    };
    Join::run_steps(
        context_, records_.size(), write_record, [self = shared_from_this(), continuation] {
          self->failure_ ? self->callback_(make_unexpected(*self->failure_)) : continuation();
        });
  }

  void write_and_verify(void (PolicyBallot::*continuation)()) {
    write_records([this, continuation] {
      read_policy_records(
          context_, list_record_keys(records_),
          [this, self = shared_from_this(), continuation](const Expected<PolicyRecords>& current) {
            if (!current) return callback_(make_unexpected(current.error()));
            for (std::size_t index = 0; index < records_.size(); ++index) {
              UploadState& state = records_[index].state;
              state = merge_states(state, (*current)[index].state);
              if (state.policy.reserved_revision != ballot_) return callback_(BallotResult());
            }
            (this->*continuation)();
          });
    });
  }

  Context& context_;
  PolicyRecords records_;
  const Goal goal_;
  Callback<BallotResult> callback_;
  std::vector<std::uint64_t> base_revisions_;
  std::uint64_t ballot_ = 0;  // Even; the next number marks it as chosen.
  bool is_stale_ = false;
  std::optional<Error> failure_;
};

// From `first_index` on, a bounded number at a time.
void run_ballots(Context& context, const std::shared_ptr<PolicyRecords>& records,
                 std::size_t first_index, const PolicyBallot::Goal& goal,
                 const Callback<BallotResult>& callback) {
  if (first_index == records->size()) return callback(std::move(*records));
  const std::size_t count = std::min(records->size() - first_index, kMaxBallotRecordCount);
  const auto first = records->begin() + static_cast<std::ptrdiff_t>(first_index);
  const auto run_next = [=, &context](Expected<BallotResult> result) {
    if (!result || !*result) return callback(std::move(result));
    std::ranges::move(**result, first);
    run_ballots(context, records, first_index + count, goal, callback);
  };
  std::make_shared<PolicyBallot>(
      context, PolicyRecords(first, first + static_cast<std::ptrdiff_t>(count)), goal, run_next)
      ->prepare_records();
}

Expected<PolicyRecords> fail_on_conflict(Expected<BallotResult> result) {
  HAUL_TRY(result);
  if (!*result) return make_unexpected(make_conflict_error());
  return std::move(**result);
}

// The ballot that takes over may be that of an abandoned command.
void try_reservation(Context& context, PolicyRecords records, int try_count,
                     Callback<PolicyRecords> callback) {
  auto handle_result = [&context, keys = list_record_keys(records), try_count,
                        callback = std::move(callback)](Expected<BallotResult> result) {
    if (!result || *result || try_count == kMaxReservationTryCount)
      return callback(fail_on_conflict(std::move(result)));
    read_policy_records(
        context, keys, [&context, try_count, callback](Expected<PolicyRecords> current) {
          current ? try_reservation(context, std::move(*current), try_count + 1, callback)
                  : callback(std::move(current));
        });
  };
  run_ballots(context, std::make_shared<PolicyRecords>(std::move(records)), 0, {.accepts = false},
              handle_result);
}

class PolicySettlement : public std::enable_shared_from_this<PolicySettlement> {
 public:
  PolicySettlement(Context& context, PolicyRecords records, Duration idle_timeout,
                   Callback<PolicyRecords> callback)
      : context_(context),
        records_(std::move(records)),
        idle_timeout_(idle_timeout),
        callback_(std::move(callback)) {}

  void check_records() {
    PolicyRecords unsettled;
    std::ranges::copy_if(records_, std::back_inserter(unsettled),
                         [](const auto& record) { return !is_settled(record.state.policy); });
    if (unsettled.empty()) return callback_(std::move(records_));
    if (context_.now >= expiry_time_)
      return callback_(make_error(ErrorCause::kUnavailable, "changes keep running"));
    const auto self = shared_from_this();
    if (context_.now < progress_time_ + idle_timeout_) {
      return call_after(
          context_, kSettlementPollInterval, [self, keys = list_record_keys(unsettled)] {
            read_policy_records(self->context_, keys,
                                std::bind_front(&PolicySettlement::update_records, self));
          });
    }
    run_ballots(context_, std::make_shared<PolicyRecords>(std::move(unsettled)), 0, {},
                [self](Expected<BallotResult> result) {
                  self->progress_time_ = self->context_.now;
                  self->update_records(std::move(result).map([](BallotResult settled) {
                    return std::move(settled).value_or(PolicyRecords());
                  }));
                });
  }

 private:
  void update_records(Expected<PolicyRecords> current) {
    if (!current) {
      return callback_(make_error(current.error().cause, "an unfinished change is undecided: {}",
                                  current.error().message));
    }
    for (catalog::Version& record : *current) {
      UploadState& state =
          std::ranges::lower_bound(records_, record.key, {}, &catalog::Version::key)->state;
      const storage::PolicyState earlier_policy = state.policy;
      state = merge_states(state, record.state);
      if (state.policy != earlier_policy) progress_time_ = context_.now;
    }
    check_records();
  }

  Context& context_;
  PolicyRecords records_;
  const Duration idle_timeout_;
  Callback<PolicyRecords> callback_;
  TimePoint progress_time_ = context_.now;
  const TimePoint expiry_time_ = context_.now + kSettlementTimeout;
};

}  // namespace

// Release 0.3.0 has written its revisions once, and they are below every ballot.
bool is_chosen(const storage::PolicyState& policy) {
  return policy.revision >> catalog::kPolicyRoundShift == 0 || policy.revision % 2 == 1;
}

bool is_settled(const storage::PolicyState& policy) {
  return is_chosen(policy) && policy.reserved_revision <= policy.revision;
}

void read_policy_records(Context& context, const std::vector<VersionKey>& keys,
                         Callback<PolicyRecords> callback) {
  const auto records = std::make_shared<PolicyRecords>();
  for (const VersionKey& key : keys) records->push_back({key});
  const auto select_goal = [records](const VersionKey& key, const UploadState&) {
    return std::ranges::binary_search(*records, key, {}, &catalog::Version::key)
               ? std::optional(SyncGoal::kState)
               : std::nullopt;
  };
  const auto store_states = [records](VersionPage& page) {
    for (ListedVersion& version : page.versions) {
      std::ranges::lower_bound(*records, version.key, {}, &catalog::Version::key)->state =
          std::move(version.committed.state);
    }
  };
  const std::string& first_name = keys.front().name;
  // The range of read_checked_versions() would start after a first key without an upload id.
  const ListRequest request{
      .truck = storage::kPolicyTruck,
      .name_prefix = {first_name.begin(), std::ranges::mismatch(first_name, keys.back().name).in1},
      .after = storage::make_reservation_key(storage::kPolicyTruck,
                                             first_name.substr(0, first_name.size() - 1))};
  visit_checked_pages(context, request, keys.back(), select_goal, store_states,
                      [records, callback = std::move(callback)](const Expected<>& result) {
                        callback(result.map([&] { return std::move(*records); }));
                      });
}

void reserve_policy_records(Context& context, PolicyRecords records,
                            Callback<PolicyRecords> callback) {
  try_reservation(context, std::move(records), 1, std::move(callback));
}

void change_policy_records(Context& context, PolicyRecords records, const std::string& content,
                           Callback<PolicyRecords> callback) {
  run_ballots(context, std::make_shared<PolicyRecords>(std::move(records)), 0, {.content = content},
              [callback = std::move(callback)](Expected<BallotResult> result) {
                callback(fail_on_conflict(std::move(result)));
              });
}

void settle_policy_records(Context& context, PolicyRecords records, Duration idle_timeout,
                           Callback<PolicyRecords> callback) {
  std::make_shared<PolicySettlement>(context, std::move(records), idle_timeout, std::move(callback))
      ->check_records();
}

}  // namespace haul::cluster
