// What operators order from trucks, as servers store it and the admin API reports it.
#pragma once

#include "upload/protocol/documents.h"
#include "upload/protocol/truck_report.h"

namespace haul::admin {

// Stored, except for kExpired. A request only moves to a higher value.
enum class RequestState : std::uint8_t {
  kPending = 0,
  kUploading = 1,
  kExpired = 2,
  kCancelled = 3,
  kDone = 4
};

struct RequestRecord {
  std::string truck;
  upload::FileRequest request;
  std::string operator_name;
  std::int64_t creation_unix_seconds = 0;
  std::int64_t expiry_unix_seconds = 0;
  RequestState state = RequestState::kPending;
  upload::RequestReport progress;

  [[nodiscard]] RequestState get_state(std::int64_t unix_seconds) const {
    return unix_seconds < expiry_unix_seconds ? state : std::max(state, RequestState::kExpired);
  }
  [[nodiscard]] bool is_open(std::int64_t unix_seconds) const {
    return get_state(unix_seconds) <= RequestState::kUploading;
  }

  HAUL_FIELDS(truck, request, operator_name, creation_unix_seconds, expiry_unix_seconds, state,
              progress)
  bool operator==(const RequestRecord&) const = default;
};

struct RequestPage {
  std::vector<RequestRecord> requests;
  std::string next;  // Empty on the last page.
};

struct Configuration {
  std::string truck;  // Empty for the fleet.
  std::uint64_t version = 0;
  std::string text;
};

struct SpoolReport {
  std::string truck;
  std::int64_t report_time_ms = 0;  // Since 1970, at the server.
  upload::SpoolListing listing;
  bool is_ordered = false;  // See upload::has_granted_session().
};

struct ListingOrder {
  std::uint64_t version = 0;
};

struct CertificateDelivery {
  std::size_t certificate_count = 0;
};

}  // namespace haul::admin
