#include "server/service/group_routes.h"

namespace haul::server {

void add_group_routes(AdminService& admin, fleet::GroupService& groups,
                      ConfigurationCheck check_configuration) {
  using Exchange = AdminService::Exchange;
  using Layers = fleet::GroupService::Layers;
  admin.add_route({"GET", admin::kLabelsPath, [&](const Exchange& exchange) {
                     return admin::parse_labels_query(exchange.parameters).map([&](auto query) {
                       groups.list_labels(
                           query, admin.make_json_responder<admin::LabelPage>(exchange.respond));
                     });
                   }});
  admin.add_route({"PUT", admin::kLabelsPath, [&](const Exchange& exchange) {
                     return admin::parse_label_change(exchange.parameters).map([&](auto change) {
                       groups.change_labels(
                           change, admin.make_json_responder<admin::LabelPage>(exchange.respond));
                     });
                   }});
  admin.add_route({"GET", admin::kGroupsPath, [&](const Exchange& exchange) {
                     return admin::parse_status_request(exchange.parameters).map([&] {
                       groups.list_layers(admin.make_json_responder<Layers>(exchange.respond));
                     });
                   }});
  admin.add_route(
      {"PUT", admin::kGroupsPath,
       [&, check = std::move(check_configuration)](const Exchange& exchange) -> Expected<> {
         Expected<admin::GroupLayer> layer = admin::parse_group_layer(exchange.parameters);
         HAUL_TRY(layer);
         layer->text = exchange.request.body;
         HAUL_TRY(check(layer->text));
         groups.set_layer(*layer, admin.make_json_responder<Layers>(exchange.respond));
         return {};
       }});
}

}  // namespace haul::server
