#include "server/service/fleet_view.h"

#include <algorithm>
#include <variant>

namespace haul::server {
namespace {

// The trucks of one page come from all servers together, three of each.
constexpr std::size_t kMergedPageSize = 3072;
constexpr std::size_t kMinServerPageSize = 16;
constexpr std::size_t kPagesPerSplit = 4;

admin::FleetPage make_empty_page() { return {}; }
admin::FleetPage make_incomplete_page() { return {.is_complete = false}; }

void truncate_page(admin::TruckPage& page, const std::string& end_cursor) {
  std::erase_if(page.trucks,
                [&](const admin::TruckStatus& truck) { return truck.name > end_cursor; });
  if (page.next >= end_cursor) page.next.reset();
}

admin::ServerSummary summarize_status(const admin::ServerStatus& status) {
  return {.version = status.version,
          .unready_cause = status.unready_cause,
          .connection_count = admin::get_metric_value(status.metrics, "connections"),
          .stored_bytes = admin::get_metric_value(status.metrics, "stored_bytes"),
          .free_bytes = admin::get_metric_value(status.metrics, "disk_free_bytes"),
          .retention_failure = status.retention_failure};
}

EncodedTruckPage read_page(const TruckRegistry& trucks, const TrucksQuery& query) {
  if (!query.names.empty()) return trucks.find_encoded_trucks(query.names);
  return query.truck ? trucks.find_encoded_trucks({*query.truck})
                     : trucks.list_encoded_trucks(query.after, query.limit);
}

}  // namespace

FleetView::FleetView(const TruckRegistry& trucks, const fleet::OrderIndex& orders,
                     StatusCollector collect_local_status, Peers peers, LabelReader read_labels)
    : trucks_(trucks),
      orders_(orders),
      collect_local_status_(std::move(collect_local_status)),
      peers_(std::move(peers)),
      read_labels_(std::move(read_labels)) {}

void FleetView::collect_status(StatusCallback callback) const {
  collect_local_status_([this, callback = std::move(callback)](admin::ServerStatus status) {
    std::vector<std::string> servers;
    for (const admin::MemberStatus& member : status.members) {
      if (member.name != status.name) servers.push_back(member.name);
    }
    if (servers.empty()) return callback(std::move(status));
    peers_.send_query(
        servers, encode_tagged(PeerQuery(SummaryQuery{})),
        [callback, status = std::move(status)](const cluster::QueryAnswers& answers) mutable {
          for (admin::MemberStatus& member : status.members) {
            member.summary = member.name == status.name
                                 ? summarize_status(status)
                                 : decode_answer<admin::ServerSummary>(answers, member.name);
            if (!member.summary) {
              status.warnings.push_back(fmt::format("server {:?} does not answer", member.name));
            } else if (member.name != status.name && !member.summary->retention_failure.empty()) {
              status.warnings.push_back(fmt::format("retention: on server {:?}: {}", member.name,
                                                    member.summary->retention_failure));
            }
          }
          callback(std::move(status));
        });
  });
}

void FleetView::list_trucks(const admin::TrucksRequest& request,
                            std::function<void(PageBuilder)> callback) const {
  // The client may be revoked. An error would keep `haul status` from explaining this server.
  if (!trucks_.is_access_current()) return callback(make_incomplete_page);
  if (request.selector.empty()) return query_servers(request, std::move(callback));
  read_labels_([this, request, callback = std::move(callback)](const Expected<>& result) {
    result ? query_servers(request, callback) : callback(make_incomplete_page);
  });
}

void FleetView::query_servers(const admin::TrucksRequest& request,
                              std::function<void(PageBuilder)> callback) const {
  const auto names = peers_.list_names();
  std::vector<std::string> servers = names.value_or(std::vector<std::string>{});
  std::erase_if(servers, [&](const auto& name) { return request.skipped_servers.contains(name); });
  const std::uint32_t limit = std::clamp(kMergedPageSize / (1 + servers.size()), kMinServerPageSize,
                                         TruckRegistry::kPageSize);
  TrucksQuery query{request.cursor, limit, request.truck};
  query.names.assign(request.names.upper_bound(request.cursor), request.names.end());
  if (query.names.empty() && !request.names.empty()) return callback(make_empty_page);
  EncodedTruckPage selection_end;
  if (!request.selector.empty()) {
    const fleet::GroupIndex& groups = orders_.get_groups();
    if (!request.truck) {
      const admin::LabelPage selection =
          groups.list_trucks({request.selector, request.cursor}, TruckRegistry::kPageSize);
      for (const admin::LabelledTruck& truck : selection.trucks) query.names.push_back(truck.name);
      if (!selection.next.empty()) selection_end.next = selection.next;
    }
    if (request.truck
            ? !upload::matches_selector(groups.get_labels(*request.truck), request.selector)
            : query.names.empty())
      return callback(make_empty_page);
  }
  auto handle_answers = [this, request, names, servers, query, selection_end,
                         callback = std::move(callback)](const cluster::QueryAnswers& answers) {
    std::vector<EncodedTruckPage> pages{selection_end};
    pages.push_back(read_page(trucks_, query));
    admin::FleetPage result;
    std::set<std::string> silent_servers;
    if (names) silent_servers.insert(names->begin(), names->end());
    for (const std::string& server : servers) {
      if (auto page = decode_answer<EncodedTruckPage>(answers, server)) {
        pages.push_back(std::move(*page));
        silent_servers.erase(server);
      } else {
        result.unreachable_servers.push_back(server);
      }
    }
    result.is_complete =
        names && (silent_servers.size() < 2 || !peers_.has_replica_majority(silent_servers));
    callback([this, request, page_size = query.limit, pages = std::move(pages),
              result = std::move(result)]() mutable {
      admin::TruckPage page = merge_truck_pages(pages, trucks_.read_time_ms() / 1000);
      if (request.end_cursor) {
        truncate_page(page, *request.end_cursor);
      } else if (page.next && request.cursor.empty() && request.names.empty()) {
        result.split_cursors = list_split_cursors(request.selector, *page.next, page_size);
      }
      result.page = annotate_page(std::move(page));
      return std::move(result);
    });
  };
  if (servers.empty()) return handle_answers({});
  peers_.send_query(servers, encode_tagged(PeerQuery(query)), std::move(handle_answers));
}

// This server's trucks are a sample of the fleet's, and a page has about `page_size` of them.
std::vector<std::string> FleetView::list_split_cursors(const upload::Labels& selector,
                                                       std::string cursor,
                                                       std::size_t page_size) const {
  std::vector<std::string> cursors;
  while (true) {
    cursor = selector.empty()
                 ? trucks_.skip_trucks(cursor, kPagesPerSplit * page_size)
                 : orders_.get_groups()
                       .list_trucks({selector, cursor}, kPagesPerSplit * TruckRegistry::kPageSize)
                       .next;
    if (cursor.empty()) return cursors;
    cursors.push_back(cursor);
  }
}

void FleetView::find_configuration_version(const std::string& truck,
                                           std::function<void(std::uint64_t)> callback) const {
  // The version for the fleet is on every page, so an empty one suffices.
  list_trucks(
      truck.empty() ? admin::TrucksRequest{.end_cursor = ""} : admin::TrucksRequest{.truck = truck},
      [this, truck, callback = std::move(callback)](const PageBuilder& build_page) {
        callback(trucks_.find_configuration_version(truck, build_page().page));
      });
}

admin::TruckPage FleetView::annotate_page(admin::TruckPage page) const {
  for (admin::TruckStatus& truck : page.trucks) {
    truck.is_revoked = trucks_.is_revoked(truck);
    orders_.annotate_truck(truck);
  }
  return page;
}

void FleetView::answer_query(const PeerQuery& query, QueryResponder respond) const {
  if (const auto* trucks = std::get_if<TrucksQuery>(&query)) {
    respond(encode_tagged(read_page(trucks_, *trucks)));
  } else if (std::holds_alternative<SummaryQuery>(query)) {
    collect_local_status_([respond = std::move(respond)](const admin::ServerStatus& status) {
      respond(encode_tagged(summarize_status(status)));
    });
  }
}

}  // namespace haul::server
