// The part of a removal that the archive may refuse for a lock. See models/intent.m.
#pragma once

#include "server/exporter/core/context.h"

namespace haul::exporter {

// As catalog::Archive::check_locks().
void check_version_locks(Context& context, const catalog::Version& version,
                         Callback<catalog::LockReport> callback);

// As catalog::Archive::delete_lockable_objects(). It may be repeated at any time, on any server.
void delete_lockable_objects(Context& context, catalog::Version version,
                             Callback<catalog::ObjectDeletion> callback);

}  // namespace haul::exporter
