// The paths and query parameters of the admin API, which docs/openapi.yaml specifies.
#pragma once

#include <absl/time/time.h>

#include <set>

#include "server/api/http_message.h"
#include "server/catalog/catalog.h"

namespace haul::admin {

inline constexpr std::string_view kStatusPath = "/v1/status";
inline constexpr std::string_view kTrucksPath = "/v1/trucks";
inline constexpr std::size_t kMaxBatchCount = 2000;  // Of the elements of one request.
inline constexpr std::string_view kUploadsPath = "/v1/uploads";
inline constexpr std::string_view kUploadPath = "/v1/upload";
inline constexpr std::string_view kLockPath = "/v1/upload/lock";
inline constexpr std::string_view kContentPath = "/v1/upload/content";
// Names the person for whom a client acts. It is logged beside the certificate, and grants nothing.
inline constexpr const char* kUserHeader = "haul-user";
inline constexpr std::size_t kMaxUserSize = 256;

using server::QueryParameters;

struct ListRequest {
  catalog::ListQuery query;
  std::optional<absl::Time> since;  // Inclusive.
  std::optional<absl::Time> until;  // Exclusive.
  std::uint64_t page_id = 0;        // From the cursor; see PagePrefetcher.
  std::optional<absl::Time> completed_since;

  [[nodiscard]] bool overlaps_recording(absl::Time start, absl::Time end) const {
    return (!since || end >= *since) && (!until || start < *until);
  }
};

struct ContentRequest {
  catalog::VersionQuery query;
  bool is_seal_compared = false;  // As in CatalogEntry.
};

struct TrucksRequest {
  std::string cursor;
  std::set<std::string> skipped_servers;
  std::optional<std::string> truck;
  upload::Labels selector;
  std::optional<std::string> end_cursor;  // The list ends where the page of this cursor begins.
  std::set<std::string> names;  // Unless it is empty, only these. Excludes `truck` and `selector`.
};

// Each fails with kInvalidArgument, also for a parameter that is unknown or repeated.
Expected<> parse_status_request(QueryParameters parameters);
Expected<TrucksRequest> parse_trucks_request(QueryParameters parameters);
Expected<ListRequest> parse_list_request(QueryParameters parameters);
Expected<catalog::VersionQuery> parse_version_query(QueryParameters parameters);
Expected<ContentRequest> parse_content_request(QueryParameters parameters);
Expected<catalog::RemoveQuery> parse_remove_query(QueryParameters parameters);
Expected<std::vector<catalog::RemoveQuery>> parse_remove_batch(QueryParameters parameters);

QueryParameters to_parameters(const TrucksRequest& request);
QueryParameters to_parameters(const ListRequest& request);
QueryParameters to_parameters(const catalog::VersionQuery& query);
QueryParameters to_parameters(const ContentRequest& request);
QueryParameters to_parameters(const catalog::RemoveQuery& query);
// The queries differ only in the name, the upload id and the completion sequence.
QueryParameters to_parameters(std::span<const catalog::RemoveQuery> queries);

std::string format_cursor(const upload::VersionKey& key, std::uint64_t page_id = 0);
// "SERVER-INCARNATION-SEQUENCE", in hexadecimal. The parameter `changed_since` joins them with
// commas.
std::string format_position(const catalog::ChangePosition& position);
// Each fails with kInvalidArgument.
Expected<upload::VersionKey> parse_cursor(std::string_view text);
Expected<upload::VersionId> parse_upload_id(std::string_view text);
// RFC 3339, a date, which means its start in UTC, or seconds since 1970.
Expected<absl::Time> parse_time(std::string_view text);

}  // namespace haul::admin
