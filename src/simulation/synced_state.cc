#include "simulation/synced_state.h"

#include <algorithm>

#include "base/random.h"
#include "storage/store.h"

namespace haul::simulation {
namespace {

class RecoveredStore {
 public:
  Expected<> open(const storage::SimulatedDisk& original) {
    disk_.restore_snapshot(*original.take_snapshot());
    auto store = storage::Store::open({.scrub_bytes_per_second = 0}, disk_, random_, now_, 0);
    HAUL_TRY(store);
    store_ = std::move(*store);
    return {};
  }

  // Runs the store until the callback that `start` passes to it has been called.
  template <typename Value, typename Start>
  Expected<Value> await_result(Start start) {
    std::optional<Expected<Value>> result;
    start(*store_, [&](Expected<Value> value) { result = std::move(value); });
    while (!result) {
      now_ = std::max(now_, std::min(disk_.get_next_deadline(), store_->get_next_deadline()));
      HAUL_CHECK(now_ != kNever);
      disk_.process(now_);
      store_->process(now_);
    }
    return std::move(*result);
  }

 private:
  TimePoint now_{};
  SeededRandom random_{0};
  storage::SimulatedDisk disk_{0};
  std::unique_ptr<storage::Store> store_;
};

}  // namespace

Expected<SyncedPrefix> find_synced_prefix(const storage::SimulatedDisk& disk,
                                          const SeededFile& file, std::uint64_t first_offset) {
  RecoveredStore recovered;
  HAUL_TRY(recovered.open(disk));
  const storage::UploadIdentity& identity = file.get_identity();
  const auto entry = recovered.await_result<storage::CatalogEntry>([&](auto& store, auto callback) {
    store.find_version({identity.truck, identity.name, identity.sha256, true}, callback);
  });
  if (!entry) return SyncedPrefix{};
  std::uint64_t offset = std::min(first_offset, entry->committed_offset);
  while (offset < entry->committed_offset) {
    const auto data = recovered.await_result<SharedBytes>(
        [&](auto& store, auto callback) { store.read_data(*entry, offset, callback); });
    if (!data || !file.has_bytes(offset, data->view)) return SyncedPrefix{offset, false};
    offset += data->size();
  }
  return SyncedPrefix{offset, entry->is_complete()};
}

}  // namespace haul::simulation
