// Limits the opens that await their replicas. Sessions may have thousands, to cover the trucks'
// round trips, but each one in progress lengthens the queues that every other upload passes. The
// rest wait here, where trucks take turns. See journal/peer-links.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <list>
#include <map>

#include "upload/protocol/ingest.h"

namespace haul::cluster {

class OpenAdmission {
 public:
  // `sink` receives each writer's requests in order, and may call end_opening().
  explicit OpenAdmission(ingest::IngestRequestSink sink) : sink_(std::move(sink)) {}

  void handle_request(ingest::IngestRequest request);
  // The writer has opened, failed or been closed. Further calls do nothing.
  void end_opening(ingest::WriterId writer_id);
  void admit_waiting_writers();

 private:
  struct Truck {
    std::size_t opening_count = 0;
    std::list<ingest::WriterId> waiting_writers;
    bool has_turn = false;  // It is in turns_.
  };
  using Trucks = std::map<std::string, Truck>;

  struct Writer {
    Trucks::iterator truck;
    std::vector<ingest::IngestRequest> held_requests;  // Empty once it is admitted.
  };

  void admit_next_writer(Truck& truck);

  ingest::IngestRequestSink sink_;
  Trucks trucks_;
  absl::flat_hash_map<ingest::WriterId, Writer> writers_;
  std::deque<Trucks::iterator> turns_;
  std::vector<Trucks::iterator> trucks_with_reserve_;  // Each is also in turns_.
  std::size_t opening_count_ = 0;
};

}  // namespace haul::cluster
