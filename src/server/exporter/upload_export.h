// Takes one upload through every step: object, manifest, export record, eviction, webhook.
#pragma once

#include "server/exporter/context.h"

namespace haul::exporter {

// Each step is skipped if it is already done, and may be repeated without harm. `callback` receives
// kNever once the upload needs nothing more, and otherwise the time at which to try again.
void export_upload(Context& context, storage::UploadRecord record,
                   std::function<void(TimePoint retry_time)> callback);

}  // namespace haul::exporter
