#include "server/exporter/io/destinations.h"

#include "server/exporter/io/directory_target.h"
#include "server/exporter/io/s3_client.h"
#include "server/exporter/io/s3_target.h"
#include "server/exporter/io/webhook.h"

namespace haul::exporter {

Expected<Destinations> open_destinations(runtime::EventLoop& loop, const ExportConfig& config,
                                         const std::filesystem::path& data_directory) {
  Destinations destinations;
  if (config.directory && config.s3) {
    return make_error(ErrorCause::kInvalidArgument, "export has both a directory and an S3 target");
  }
  if (config.directory) {
    auto target = open_directory_target(
        loop, {*config.directory, data_directory, config.trust_directory, 4 * config.concurrency});
    HAUL_TRY(target);
    destinations.target = std::move(*target);
  }
  if (config.s3 && normalize_prefix(config.s3->prefix).starts_with("../")) {
    return make_error(ErrorCause::kInvalidArgument, "export.s3.prefix={:?} leaves the bucket",
                      config.s3->prefix);
  }
  if (config.s3) destinations.target = make_s3_target(loop, *config.s3);
  if (config.webhook) destinations.event_sender = make_webhook_sender(loop, *config.webhook);
  return destinations;
}

}  // namespace haul::exporter
