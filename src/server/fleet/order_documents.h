// Requests, configurations, certificates and listing orders, as replicated documents.
#pragma once

#include "server/api/fleet_protocol.h"
#include "server/fleet/document_table.h"

namespace haul::fleet {

// Names a document that is passed to a truck as it is.
struct OrderKey {
  upload::DocumentKind kind{};
  std::string truck;  // Empty for the fleet.
};

// Precondition: `key.kind` is neither kRequests nor kSpoolListing.
std::string format_order_key(const OrderKey& key);
std::optional<OrderKey> parse_order_key(std::string_view key);

// Each request is a document of its own, so concurrent operators overwrite nothing.
// The prefix of one truck's keys, or of all if `truck` is empty.
std::string make_request_prefix(const std::string& truck);
std::string make_request_key(const std::string& truck, std::uint64_t id);
// Its version is above that of every earlier state.
Document make_request_document(const admin::RequestRecord& record);
// Empty for a document of another kind.
std::optional<admin::RequestRecord> parse_request_document(const Document& document);

}  // namespace haul::fleet
