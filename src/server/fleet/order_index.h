// The documents that each truck must receive, for the packet threads.
#pragma once

#include <atomic>
#include <mutex>

#include "server/api/protocol.h"
#include "server/fleet/group_index.h"
#include "server/fleet/order_documents.h"

namespace haul::fleet {

// Thread-safe.
class OrderIndex {
 public:
  // Call it for each document of the table, and after each change. Returns the truck whose
  // documents have changed, which is empty for all.
  std::optional<std::string> update_document(const Document& document, std::int64_t unix_seconds);
  // Only list_latest_versions() includes it, until update_document().
  void add_unsynced_order(const OrderKey& key, std::uint64_t version);
  // Until expire_requests(), a truck whose requests depend on the time is sent no list of them.
  void suspend_requests();
  // Also restores those that `table` still has, after the clock was set back. Returns the trucks
  // whose documents have changed.
  std::vector<std::string> expire_requests(const DocumentTable& table, std::int64_t unix_seconds);
  [[nodiscard]] std::vector<upload::TruckDocumentPtr> list_documents(
      const std::string& truck) const;
  [[nodiscard]] std::vector<upload::DocumentVersion> list_latest_versions(
      const std::string& truck) const;
  // Adds the latest versions, and corrects what the truck cannot know about its configurations.
  void annotate_truck(admin::TruckStatus& truck) const;
  [[nodiscard]] const GroupIndex& get_groups() const { return groups_; }
  // No truck is sent the configuration of its groups while this server may be behind, since no
  // version orders those. Returns true if that has just ended.
  bool set_groups_current(bool is_current) {
    return !has_current_groups_.exchange(is_current) && is_current;
  }

 private:
  struct Request {
    admin::RequestRecord record;
    bool is_open = false;
  };
  using OpenRequests = std::map<std::uint64_t, Request>;  // The oldest first, with expired ones.

  void publish_order(const OrderKey& key, const Document& document);
  void publish_requests(const std::string& truck);

  GroupIndex groups_;
  std::atomic<bool> has_current_groups_ = false;
  mutable std::mutex mutex_;
  // By truck. Those of the fleet are under the empty name.
  std::map<std::string, std::map<upload::DocumentKind, upload::TruckDocumentPtr>> documents_;
  std::map<std::string, std::map<upload::DocumentKind, std::uint64_t>> latest_versions_;
  std::map<std::pair<std::string, upload::DocumentKind>, std::string> warnings_;
  std::map<std::string, OpenRequests> requests_;
  bool is_suspended_ = false;
};

}  // namespace haul::fleet
