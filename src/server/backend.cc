#include "server/backend.h"

#include "runtime/thread_disk.h"

namespace haul::server {

Expected<std::unique_ptr<Backend>> Backend::open(runtime::EventLoop& loop, const Settings& settings,
                                                 storage::IngestReplySink reply_sink) {
  std::unique_ptr<Backend> backend(new Backend);
  auto disk = runtime::open_thread_disk(loop, settings.startup.data_directory);
  HAUL_TRY(disk);
  backend->disk_ = std::move(*disk);
  auto store = storage::Store::open(settings.store, *backend->disk_, backend->random_,
                                    runtime::read_clock(), tls::read_system_clock().seconds);
  HAUL_TRY(store);
  backend->store_ = std::move(*store);
  backend->store_task_ = loop.add_task(*backend->store_);
  backend->store_->set_reply_sink(std::move(reply_sink));
  return backend;
}

void Backend::handle_request(storage::IngestRequest request) {
  store_->handle_request(std::move(request));
}

storage::Catalog& Backend::get_catalog() const { return *store_; }

void Backend::apply_settings(const Settings& settings) { store_->reload_config(settings.store); }

void Backend::describe(ServerStatus& status, MetricSet& metrics) const {
  const storage::StorageStatistics statistics = store_->get_statistics();
  add_storage_metrics(statistics, metrics);
  status.unready_cause = statistics.disk_failure;
}

}  // namespace haul::server
