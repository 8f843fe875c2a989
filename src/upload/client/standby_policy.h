// Decides which standby connections a client needs: one for each interface that cannot join another
// of its connections. Every function requires `active` to be authenticated.
#pragma once

#include <vector>

#include "upload/client/connection.h"

namespace haul::upload {

// After a standby connection could not be set up.
inline constexpr Duration kStandbyRetryDelay = 5s;

// True if `connection` uses interface `id`, could join on it, or is trying it.
bool covers_interface(const Connection& connection, InterfaceId id);

// Each is true if it holds for one of `connections` on interface `id`.
bool has_working_subflow(const Connections& connections, InterfaceId id);
bool has_connecting_standby(const Connections& connections, InterfaceId id);

// True if both connections have a working subflow on one interface.
bool has_common_interface(const Connection& first, const Connection& second);

// Those of `interfaces` that no connection uses, could join, or is trying.
std::vector<InterfaceId> find_uncovered_interfaces(const Connections& connections,
                                                   const std::vector<InterfaceId>& interfaces);

// True if `standby` is broken, or adds no interface to the other connections.
bool is_standby_obsolete(TimePoint now, const Connections& connections, const Connection& active,
                         const Connection& standby);

// True if `connection` has a subflow on an interface that `policy` makes active.
bool has_preferred_path(const Connection& connection, const mptcp::InterfacePolicy& policy);

// True if `standby` is better than `active` whatever their rates: it is multipath over the active
// connection's only interface, or only it has a preferred path.
bool is_standby_superior(const Connection& active, const Connection& standby,
                         const mptcp::InterfacePolicy& policy);

}  // namespace haul::upload
