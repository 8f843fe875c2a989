#include "server/cluster/quorum/open_admission.h"

namespace haul::cluster {
namespace {

// Enough for small files to share their syncs.
constexpr std::size_t kMaxOpeningCount = 96;
// A truck may always have this many, so neither a flood nor a truck without a quorum stops it.
constexpr std::size_t kReservedOpeningCount = 1;

}  // namespace

void OpenAdmission::handle_request(ingest::IngestRequest request) {
  const auto* open = std::get_if<ingest::OpenRequest>(&request.body);
  if (open == nullptr || open->priority > 0) {
    const auto writer = writers_.find(request.writer_id);
    if (writer == writers_.end() || writer->second.held_requests.empty())
      return sink_(std::move(request));
    return writer->second.held_requests.push_back(std::move(request));
  }
  const Trucks::iterator position = trucks_.try_emplace(open->key.truck).first;
  Truck& truck = position->second;
  Writer& writer = writers_[request.writer_id] = {position};
  if (truck.waiting_writers.empty() && (truck.opening_count < kReservedOpeningCount ||
                                        (turns_.empty() && opening_count_ < kMaxOpeningCount))) {
    ++truck.opening_count;
    ++opening_count_;
    return sink_(std::move(request));
  }
  truck.waiting_writers.push_back(request.writer_id);
  writer.held_requests.push_back(std::move(request));
  if (!std::exchange(truck.has_turn, true)) turns_.push_back(position);
}

void OpenAdmission::end_opening(ingest::WriterId writer_id) {
  const auto writer = writers_.extract(writer_id);
  if (!writer) return;
  HAUL_CHECK(writer.mapped().held_requests.empty());
  const Trucks::iterator position = writer.mapped().truck;
  Truck& truck = position->second;
  --opening_count_;
  if (--truck.opening_count < kReservedOpeningCount && truck.has_turn)
    trucks_with_reserve_.push_back(position);
  if (truck.opening_count == 0 && !truck.has_turn) trucks_.erase(position);
}

void OpenAdmission::admit_waiting_writers() {
  while (!trucks_with_reserve_.empty() || (!turns_.empty() && opening_count_ < kMaxOpeningCount)) {
    if (!trucks_with_reserve_.empty()) {
      Truck& truck = trucks_with_reserve_.back()->second;
      trucks_with_reserve_.pop_back();
      if (truck.opening_count < kReservedOpeningCount) admit_next_writer(truck);
      continue;
    }
    const Trucks::iterator position = turns_.front();
    turns_.pop_front();
    Truck& truck = position->second;
    if (!truck.waiting_writers.empty()) {
      turns_.push_back(position);
      admit_next_writer(truck);
    } else if (truck.opening_count == 0) {
      trucks_.erase(position);
    } else {
      truck.has_turn = false;
    }
  }
}

void OpenAdmission::admit_next_writer(Truck& truck) {
  if (truck.waiting_writers.empty()) return;
  const ingest::WriterId writer_id = truck.waiting_writers.front();
  truck.waiting_writers.pop_front();
  ++truck.opening_count;
  ++opening_count_;
  for (ingest::IngestRequest& request : std::exchange(writers_.at(writer_id).held_requests, {})) {
    sink_(std::move(request));
  }
}

}  // namespace haul::cluster
