// Tells an archive that was moved to a plain directory from the content of a mount point.
#pragma once

#include "server/exporter/core/context.h"

namespace haul::exporter {

// Writes a new random token to the store and to a target that is external. Any other target is only
// read: if it has the token, it was copied from that archive since. The callback receives whether
// the target has the token; an error counts as false.
void exchange_mount_token(Context& context, const KeyLayout& layout,
                          const std::function<void(bool)>& callback);

}  // namespace haul::exporter
