#include <spdlog/spdlog.h>

#include "server/exporter/export_queue.h"
#include "server/exporter/index_rebuild.h"
#include "server/exporter/prefix_checksums.h"
#include "server/exporter/target_monitor.h"

namespace haul::exporter {
namespace {

class StoreExporter final : public Exporter {
 public:
  explicit StoreExporter(Context context) : context_(std::move(context)) {
    context_.store.add_observer(
        [this](const storage::UploadRecord& record) { queue_.handle_record_change(record); });
    if (!context_.destinations.target) return;
    context_.store.set_export_reader(std::bind_front(&StoreExporter::read_export, this));
  }

  ~StoreExporter() override {
    if (context_.destinations.cancel_flag) *context_.destinations.cancel_flag = true;
  }

  void process(TimePoint now) override {
    context_.jobs.run_callbacks(now);
    monitor_.process(now);
    rebuild_.process(now);
    if (!context_.statistics.is_rebuilding) queue_.process(now);
  }

  [[nodiscard]] TimePoint get_next_deadline() const override {
    if (context_.jobs.has_callbacks()) return TimePoint{};
    return std::min(monitor_.get_next_deadline(), context_.statistics.is_rebuilding
                                                      ? rebuild_.get_next_deadline()
                                                      : queue_.get_next_deadline());
  }

  [[nodiscard]] ExportStatistics get_statistics() const override { return context_.statistics; }

 private:
  void read_export(const storage::ExportRecord& record, std::uint64_t offset, std::size_t length,
                   storage::Callback<SharedBytes> callback) {
    context_.jobs.submit(
        [target = context_.destinations.target, record, offset, length]() -> Expected<SharedBytes> {
          Expected<SharedBytes> bytes = read_exported_range(*target, record, offset, length);
          if (bytes) return bytes;
          // Eviction needed an external target, so one that is not external now is not mounted.
          if (const Expected<> external = target->check_external(); !external) {
            bytes = make_unexpected(external.error());
          }
          // The upload exists, so a missing object must not read as "not found".
          const bool is_temporary = bytes.error().is_temporary();
          const auto error =
              make_error(is_temporary ? ErrorCause::kUnavailable : ErrorCause::kFailed,
                         "cannot read exported object {} at offset {}: {}", record.key, offset,
                         bytes.error().message);
          // A replica's reply to another server does not carry the cause.
          if (!is_temporary) spdlog::error("{}", error.value().message);
          return error;
        },
        std::move(callback));
  }

  Context context_;
  ExportQueue queue_{context_};
  IndexRebuild rebuild_{context_};
  TargetMonitor monitor_{context_};
};

}  // namespace

std::unique_ptr<Exporter> Exporter::create(const ExportConfig& config, storage::Store& store,
                                           Executor& executor, Destinations destinations,
                                           ReplicaHooks hooks, TimePoint now) {
  return std::make_unique<StoreExporter>(
      Context{config, store, {executor, now}, std::move(destinations), std::move(hooks)});
}

}  // namespace haul::exporter
