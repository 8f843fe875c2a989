// The operator's side of listing a truck's spool and requesting its files.
#pragma once

#include "admin/client/report.h"

namespace haul::admin {

// With `should_refresh`, first waits for a new listing from the truck.
Expected<> write_spool_list(Client& client, const ListRequest& request, bool should_refresh,
                            bool is_json, const OutputWriter& write);

// Adds to the message of `error` that the truck has last reported a file with `name`, if it has.
void add_spool_hint(Client& client, const std::string& truck, const std::string& name,
                    Error& error);

struct RequestOutput {
  bool is_json = false;
  OutputWriter write;
  bool names_truck = false;
};

// `parameters` are those of the API's operation, without the truck. A truck that fails stops no
// other. With `should_wait`, writes each change until all requests end, and fails unless they have
// saved at least one file, and all that matched.
Expected<> create_requests(Client& client, const std::vector<std::string>& trucks,
                           const QueryParameters& parameters, bool should_wait,
                           const RequestOutput& output);
// Fails if the request had already ended in another way.
Expected<> cancel_request(Client& client, const QueryParameters& parameters,
                          const RequestOutput& output);
Expected<> write_request_list(Client& client, QueryParameters parameters,
                              const RequestOutput& output);

}  // namespace haul::admin
