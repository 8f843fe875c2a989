// Finds the objects that an erasure cannot reach, because no record names them. The loss of all
// disks between an object's export and its manifest leaves one.
#pragma once

#include <set>
#include <string>

#include "admin/client/client.h"

namespace haul::admin {

// Fails with the keys of such objects of `truck`, other than `kept_keys`. While the truck has a
// version, which may own them, it fails with kUnavailable and names no key.
Expected<> require_no_unrecorded_objects(Client& client, const std::string& truck,
                                         const std::set<std::string>& kept_keys);

}  // namespace haul::admin
