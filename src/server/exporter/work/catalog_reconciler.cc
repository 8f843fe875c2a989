#include "server/exporter/work/catalog_reconciler.h"

#include <iterator>
#include <memory>
#include <vector>

#include "server/exporter/core/concurrent_steps.h"
#include "server/exporter/core/operation.h"
#include "server/exporter/work/work_queue.h"

namespace haul::exporter {
namespace {

constexpr std::size_t kMaxKeyCount = 65'536;
constexpr std::size_t kMaxTruckCount = 16;
constexpr std::size_t kMaxLookupCount = 256;
constexpr Duration kRunInterval = 250ms;
constexpr Duration kRetryInterval = 5s;

}  // namespace

void CatalogReconciler::handle_change(const storage::UploadRecord& record) {
  const std::optional<storage::AgedRoot> root =
      parts_.context.store.find_catalog_root(record.key.truck);
  if (!root) return;
  const storage::UploadState& state = record.state;
  const std::uint64_t key_hash = hash_key(record.key);
  if (state == storage::UploadState()) return root_numbers_.set_value(key_hash, 0);
  const bool is_relevant =
      state.catalog_root || (!storage::is_reservation_key(record.key) &&
                             (state.get_lowest_ordinal() <= root->root.highest_ordinal ||
                              state.may_lack_cataloged_seal(root->root)));
  if (!is_relevant || root_numbers_.find_value(key_hash) == root->root.number) return;
  root_numbers_.set_value(key_hash, root->root.number);
  add_change(record.key, state.catalog_root.has_value());
}

void CatalogReconciler::add_change(const upload::VersionKey& key, bool is_whole_truck) {
  const auto [change, is_new] = changes_.try_emplace(key.truck);
  if (is_whole_truck || key_count_ >= kMaxKeyCount) return change->second.clear();
  if (is_new || !change->second.empty()) key_count_ += change->second.insert(key).second ? 1 : 0;
}

TimePoint CatalogReconciler::get_next_deadline() const {
  return changes_.empty() || !parts_.context.archive.is_readable() ? kNever : run_time_;
}

void CatalogReconciler::process(TimePoint now) {
  if (now < get_next_deadline()) return;
  run_time_ = kNever;
  key_count_ = 0;
  const auto changes = std::make_shared<std::vector<Changes::value_type>>(
      std::make_move_iterator(changes_.begin()), std::make_move_iterator(changes_.end()));
  changes_.clear();
  const auto interval = std::make_shared<Duration>(kRunInterval);
  const auto start_truck = [=, this](std::size_t index, const Callback<>& callback) {
    const std::string& truck = (*changes)[index].first;
    reconcile_truck(truck, (*changes)[index].second, [=, this](const Expected<>& result) {
      if (!result && result.error().is_temporary()) {
        *interval = kRetryInterval;
        add_change({truck}, /*is_whole_truck=*/true);
      }
      callback({});
    });
  };
  run_steps(changes->size(), kMaxTruckCount, start_truck, [this, interval](const Expected<>&) {
    run_time_ = parts_.context.jobs.get_time() + *interval;
  });
}

void CatalogReconciler::reconcile_truck(const std::string& truck,
                                        const std::set<upload::VersionKey>& keys,
                                        const Callback<>& callback) {
  if (keys.empty()) {
    return run_index_pass(
        parts_, {.truck = truck}, [](const std::string&) { return false; },
        [callback](const Expected<IndexPassResult>& result) {
          callback(result && result->failure ? make_unexpected(*result->failure)
                                             : get_outcome(result));
        });
  }
  const auto batch = std::make_shared<TruckBatch>(TruckBatch{truck});
  for (const upload::VersionKey& key : keys) batch->records.push_back({key});
  const auto find_record = [this, batch](std::size_t index, const Callback<>& end_step) {
    parts_.context.store.find_record(batch->records[index].key,
                                     [=](Expected<storage::UploadRecord> record) {
                                       if (record) batch->records[index] = std::move(*record);
                                       end_step(get_outcome(record));
                                     });
  };
  run_steps(keys.size(), kMaxLookupCount, find_record,
            parts_.context.defer_callback([this, batch, callback](const Expected<>& result) {
              if (!result) return callback(result);
              std::erase_if(batch->records, [](const storage::UploadRecord& record) {
                return record.state == storage::UploadState();
              });
              run_truck_pass(parts_, std::move(*batch), callback);
            }));
}

}  // namespace haul::exporter
