#include "server/service/policy_routes.h"

#include <spdlog/spdlog.h>

#include "server/api/parameter_reader.h"
#include "server/api/policy_protocol.h"

namespace haul::server {
namespace {

using Exchange = AdminService::Exchange;
using Holds = std::vector<catalog::Hold>;

class PolicyRoutes {
 public:
  PolicyRoutes(AdminService& admin, catalog::Policy& policy) : admin_(admin), policy_(policy) {}

  Expected<> list_holds(const Exchange& exchange) const {
    const auto case_id = admin::parse_case_request(exchange.parameters);
    HAUL_TRY(case_id);
    policy_.list_holds([case_id = *case_id,
                        respond = make_responder(admin::make_holds_response, exchange)](
                           Expected<Holds> holds) {
      if (holds && case_id) {
        std::erase_if(*holds, [&](const catalog::Hold& hold) { return hold.case_id != case_id; });
      }
      respond(std::move(holds));
    });
    return {};
  }

  Expected<> add_hold(const Exchange& exchange) const {
    QueryParameters parameters = exchange.parameters;
    const auto condition = admin::extract_change_condition(parameters, /*needs_tag=*/false);
    HAUL_TRY(condition);
    Expected<catalog::Hold> hold = admin::parse_hold_request(std::move(parameters));
    HAUL_TRY(hold);
    if (condition->is_reservation) {
      policy_.reserve_hold(*hold, make_responder(admin::make_reservation_response, exchange));
      return {};
    }
    hold->operator_name = exchange.request.client->name;
    spdlog::info("{:?} adds a hold on truck {:?} for case {:?}", hold->operator_name, hold->truck,
                 hold->case_id);
    policy_.add_hold(std::move(*hold), condition->expected_tag,
                     make_responder(admin::make_hold_response, exchange));
    return {};
  }

  Expected<> release_holds(const Exchange& exchange) const {
    QueryParameters parameters = exchange.parameters;
    const auto condition = admin::extract_change_condition(parameters, /*needs_tag=*/true);
    HAUL_TRY(condition);
    const auto case_id = admin::parse_release_request(std::move(parameters));
    HAUL_TRY(case_id);
    if (condition->is_reservation) {
      policy_.reserve_release(*case_id, make_responder(admin::make_reservation_response, exchange));
      return {};
    }
    spdlog::info("{:?} releases the holds of case {:?}", exchange.request.client->name, *case_id);
    policy_.release_holds(*case_id, condition->expected_tag,
                          make_responder(admin::make_holds_response, exchange));
    return {};
  }

  Expected<> get_retention(const Exchange& exchange) const {
    HAUL_TRY(admin::ParameterReader(exchange.parameters).finish_reading());
    policy_.get_retention(make_responder(admin::make_retention_response, exchange));
    return {};
  }

  Expected<> set_retention(const Exchange& exchange) const {
    QueryParameters parameters = exchange.parameters;
    const auto condition = admin::extract_change_condition(parameters, /*needs_tag=*/true);
    HAUL_TRY(condition);
    auto rules = admin::parse_retention_request(std::move(parameters), exchange.request.body);
    HAUL_TRY(rules);
    if (condition->is_reservation) {
      policy_.reserve_retention(make_responder(admin::make_reservation_response, exchange));
      return {};
    }
    rules->operator_name = exchange.request.client->name;
    spdlog::info("{:?} sets {} retention rules", rules->operator_name, rules->rules.size());
    policy_.set_retention(std::move(*rules), condition->expected_tag,
                          make_responder(admin::make_retention_response, exchange));
    return {};
  }

 private:
  template <typename Value>
  catalog::Callback<Value> make_responder(HttpResponse (*make_response)(const Value&),
                                          const Exchange& exchange) const {
    return [&service = admin_, make_response, respond = exchange.respond](Expected<Value> result) {
      service.run_on_worker([make_response, respond, result = std::move(result)] {
        respond(result ? make_response(*result) : admin::make_error_response(result.error()));
      });
    };
  }

  AdminService& admin_;
  catalog::Policy& policy_;
};

}  // namespace

void add_policy_routes(AdminService& admin, catalog::Policy& policy) {
  const PolicyRoutes routes(admin, policy);
  admin.add_route({"GET", admin::kHoldsPath, std::bind_front(&PolicyRoutes::list_holds, routes)});
  admin.add_route({"POST", admin::kHoldsPath, std::bind_front(&PolicyRoutes::add_hold, routes),
                   /*needs_certificate=*/true, /*allows_dispatcher=*/true});
  admin.add_route(
      {"DELETE", admin::kHoldsPath, std::bind_front(&PolicyRoutes::release_holds, routes)});
  admin.add_route(
      {"GET", admin::kRetentionPath, std::bind_front(&PolicyRoutes::get_retention, routes)});
  admin.add_route(
      {"PUT", admin::kRetentionPath, std::bind_front(&PolicyRoutes::set_retention, routes)});
}

}  // namespace haul::server
