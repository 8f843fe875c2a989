#include "server/service/fleet_view.h"

#include <algorithm>
#include <variant>

#include "server/service/metrics.h"

namespace haul::server {
namespace {

// The trucks of one page come from all servers together, and are merged on the ingest thread.
constexpr std::size_t kMergedPageSize = 1024;
constexpr std::size_t kMinServerPageSize = 16;

struct SummaryQuery {
  HAUL_FIELDS()
};

struct TrucksQuery {
  std::string after;
  std::uint32_t limit = 0;
  HAUL_FIELDS(after, limit)
};

using Query = std::variant<SummaryQuery, TrucksQuery>;

admin::ServerSummary summarize_status(const admin::ServerStatus& status) {
  return {.version = status.version,
          .unready_cause = status.unready_cause,
          .connection_count = admin::get_metric_value(status.metrics, "connections"),
          .stored_bytes = admin::get_metric_value(status.metrics, "stored_bytes"),
          .free_bytes = admin::get_metric_value(status.metrics, "disk_free_bytes")};
}

// A truck's report describes the whole truck, so the latest one replaces the others.
void merge_truck(admin::TruckStatus& merged, admin::TruckStatus truck) {
  merged.name = std::move(truck.name);
  merged.connection_count += truck.connection_count;
  merged.last_contact_time = std::max(merged.last_contact_time, truck.last_contact_time);
  if (truck.report_time_ms <= merged.report_time_ms) return;
  merged.report_time_ms = truck.report_time_ms;
  merged.report = std::move(truck.report);
}

// Ends where the first of the pages ends, because that server may know more trucks after it.
admin::TruckPage merge_pages(std::vector<admin::TruckPage> pages) {
  admin::TruckPage result;
  for (const admin::TruckPage& page : pages) {
    if (page.next && (!result.next || *page.next < *result.next)) result.next = page.next;
  }
  std::map<std::string, admin::TruckStatus> trucks;
  for (admin::TruckPage& page : pages) {
    for (admin::TruckStatus& truck : page.trucks) {
      if (result.next && truck.name > *result.next) break;
      admin::TruckStatus& merged = trucks[truck.name];
      merge_truck(merged, std::move(truck));
    }
  }
  for (auto& [name, truck] : trucks) result.trucks.push_back(std::move(truck));
  return result;
}

template <typename Answer>
std::optional<Answer> decode_answer(const cluster_runtime::QueryAnswers& answers,
                                    const std::string& server) {
  const auto answer = answers.find(server);
  return answer == answers.end() ? std::nullopt : decode<Answer>(answer->second);
}

}  // namespace

FleetView::FleetView(const TruckRegistry& trucks, StatusCollector collect_local_status,
                     QuerySender send_query)
    : trucks_(trucks),
      collect_local_status_(std::move(collect_local_status)),
      send_query_(std::move(send_query)) {}

void FleetView::collect_status(StatusCallback callback) const {
  collect_local_status_([this, callback = std::move(callback)](admin::ServerStatus status) {
    std::vector<std::string> servers;
    for (const admin::MemberStatus& member : status.members) {
      if (member.name != status.name) servers.push_back(member.name);
    }
    if (servers.empty()) return callback(std::move(status));
    send_query_(
        servers, encode(Query(SummaryQuery{})),
        [callback,
         status = std::move(status)](const cluster_runtime::QueryAnswers& answers) mutable {
          for (admin::MemberStatus& member : status.members) {
            member.summary = member.name == status.name
                                 ? summarize_status(status)
                                 : decode_answer<admin::ServerSummary>(answers, member.name);
            if (member.summary) continue;
            status.warnings.push_back(fmt::format("server {:?} does not answer", member.name));
          }
          callback(std::move(status));
        });
  });
}

void FleetView::list_trucks(const admin::TrucksCall& call,
                            storage::Callback<admin::TruckPage> callback) const {
  const std::uint32_t limit = std::clamp(kMergedPageSize / (1 + call.servers.size()),
                                         kMinServerPageSize, TruckRegistry::kPageSize);
  if (call.servers.empty()) return callback(trucks_.list_trucks(call.after, limit));
  send_query_(call.servers, encode(Query(TrucksQuery{call.after, limit})),
              [this, call, limit,
               callback = std::move(callback)](const cluster_runtime::QueryAnswers& answers) {
                std::vector<admin::TruckPage> pages{trucks_.list_trucks(call.after, limit)};
                for (const std::string& server : call.servers) {
                  auto page = decode_answer<admin::TruckPage>(answers, server);
                  if (!page)
                    return callback(make_error(ErrorCause::kUnavailable,
                                               "server {:?} stopped answering", server));
                  pages.push_back(std::move(*page));
                }
                callback(merge_pages(std::move(pages)));
              });
}

void FleetView::answer_query(Bytes request, std::function<void(Buffer)> respond) const {
  const auto query = decode<Query>(request);
  if (!query) return;
  if (const auto* trucks = std::get_if<TrucksQuery>(&*query)) {
    return respond(encode(trucks_.list_trucks(trucks->after, trucks->limit)));
  }
  collect_local_status_([respond = std::move(respond)](const admin::ServerStatus& status) {
    respond(encode(summarize_status(status)));
  });
}

}  // namespace haul::server
