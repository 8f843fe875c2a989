// The output of `haul fleet status`.
#pragma once

#include <map>

#include "admin/client/report.h"
#include "transport/tls/identity.h"

namespace haul::admin {

// One row for each truck, or for the selected ones: its versions, certificate, billed bytes and
// problems.
Expected<> write_fleet_status(Client& client, const TrucksRequest& request, bool is_json,
                              const OutputWriter& write);

// The last certificate that each truck, or only `truck`, has presented.
Expected<std::map<std::string, tls::PresentedCertificate>> fetch_presented_certificates(
    Client& client, const std::optional<std::string>& truck);

}  // namespace haul::admin
