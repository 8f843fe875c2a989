// Keeps each truck's last spool listing on the disks of its replicas.
#pragma once

#include <mutex>
#include <set>

#include "os/runtime/worker_pool.h"
#include "server/fleet/truck_registry.h"
#include "server/service/peer_query.h"

namespace haul::server {

// Use it on the thread of `loop`, which must outlive it and must not run after its destruction.
class ListingService {
 public:
  using ListingCallback = std::function<void(Expected<fleet::StoredListing>)>;

  ListingService(runtime::EventLoop& loop, std::filesystem::path directory, Peers peers,
                 TruckRegistry& trucks)
      : loop_(loop), directory_(std::move(directory)), peers_(std::move(peers)), trucks_(trucks) {}

  // Thread-safe. As upload::ServerHooks::accept_document.
  bool accept_document(const std::string& truck, upload::TruckDocument document);
  // The latest that any replica has. Fails with kNotFound if the truck has reported none.
  void find_listing(const std::string& truck, ListingCallback callback);
  // Stores the listing that `server` has, unless this server's is as new.
  void copy_listing(const std::string& server, const std::string& truck,
                    std::function<void(bool has_answer)> callback);
  // In the background, deletes the listings of silent trucks and the old names in their reports,
  // which may be those of erased files. See TruckRegistry::kNameRetentionSeconds.
  void start_name_expiry();
  void answer_query(ListingQuery query, QueryResponder respond);

 private:
  // Returns false if too many bytes, or listings of this truck, wait for the disk.
  bool start_save(fleet::StoredListing listing);
  // These three run on the worker. A listing that cannot be read has the time 0.
  [[nodiscard]] fleet::StoredListing load_header(const std::string& truck) const;
  void merge_listing(fleet::StoredListing listing, bool is_arrival);
  void expire_listings();
  void start_load(const std::string& truck, ListingCallback callback);

  runtime::EventLoop& loop_;
  std::filesystem::path directory_;
  Peers peers_;
  TruckRegistry& trucks_;
  std::mutex mutex_;  // For the next two.
  std::size_t unsaved_bytes_ = 0;
  std::multiset<std::string> unsaved_trucks_;
  bool has_save_failed_ = false;  // Only the worker uses it.
  runtime::WorkerPool file_pool_{1, "haul-listings"};
};

}  // namespace haul::server
