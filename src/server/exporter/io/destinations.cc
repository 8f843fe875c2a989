#include "server/exporter/io/destinations.h"

#include "server/exporter/io/webhook.h"

namespace haul::exporter {

Expected<Destinations> open_destinations(const ExportConfig& config,
                                         const std::filesystem::path& data_directory) {
  Destinations destinations{.cancel_flag = std::make_shared<std::atomic<bool>>(false)};
  if (config.directory && config.s3) {
    return make_error(ErrorCause::kInvalidArgument, "export has both a directory and an S3 target");
  }
  if (config.directory) {
    auto target = open_directory_target(*config.directory, data_directory, config.trust_directory);
    HAUL_TRY(target);
    destinations.target = std::move(*target);
  }
  if (config.s3) destinations.target = make_s3_target(*config.s3, destinations.cancel_flag);
  if (config.webhook) {
    destinations.send_event = make_webhook_sender(*config.webhook, destinations.cancel_flag);
  }
  return destinations;
}

}  // namespace haul::exporter
