#include "server/exporter/work/index_pass.h"

#include <vector>

#include "server/exporter/core/concurrent_steps.h"
#include "server/exporter/core/operation.h"

namespace haul::exporter {
namespace {

constexpr std::size_t kMaxTruckCount = 16;

// A pass has several copies of the name, and of the object keys that contain it.
std::uint64_t estimate_pass_memory(const storage::UploadRecord& record) {
  return 2 * kKibibyte + 9 * record.key.name.size();
}

class IndexPass final : public Operation<IndexPassResult> {
 public:
  IndexPass(const CatalogParts& parts, storage::ScanQuery query,
            std::function<bool(const std::string&)> is_checkpoint, ResultCallback callback)
      : Operation(std::move(callback)),
        parts_(parts),
        query_(std::move(query)),
        is_checkpoint_(std::move(is_checkpoint)) {}

  void start() {
    parts_.context.store.scan_records(
        query_, parts_.context.defer_callback(bind_success_step(
                    [this](storage::ScanPage page) { handle_page(std::move(page)); })));
  }

 private:
  void handle_page(storage::ScanPage page) {
    for (storage::UploadRecord& record : page.records) {
      const std::string& truck = record.key.truck;
      if (batches_.empty() || batches_.back().truck != truck) {
        const bool is_checkpoint = is_checkpoint_(truck);
        if (!is_checkpoint && !parts_.context.store.find_catalog_root(truck)) continue;
        batches_.push_back({.truck = truck, .is_checkpoint = is_checkpoint});
      }
      batches_.back().records.push_back(std::move(record));
    }
    query_.after = std::move(page.next);
    if (query_.after && has_room()) return start();
    // The last truck may have further records, and one root for all of them costs less than two.
    const std::size_t batch_count = batches_.size() - (query_.after && batches_.size() > 1 ? 1 : 0);
    run_steps(batch_count, kMaxTruckCount, std::bind_front(&IndexPass::pass_truck, this),
              bind_success_step([this, batch_count] {
                batches_.erase(batches_.begin(),
                               batches_.begin() + static_cast<std::ptrdiff_t>(batch_count));
                query_.after ? start() : finish(std::move(result_));
              }));
  }

  [[nodiscard]] bool has_room() const {
    std::size_t record_count = 0;
    std::uint64_t byte_count = 0;
    for (const TruckBatch& batch : batches_) {
      record_count += batch.records.size();
      for (const storage::UploadRecord& record : batch.records)
        byte_count += estimate_pass_memory(record);
    }
    return record_count < kMaxSegmentEntryCount &&
           byte_count < parts_.context.config.max_buffer_bytes;
  }

  void pass_truck(std::size_t index, const Callback<>& callback) {
    const std::string truck = batches_[index].truck;
    if (result_.failed_trucks.contains(truck)) return callback({});
    run_truck_pass(
        parts_, std::move(batches_[index]), [this, truck, callback](const Expected<>& result) {
          if (!result) {
            result_.failed_trucks.insert(truck);
            result_.failure = {result.error().cause,
                               fmt::format("truck {:?}: {}", truck, result.error().message)};
          }
          callback({});
        });
  }

  const CatalogParts parts_;
  storage::ScanQuery query_;
  std::function<bool(const std::string&)> is_checkpoint_;
  std::vector<TruckBatch> batches_;
  IndexPassResult result_;
};

}  // namespace

void run_index_pass(const CatalogParts& parts, storage::ScanQuery query,
                    std::function<bool(const std::string& truck)> is_checkpoint,
                    Callback<IndexPassResult> callback) {
  start_operation<IndexPass>(parts, std::move(query), std::move(is_checkpoint),
                             std::move(callback));
}

}  // namespace haul::exporter
