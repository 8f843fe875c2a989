// The payloads of the queries between servers, in the tagged encoding.
#pragma once

#include <functional>

#include "server/cluster/query_operation.h"
#include "server/fleet/document_messages.h"

namespace haul::server {

// Answered with admin::ServerSummary.
struct SummaryQuery {
  HAUL_FIELDS()
};

// Answered with admin::TruckPage.
struct TrucksQuery {
  std::string after;
  std::uint32_t limit = 0;
  HAUL_FIELDS(after, limit)
};

// Answered with fleet::DocumentReply.
struct DocumentQuery {
  fleet::DocumentRequest request;
  HAUL_FIELDS(request)
};

using PeerQuery = std::variant<SummaryQuery, TrucksQuery, DocumentQuery, UnknownAlternative>;
using QueryResponder = std::function<void(Buffer)>;

struct Peers {
  // The other servers of the map; none on a single server. Has no value until a map is known.
  std::function<std::optional<std::vector<std::string>>()> list_names;
  std::function<void(const std::vector<std::string>& servers, Buffer request,
                     std::function<void(cluster::QueryAnswers)>)>
      send_query;
};

template <typename Answer>
std::optional<Answer> decode_answer(const cluster::QueryAnswers& answers,
                                    const std::string& server) {
  const auto answer = answers.find(server);
  return answer == answers.end() ? std::nullopt : decode_tagged<Answer>(answer->second);
}

}  // namespace haul::server
