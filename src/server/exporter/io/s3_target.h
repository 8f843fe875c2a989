// S3-compatible storage as the export target.
#pragma once

#include "os/runtime/event_loop.h"
#include "server/exporter/core/config.h"
#include "server/exporter/core/target.h"

namespace haul::exporter {

std::unique_ptr<Target> make_s3_target(runtime::EventLoop& loop, const S3Config& config);

}  // namespace haul::exporter
