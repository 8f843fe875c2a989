// Revoked certificates and suspended trucks, as documents.
#pragma once

#include <optional>
#include <set>

#include "server/fleet/document_table.h"

namespace haul::fleet {

// One document for each serial number. No document is ever deleted, so no list undoes another.
std::vector<Document> make_revocation_documents(const std::set<std::string>& serials);
std::set<std::string> list_revoked_serials(const DocumentTable& table);

// The documents that make read_stored_lists() return `pem`, the text of the signed lists.
std::vector<Document> make_list_updates(const DocumentTable& table, std::string_view pem);
std::string read_stored_lists(const DocumentTable& table);

// Records that an upgraded disk has merged the revocations of every peer.
Document make_upgrade_marker();

// True for these three kinds, which a server stores for itself and takes from no peer.
bool is_local_document(const Document& document);

// Documents without versions that publish `trucks`, the `revoked_trucks` of the configuration of
// `server`. Empty if `table` already has that list. A truck that it drops also leaves the inherited
// suspensions.
std::vector<Document> make_suspension_updates(const DocumentTable& table, std::string_view server,
                                              const std::vector<std::string>& peers,
                                              const std::set<std::string>& trucks);
// The trucks that a server outside the map has published.
std::set<std::string> list_inherited_suspensions(const DocumentTable& table,
                                                 std::string_view server,
                                                 const std::vector<std::string>& peers);
// The trucks that any of `servers` has published.
std::set<std::string> list_suspended_trucks(const DocumentTable& table,
                                            const std::vector<std::string>& servers);

// True if `document` is of one of these four kinds.
bool affects_access(const Document& document);

}  // namespace haul::fleet
