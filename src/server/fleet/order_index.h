// The documents that each truck must receive, for the packet threads.
#pragma once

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
  // A group configuration that would replace the held one first needs a confirmation, since this
  // server may lack a write. The other configurations wait with it.
  [[nodiscard]] std::vector<upload::TruckDocumentPtr> list_documents(
      const std::string& truck, const upload::HeldVersions& held_versions = {}) const;
  // By truck: the held version of each group configuration that waits for a confirmation.
  using ConfirmationRequests = std::map<std::string, std::uint64_t>;
  [[nodiscard]] ConfirmationRequests take_confirmation_requests();
  // Call it after a read of the groups from a majority that began after
  // take_confirmation_requests(). If that has failed, the requests wait for the next one.
  void finish_confirmation(const ConfirmationRequests& requests, bool is_success);
  [[nodiscard]] std::vector<upload::DocumentVersion> list_latest_versions(
      const std::string& truck) const;
  // Adds the latest versions, and corrects what the truck cannot know about its configurations.
  void annotate_truck(admin::TruckStatus& truck) const;
  [[nodiscard]] const GroupIndex& get_groups() const { return groups_; }
  void set_time(std::int64_t unix_seconds) { groups_.set_time(unix_seconds); }

 private:
  struct Request {
    admin::RequestRecord record;
    bool is_open = false;
  };
  using OpenRequests = std::map<std::uint64_t, Request>;  // The oldest first, with expired ones.

  // The caller of these two holds the mutex.
  [[nodiscard]] std::uint64_t get_released_version(const OrderKey& key) const;
  void add_group_document(const std::string& truck, const upload::HeldVersions& held_versions,
                          std::vector<upload::TruckDocumentPtr>& documents) const;
  void annotate_group_report(admin::TruckStatus& truck) const;
  void publish_order(const OrderKey& key, const Document& document);
  void publish_requests(const std::string& truck);

  GroupIndex groups_;
  mutable std::mutex mutex_;
  // By truck. Those of the fleet are under the empty name.
  std::map<std::string, std::map<upload::DocumentKind, upload::TruckDocumentPtr>> documents_;
  std::map<std::string, std::map<upload::DocumentKind, std::uint64_t>> latest_versions_;
  std::map<std::pair<std::string, upload::DocumentKind>, std::string> warnings_;
  std::map<std::string, OpenRequests> requests_;
  mutable ConfirmationRequests confirmation_requests_;
  // By truck: the held version, and the one that may replace it once.
  mutable std::map<std::string, std::pair<std::uint64_t, std::uint64_t>> confirmations_;
  bool is_suspended_ = false;
};

}  // namespace haul::fleet
