// Settings of the export and of the completion webhook.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/time.h"

namespace haul::exporter {

struct S3Config {
  std::string endpoint;  // Scheme and host, such as https://s3.eu-west-1.amazonaws.com.
  std::string bucket;
  std::string region = "us-east-1";
  std::string prefix;  // A directory within the bucket.
  std::string access_key_id;
  std::string secret_access_key;
  std::filesystem::path ca_file;  // Empty: the system's certificates.

  bool operator==(const S3Config&) const = default;
};

struct WebhookConfig {
  std::string url;
  std::string bearer_token;  // Optional.
  std::filesystem::path ca_file;

  bool operator==(const WebhookConfig&) const = default;
};

// A small upload mostly waits for round trips and syncs, so this many share one slot.
inline constexpr std::uint64_t kSmallUploadsPerSlot = 4;

struct ExportConfig {
  // At most one of these two targets.
  std::optional<std::filesystem::path> directory;
  std::optional<S3Config> s3;
  std::optional<WebhookConfig> webhook;

  // Frees the local copy after its export, if Target::check_external() succeeds.
  bool evict = true;
  // Allows eviction to any directory on another device than the data's. Off because an empty mount
  // point or a tmpfs would then take the only copy. Turn it on for durable storage that the mount
  // table does not show as such, like a FUSE mount's subdirectory; see journal/export.md.
  bool trust_directory = false;
  Duration partial_idle_time = 7 * 24h;
  // Uploads exported at once, each with one part in memory. Small ones count as a fraction.
  std::uint64_t concurrency = 8;
  std::uint64_t part_bytes = 16 * kMebibyte;  // S3 requires at least 5 MiB.
  // Restores the records of all exported uploads from the target at start-up, after the ingest
  // disks were lost. Off because it reads one object per upload; see journal/export.md.
  bool rebuild_index = false;

  [[nodiscard]] bool is_enabled() const { return directory || s3 || webhook; }
  bool operator==(const ExportConfig&) const = default;
};

}  // namespace haul::exporter
