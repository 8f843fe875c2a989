#include "tools/simulation/simulated_truck.h"

#include <algorithm>

namespace haul::simulation {

SimulatedTruck::SimulatedTruck(World& world, TruckConfig config, EventHandler handler)
    : world_(world), handler_(std::move(handler)), host_(world, std::move(config)) {}

void SimulatedTruck::enqueue_file(const SeededFile& file, upload::Priority priority) {
  queue_.push_back({&file, priority});
  if (client_) begin_upload(queue_.back());
}

void SimulatedTruck::kill_process() {
  if (!client_) return;
  for (const QueuedFile& queued : queue_) {
    world_.get_history().uploads[queued.history_index].interval.answered_at = world_.get_time();
  }
  client_.reset();
  host_.kill_process();
}

void SimulatedTruck::start_process() {
  if (client_) return;
  upload::ClientConfig config = host_.start_process();
  client_ = std::make_unique<upload::Client>(
      host_.get_driver(), std::move(config),
      [this](TimePoint, const upload::UploadEvent& event) { handle_event(event); });
  host_.set_client(*client_);
  for (QueuedFile& queued : queue_) begin_upload(queued);
}

void SimulatedTruck::handle_event(const upload::UploadEvent& event) {
  const auto queued = std::ranges::find(queue_, event.id, &QueuedFile::id);
  HAUL_CHECK(queued != queue_.end());
  const SeededFile& file = *queued->file;
  history::Upload& record = world_.get_history().uploads[queued->history_index];
  if (event.kind == upload::EventKind::kOpened || event.kind == upload::EventKind::kCommitted) {
    record.reports.push_back(
        {world_.get_time(), event.committed_offset, event.kind == upload::EventKind::kOpened});
  } else {
    record.interval.answered_at = world_.get_time();
    if (event.kind == upload::EventKind::kCompleted) record.outcome = history::Outcome::kSucceeded;
    queue_.erase(queued);
  }
  handler_(file, event);
}

void SimulatedTruck::begin_upload(QueuedFile& queued) {
  auto& uploads = world_.get_history().uploads;
  queued.history_index = uploads.size();
  const upload::Seal& seal = queued.file->get_seal();
  uploads.push_back(
      {{world_.get_time()}, to_version(queued.file->get_key()), seal.size, to_hex(seal.sha256)});
  queued.id = client_->enqueue_upload(queued.file->create_source(), queued.priority);
  host_.wake();
}

}  // namespace haul::simulation
