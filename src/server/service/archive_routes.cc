#include "server/service/archive_routes.h"

#include "server/api/archive_protocol.h"
#include "server/api/parameter_reader.h"

namespace haul::server {
namespace {

using Members = std::vector<catalog::MemberReport>;
using Planner = std::function<Expected<catalog::ArchiveRegister>(const Members&)>;

class ArchiveRoutes {
 public:
  ArchiveRoutes(Backend& backend, std::string server_name)
      : backend_(backend), server_name_(std::move(server_name)) {}

  Expected<> get_status(const AdminService::Exchange& exchange) const {
    HAUL_TRY(admin::ParameterReader(exchange.parameters).finish_reading());
    return query_members({}, [respond = exchange.respond](const Members& members) {
      respond(admin::make_archive_response(members));
    });
  }

  Expected<> move_archive(const AdminService::Exchange& exchange) const {
    HAUL_TRY(admin::ParameterReader(exchange.parameters).finish_reading());
    return change_register(catalog::plan_move, exchange.respond);
  }

  Expected<> start_verification(const AdminService::Exchange& exchange) const {
    const Expected<bool> accepts_loss = admin::parse_verification_request(exchange.parameters);
    HAUL_TRY(accepts_loss);
    return change_register(
        [=](const Members& members) { return catalog::plan_verification(members, *accepts_loss); },
        exchange.respond);
  }

  Expected<> list_objects(const AdminService::Exchange& exchange) const {
    const Expected<catalog::ObjectQuery> query = admin::parse_object_query(exchange.parameters);
    HAUL_TRY(query);
    backend_.list_truck_objects(*query, [respond = exchange.respond](
                                            const Expected<catalog::ObjectPage>& page) {
      respond(page ? admin::make_object_response(*page) : admin::make_error_response(page.error()));
    });
    return {};
  }

 private:
  Expected<> change_register(const Planner& plan, const HttpResponder& respond) const {
    // Planning again succeeds only if every member has stored the register.
    const auto confirm_change = [plan, respond](const Members& members) {
      const auto result = plan(members);
      respond(result ? admin::make_archive_response(members)
                     : admin::make_error_response(result.error()));
    };
    return query_members({}, [=, this](const Members& members) {
      const Expected<> result = plan(members).and_then([&](const catalog::ArchiveRegister& next) {
        return query_members({next}, confirm_change);
      });
      if (!result) respond(admin::make_error_response(result.error()));
    });
  }

  Expected<> query_members(const ArchiveQuery& query,
                           const std::function<void(const Members&)>& callback) const {
    if (backend_.make_archive_report().location_name.empty()) {
      return make_error(ErrorCause::kInvalidArgument, "this server has no export target");
    }
    std::vector<std::string> names;
    if (backend_.is_single()) {
      names = {server_name_};
    } else if (const auto placement = backend_.get_placement()) {
      for (const cluster::ServerEntry& server : placement->get_map().servers) {
        if (server.is_in_service()) names.push_back(server.name);
      }
    } else {
      return make_error(ErrorCause::kUnavailable, "the cluster map is not known yet");
    }
    backend_.merge_archive_register(query.archive_register, [=, this](const Expected<>& result) {
      std::vector<std::string> peers = names;
      std::erase(peers, server_name_);
      backend_.send_query(
          peers, encode_tagged(PeerQuery{query}), [=, this](const cluster::QueryAnswers& answers) {
            Members members;
            for (const std::string& name : names) {
              members.push_back({name, decode_answer<catalog::ArchiveReport>(answers, name)});
              if (name == server_name_ && result) {
                members.back().report = backend_.make_archive_report();
              }
            }
            callback(members);
          });
    });
    return {};
  }

  Backend& backend_;
  std::string server_name_;
};

}  // namespace

void add_archive_routes(AdminService& admin, Backend& backend, const std::string& server_name) {
  const auto routes = std::make_shared<ArchiveRoutes>(backend, server_name);
  admin.add_route(
      {"GET", admin::kArchivePath, std::bind_front(&ArchiveRoutes::get_status, routes)});
  admin.add_route(
      {"GET", admin::kArchiveObjectsPath, std::bind_front(&ArchiveRoutes::list_objects, routes)});
  admin.add_route(
      {"POST", admin::kArchiveMovePath, std::bind_front(&ArchiveRoutes::move_archive, routes)});
  admin.add_route({"POST", admin::kArchiveVerificationPath,
                   std::bind_front(&ArchiveRoutes::start_verification, routes)});
}

void answer_archive_query(Backend& backend, const ArchiveQuery& query, QueryResponder respond) {
  backend.merge_archive_register(
      query.archive_register, [&backend, respond = std::move(respond)](const Expected<>& result) {
        if (result) respond(encode_tagged(backend.make_archive_report()));
      });
}

}  // namespace haul::server
