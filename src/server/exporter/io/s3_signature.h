// AWS Signature Version 4. libcurl 7.88 sorts the headers wrongly if one name starts with another.
#pragma once

#include <absl/time/time.h>

#include <string>
#include <vector>

#include "server/exporter/io/http_client.h"

namespace haul::exporter {

// The headers of `request`, with Host, x-amz-date and Authorization. Its query must be canonical:
// sorted, encoded, with every "=". Precondition: it has a signer.
std::vector<std::string> sign_headers(const HttpRequest& request, absl::Time now);

}  // namespace haul::exporter
