// Opaque requests to other servers, for the layers above. They pass between different maps.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"

namespace haul::cluster {

class Context;

inline constexpr Duration kQueryTimeout = 2s;

// By server name. A server that did not answer in time has no entry.
using QueryAnswers = std::map<std::string, SharedBytes>;
// May drop `respond`, or call it later on the same thread. A request may arrive more than once.
using QueryHandler = std::function<void(Bytes request, std::function<void(Buffer)> respond)>;

void run_query(Context& context, const std::vector<std::string>& servers, Buffer request,
               std::function<void(QueryAnswers)> callback);

}  // namespace haul::cluster
