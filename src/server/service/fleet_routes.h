// The endpoints of the admin API for orders to trucks, and for other replicated documents.
#pragma once

#include "server/fleet/group_service.h"
#include "server/service/admin_service.h"
#include "server/service/listing_service.h"
#include "server/service/service.h"

namespace haul::server {

// Runs on the ingest thread. The references must outlive it, and it the requests of `admin`.
class FleetRoutes {
 public:
  // Adds its routes to `admin`.
  FleetRoutes(AdminService& admin, fleet::OrderService& orders, fleet::GroupService& groups,
              ListingService& listings, const FleetView& view,
              const tls::CredentialsPtr& credentials, AgentConfigCheck check_agent_config);

 private:
  using Exchange = AdminService::Exchange;

  Expected<> get_spool(const Exchange& exchange);
  Expected<> refresh_spool(const Exchange& exchange);
  Expected<> list_requests(const Exchange& exchange);
  Expected<> create_request(const Exchange& exchange);
  Expected<> create_requests(const Exchange& exchange);
  Expected<> get_request(const Exchange& exchange);
  Expected<> cancel_request(const Exchange& exchange);
  Expected<> get_configuration(const Exchange& exchange);
  Expected<> set_configuration(const Exchange& exchange);
  Expected<> deliver_certificates(const Exchange& exchange);
  [[nodiscard]] Expected<> check_configuration(const std::string& text) const;

  AdminService& admin_;
  fleet::OrderService& orders_;
  fleet::GroupService& groups_;
  ListingService& listings_;
  const FleetView& view_;
  const tls::CredentialsPtr& credentials_;  // A reload replaces the pointer.
  AgentConfigCheck check_agent_config_;
};

}  // namespace haul::server
