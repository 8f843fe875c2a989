// The payloads of the queries between servers, in the tagged encoding.
#pragma once

#include <functional>
#include <set>

#include "server/api/protocol.h"
#include "server/catalog/archive_register.h"
#include "server/cluster/quorum/query_operation.h"
#include "server/fleet/document_messages.h"
#include "server/fleet/listing_files.h"

namespace haul::server {

// Answered with admin::ServerSummary.
struct SummaryQuery {
  HAUL_FIELDS()
};

// Answered with EncodedTruckPage.
struct TrucksQuery {
  std::string after;
  std::uint32_t limit = 0;
  std::optional<std::string> truck;  // Only this one.
  std::vector<std::string> names;    // Unless it is empty, only these, in ascending order.
  HAUL_FIELDS(after, limit, truck, names)
};

// Answered with fleet::DocumentReply.
struct DocumentQuery {
  fleet::DocumentRequest request;
  HAUL_FIELDS(request)
};

// The recipient merges the trucks into its registry.
struct TruckUpdate {
  std::vector<admin::TruckStatus> trucks;
  HAUL_FIELDS(trucks)
};

// With a report time and no comparison, the recipient stores `listing`. Otherwise it answers with
// the fleet::StoredListing of that truck.
struct ListingQuery {
  fleet::StoredListing listing;
  // `listing` is the sender's without its frame. The answer has no report time unless the recipient
  // can read one that supersedes it.
  bool is_comparison = false;
  HAUL_FIELDS(listing, is_comparison)
};

// Answered with catalog::ArchiveReport, once the recipient has stored any `archive_register`.
struct ArchiveQuery {
  std::optional<catalog::ArchiveRegister> archive_register;
  HAUL_FIELDS(archive_register)
};

using PeerQuery = std::variant<SummaryQuery, TrucksQuery, DocumentQuery, TruckUpdate, ListingQuery,
                               ArchiveQuery, UnknownAlternative>;
using QueryResponder = std::function<void(Buffer)>;

struct Peers {
  // The other servers of the map; none on a single server. Has no value until a map is known.
  std::function<std::optional<std::vector<std::string>>()> list_names;
  std::function<void(const std::vector<std::string>& servers, Buffer request,
                     std::function<void(cluster::QueryAnswers)>)>
      send_query;
  // Without this server.
  std::function<std::vector<std::string>(const std::string& truck)> list_replicas;
  // True if `servers` has two of the three replicas of some truck.
  std::function<bool(const std::set<std::string>& servers)> has_replica_majority;
};

template <typename Answer>
std::optional<Answer> decode_answer(const cluster::QueryAnswers& answers,
                                    const std::string& server) {
  const auto answer = answers.find(server);
  return answer == answers.end() ? std::nullopt : decode_tagged<Answer>(answer->second);
}

}  // namespace haul::server
