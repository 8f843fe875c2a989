#include "truck/agent/spool/remover.h"

#include "truck/agent/core/spool_path.h"

namespace haul::agent {

void Remover::set_file_system(std::shared_ptr<SpoolFileSystem> file_system, bool detects_writers) {
  file_system_ = std::move(file_system);
  detects_writers_ = detects_writers;
}

Remover::Request Remover::remove_file(Removal removal, Handler handler) {
  auto request = std::make_shared<Handler>(std::move(handler));
  add_to_batch(get_directory(removal.path), [&](Batch& batch) {
    batch.device = removal.version.stat.device;
    batch.removals.push_back(std::move(removal));
    batch.removal_handlers.push_back(request);
  });
  return request;
}

Remover::Request Remover::restore_quarantine(const std::string& directory, Handler handler) {
  auto request = std::make_shared<Handler>(std::move(handler));
  add_to_batch(directory, [&](Batch& batch) {
    batch.searches_directory = true;
    batch.end_handlers.push_back(request);
  });
  return request;
}

void Remover::retire_record(std::uint64_t number, bool has_saved_file) {
  instances_.claim_record(number, [] {});
  add_to_batch(get_directory(instances_.get_record(number).path),
               [&](Batch& batch) { batch.retired_records.emplace_back(number, has_saved_file); });
}

void Remover::request_sync(const std::string& directory, std::uint64_t device, TimePoint now) {
  add_to_batch(directory, [&](Batch& batch) {
    batch.device = device;
    batch.first_sync_request_time = std::min(batch.first_sync_request_time, now);
  });
}

Remover::Request Remover::wait_for_sync(const std::string& directory, TimePoint time,
                                        Handler handler) {
  const auto entry = batches_.find(directory);
  if (entry == batches_.end()) return nullptr;
  for (Batch* batch : {&entry->second.next, &entry->second.running}) {
    if (time < batch->first_sync_request_time) continue;
    auto request = std::make_shared<Handler>(std::move(handler));
    batch->end_handlers.push_back(request);
    return request;
  }
  return nullptr;
}

void Remover::add_to_batch(const std::string& directory, const std::function<void(Batch&)>& add) {
  const auto [entry, is_idle] = batches_.try_emplace(directory);
  add(entry->second.next);
  if (is_idle) start_batch(directory);
}

void Remover::start_batch(const std::string& directory) {
  Batch& batch = batches_.at(directory).running = std::exchange(batches_.at(directory).next, {});
  if (batch.removals.empty() && !batch.searches_directory && batch.retired_records.empty() &&
      batch.first_sync_request_time == kNever) {
    batches_.erase(directory);
    return;
  }
  // The report then names every file that is still in quarantine.
  const auto is_in_directory = [directory](const std::string& path) {
    return get_directory(path) == directory;
  };
  batch.searches_directory |= std::ranges::any_of(unrestored_paths_, is_in_directory);
  const auto report = std::make_shared<RemovalReport>();
  const auto readings = std::make_shared<VolumeReadings>();
  auto job = [report, readings, file_system = file_system_, directory,
              volumes = batch.retired_records.empty() ? std::set<std::string>()
                                                      : volumes_.list_directories(directory),
              removals = std::exchange(batch.removals, {}), detects_writers = detects_writers_,
              searches_directory = batch.searches_directory] {
    *report = remove_files(*file_system, directory, removals, detects_writers, searches_directory);
    *readings = read_volumes(*file_system, volumes);
  };
  jobs_.make_executor(JobPurpose::kRemove, batch.device, 0)(
      std::move(job), [this, report, readings, directory, is_in_directory] {
        for (const auto& [volume, identity] : *readings) volumes_.handle_reading(volume, identity);
        std::erase_if(unrestored_paths_, is_in_directory);
        finish_batch(std::exchange(batches_.at(directory).running, {}), *report);
        start_batch(directory);
      });
}

void Remover::finish_batch(const Batch& batch, const RemovalReport& report) {
  unrestored_paths_.insert(report.unrestored_paths.begin(), report.unrestored_paths.end());
  for (const auto& [number, has_saved_file] : batch.retired_records)
    instances_.release_record(number);
  volumes_.hold_records();
  for (const auto& [number, has_saved_file] : batch.retired_records) {
    if (instances_.is_claimed(number)) continue;
    has_saved_file ? instances_.erase_record(number) : instances_.erase_missing_record(number);
  }
  for (std::size_t index = 0; index < report.results.size(); ++index) {
    if (const Request handler = batch.removal_handlers[index].lock()) {
      (*handler)(report.results[index]);
    }
  }
  if (report.has_restored_file) ++restoration_count_;
  Expected<bool> restoration = report.has_restored_file;
  if (report.restore_error) restoration = make_unexpected(*report.restore_error);
  for (const auto& request : batch.end_handlers) {
    if (const Request handler = request.lock()) (*handler)(restoration);
  }
}

}  // namespace haul::agent
