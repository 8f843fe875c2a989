#include "server/service/fleet_routes.h"

#include "server/service/group_routes.h"

namespace haul::server {
namespace {

Expected<admin::SpoolReport> filter_listing(const admin::ListRequest& request,
                                            const fleet::StoredListing& listing) {
  Expected<admin::SpoolReport> report = fleet::decode_listing(listing);
  HAUL_TRY(report);
  std::erase_if(report->listing.entries, [&](const upload::SpoolEntry& entry) {
    // A truck does not repeat its listing while an open file grows.
    const absl::Time end = entry.state == "open"
                               ? absl::InfiniteFuture()
                               : absl::FromUnixSeconds(entry.modification_unix_seconds);
    return !entry.name.starts_with(request.query.name_prefix) ||
           !request.overlaps_recording(absl::FromUnixSeconds(entry.estimate_start_unix_seconds()),
                                       end);
  });
  return report;
}

// Returns 0 without a readable listing, since a refresh must be able to replace that.
std::uint64_t read_order_version(const Expected<fleet::StoredListing>& listing) {
  const Expected<admin::SpoolReport> report = listing.and_then(fleet::decode_listing);
  const std::uint64_t version = report ? report->listing.order_version : 0;
  return is_plausible_version(version, tls::read_system_clock().seconds) ? version : 0;
}

Expected<std::vector<tls::VerifiedCertificate>> verify_truck_certificates(
    const tls::Credentials& credentials, const std::string& pem) {
  auto certificates = credentials.verify_certificates(pem, "the request body");
  HAUL_TRY(certificates);
  std::set<std::string> trucks;
  for (const auto& [identity, certificate_pem] : *certificates) {
    if (identity.role != tls::Role::kTruck || !trucks.insert(identity.name).second) {
      return make_error(ErrorCause::kInvalidArgument,
                        "the certificate of {} {:?} is repeated or not for a truck",
                        to_string(identity.role), identity.name);
    }
  }
  return certificates;
}

std::string describe_operator(const HttpRequest& request) {
  const auto user = request.headers.find(admin::kUserHeader);
  if (user == request.headers.end()) return request.client->name;
  return fmt::format("{} via {}", user->second.substr(0, admin::kMaxUserSize),
                     request.client->name);
}

}  // namespace

FleetRoutes::FleetRoutes(AdminService& admin, fleet::OrderService& orders,
                         fleet::GroupService& groups, ListingService& listings,
                         const FleetView& view, const tls::CredentialsPtr& credentials,
                         AgentConfigCheck check_agent_config)
    : admin_(admin),
      orders_(orders),
      groups_(groups),
      listings_(listings),
      view_(view),
      credentials_(credentials),
      check_agent_config_(std::move(check_agent_config)) {
  const auto add_route = [this](std::string_view method, std::string_view path, auto handle,
                                bool allows_dispatcher = false) {
    admin_.add_route({method, path, std::bind_front(handle, this), /*needs_certificate=*/true,
                      allows_dispatcher});
  };
  add_route("GET", admin::kSpoolPath, &FleetRoutes::get_spool);
  add_route("POST", admin::kSpoolRefreshPath, &FleetRoutes::refresh_spool,
            /*allows_dispatcher=*/true);
  add_route("GET", admin::kRequestsPath, &FleetRoutes::list_requests);
  add_route("POST", admin::kRequestsPath, &FleetRoutes::create_request, /*allows_dispatcher=*/true);
  add_route("POST", admin::kRequestBatchPath, &FleetRoutes::create_requests,
            /*allows_dispatcher=*/true);
  add_route("GET", admin::kRequestPath, &FleetRoutes::get_request);
  add_route("DELETE", admin::kRequestPath, &FleetRoutes::cancel_request,
            /*allows_dispatcher=*/true);
  add_route("GET", admin::kConfigurationPath, &FleetRoutes::get_configuration);
  add_route("PUT", admin::kConfigurationPath, &FleetRoutes::set_configuration);
  add_route("POST", admin::kCertificatesPath, &FleetRoutes::deliver_certificates);
  add_group_routes(admin_, groups_, std::bind_front(&FleetRoutes::check_configuration, this));
}

Expected<> FleetRoutes::check_configuration(const std::string& text) const {
  if (text.size() > upload::kMaxConfigurationSize) {
    return make_error(ErrorCause::kLimitExceeded, "the configuration has {} bytes; the limit is {}",
                      text.size(), upload::kMaxConfigurationSize);
  }
  return check_agent_config_(text, "the request body");
}

Expected<> FleetRoutes::get_spool(const Exchange& exchange) {
  const auto request = admin::parse_spool_query(exchange.parameters);
  HAUL_TRY(request);
  listings_.find_listing(
      *request->query.truck, [this, request = *request,
                              respond = exchange.respond](Expected<fleet::StoredListing> listing) {
        admin_.run_on_worker([=, listing = std::move(listing)] {
          const auto report = listing.and_then(std::bind_front(filter_listing, request));
          respond(report ? admin::make_json_response(*report)
                         : admin::make_error_response(report.error()));
        });
      });
  return {};
}

Expected<> FleetRoutes::refresh_spool(const Exchange& exchange) {
  const auto truck = admin::parse_truck_parameter(exchange.parameters, /*is_required=*/true);
  HAUL_TRY(truck);
  listings_.find_listing(*truck, [this, truck = *truck, respond = exchange.respond](
                                     Expected<fleet::StoredListing> listing) {
    admin_.run_on_worker([this, truck, respond, listing = std::move(listing)] {
      admin_.post_callback([this, truck, respond, version = read_order_version(listing)] {
        orders_.order_listing(truck, version,
                              admin_.make_json_responder<admin::ListingOrder>(respond));
      });
    });
  });
  return {};
}

Expected<> FleetRoutes::list_requests(const Exchange& exchange) {
  const auto query = admin::parse_requests_query(exchange.parameters);
  HAUL_TRY(query);
  orders_.list_requests(*query, admin_.make_json_responder<admin::RequestPage>(exchange.respond));
  return {};
}

Expected<> FleetRoutes::create_request(const Exchange& exchange) {
  auto record = admin::parse_new_request(exchange.parameters);
  HAUL_TRY(record);
  record->operator_name = describe_operator(exchange.request);
  orders_.create_request(*record,
                         admin_.make_json_responder<admin::RequestRecord>(exchange.respond));
  return {};
}

Expected<> FleetRoutes::create_requests(const Exchange& exchange) {
  auto records = admin::parse_request_batch(exchange.parameters);
  HAUL_TRY(records);
  for (admin::RequestRecord& record : *records)
    record.operator_name = describe_operator(exchange.request);
  orders_.create_requests(
      std::move(*records),
      admin_.make_json_responder<std::vector<Expected<admin::RequestRecord>>>(exchange.respond));
  return {};
}

Expected<> FleetRoutes::get_request(const Exchange& exchange) {
  const auto key = admin::parse_request_key(exchange.parameters);
  HAUL_TRY(key);
  orders_.find_request(*key, admin_.make_json_responder<admin::RequestRecord>(exchange.respond));
  return {};
}

Expected<> FleetRoutes::cancel_request(const Exchange& exchange) {
  const auto key = admin::parse_request_key(exchange.parameters);
  HAUL_TRY(key);
  orders_.cancel_request(*key, admin_.make_json_responder<admin::RequestRecord>(exchange.respond));
  return {};
}

Expected<> FleetRoutes::get_configuration(const Exchange& exchange) {
  const auto truck = admin::parse_truck_parameter(exchange.parameters, /*is_required=*/false);
  HAUL_TRY(truck);
  orders_.find_configuration(*truck,
                             admin_.make_json_responder<admin::Configuration>(exchange.respond));
  return {};
}

Expected<> FleetRoutes::set_configuration(const Exchange& exchange) {
  const auto truck = admin::parse_truck_parameter(exchange.parameters, /*is_required=*/false);
  HAUL_TRY(truck);
  const std::string& text = exchange.request.body;
  HAUL_TRY(check_configuration(text));
  view_.find_configuration_version(
      *truck, [this, truck = *truck, text, respond = exchange.respond](std::uint64_t version) {
        const auto callback = admin_.make_json_responder<admin::Configuration>(respond);
        truck.empty() ? groups_.set_fleet_configuration(text, version, callback)
                      : orders_.set_configuration(truck, text, version, callback);
      });
  return {};
}

Expected<> FleetRoutes::deliver_certificates(const Exchange& exchange) {
  HAUL_TRY(admin::parse_status_request(exchange.parameters));
  admin_.run_on_worker([this, exchange, credentials = credentials_] {
    auto certificates = verify_truck_certificates(*credentials, exchange.request.body);
    if (!certificates) return exchange.respond(admin::make_error_response(certificates.error()));
    admin_.post_callback(
        [this, respond = exchange.respond, certificates = std::move(*certificates)] {
          orders_.deliver_certificates(
              certificates, admin_.make_json_responder<admin::CertificateDelivery>(respond));
        });
  });
  return {};
}

}  // namespace haul::server
