// Everything that a server knows about trucks apart from their uploads, and orders from them.
#pragma once

#include "server/fleet/group_service.h"
#include "server/fleet/order_gate.h"
#include "server/fleet/rollout_monitor.h"
#include "server/service/backend.h"
#include "server/service/document_service.h"
#include "server/service/fleet_view.h"
#include "server/service/listing_service.h"
#include "server/service/refill_service.h"
#include "server/service/report_service.h"

namespace haul::server {

// Use it on the thread of `loop`, which must not run after its destruction.
class FleetService final : private Task {
 public:
  struct Hooks {
    FleetView::StatusCollector collect_status;
    std::function<void()> handle_access_change;
    // `truck` is empty for all.
    std::function<void(const std::string& truck)> handle_order_change;
  };

  // Blocks while it reads its files. `loop` and `backend` must outlive it.
  FleetService(runtime::EventLoop& loop, Backend& backend,
               const std::filesystem::path& data_directory, std::string server_name, Hooks hooks);

  [[nodiscard]] fleet::AccessControl& get_access() { return access_; }
  [[nodiscard]] bool has_pending_document_save() const { return documents_.has_pending_save(); }
  [[nodiscard]] const std::optional<Error>& get_document_error() const {
    return documents_.get_error();
  }
  [[nodiscard]] bool has_all_orders() { return documents_.get_replicator().is_current(); }
  [[nodiscard]] bool is_refilling() const { return refill_.count_pending_peers() > 0; }
  [[nodiscard]] fleet::OrderService& get_orders() { return orders_; }
  [[nodiscard]] fleet::GroupService& get_groups() { return groups_; }
  [[nodiscard]] ListingService& get_listings() { return listings_; }
  [[nodiscard]] const FleetView& get_view() const { return view_; }
  // Without this server.
  [[nodiscard]] std::vector<std::string> list_replicas(const std::string& truck) const;
  // These two are thread-safe.
  [[nodiscard]] TruckRegistry& get_trucks() { return trucks_; }
  [[nodiscard]] const fleet::OrderIndex& get_order_index() const { return order_index_; }

  // Blocks.
  void save_reports() { reports_.save_snapshot(); }

 private:
  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override { return kNever; }
  [[nodiscard]] std::optional<std::vector<std::string>> list_peers() const;
  [[nodiscard]] fleet::ServerRoles list_roles(std::vector<std::string> peers) const;
  [[nodiscard]] bool has_replica_majority(const std::set<std::string>& servers) const;
  void update_clock();
  void connect_revocation_store();
  void update_revocation_store();
  void update_groups();
  void update_peers();
  void answer_query(Bytes request, QueryResponder respond);
  void handle_document_change(const fleet::Document& document);
  void publish_document(const fleet::Document& document);
  void expire_orders(tls::UnixTime now);

  Backend& backend_;
  std::string server_name_;
  Hooks hooks_;
  Peers peers_;
  std::shared_ptr<const cluster::Placement> placement_;  // As of the last update_peers().
  tls::UnixTime last_expiry_time_ = 0;  // 0 while no majority of the clocks agrees.
  tls::UnixTime last_name_expiry_time_ = 0;
  std::uint64_t revocation_change_count_ = 0;  // As of the last pass of the archive.
  bool has_logged_clock_offset_ = false;
  SecureRandom random_;
  TruckRegistry trucks_;
  fleet::OrderIndex order_index_;
  DocumentService documents_;
  fleet::OrderGate order_gate_;
  fleet::AccessControl access_;
  fleet::OrderService orders_;
  fleet::GroupService groups_;
  fleet::RolloutMonitor rollouts_;
  ListingService listings_;
  ReportService reports_;
  RefillService refill_;
  FleetView view_;
  runtime::EventLoop::Registration placement_task_;
  runtime::EventLoop::Registration access_task_;
  runtime::EventLoop::Registration order_gate_task_;
  runtime::EventLoop::Registration clock_timer_;
  runtime::EventLoop::Registration group_timer_;
};

}  // namespace haul::server
