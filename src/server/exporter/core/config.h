// Settings of the export and of the completion webhook.
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <string>
#include <variant>

#include "base/bytes.h"
#include "base/time.h"
#include "server/catalog/chunk_archive.h"

namespace haul::exporter {

struct S3Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;  // Only temporary credentials have one.

  bool operator==(const S3Credentials&) const = default;
};

// A value of the configuration, or the file that holds it, which may be replaced at any time.
struct Secret {
  std::string value;
  std::filesystem::path path;

  bool operator==(const Secret&) const = default;
};

struct CredentialSecrets {
  Secret access_key_id;
  Secret secret_access_key;
  Secret session_token;

  bool operator==(const CredentialSecrets&) const = default;
};

// A file in the format of ~/.aws/credentials.
struct CredentialsFile {
  std::filesystem::path path;
  std::string profile = "default";

  bool operator==(const CredentialsFile&) const = default;
};

// A shell command that prints credentials, as for the AWS CLI's credential_process.
struct CredentialProcess {
  std::string command;

  bool operator==(const CredentialProcess&) const = default;
};

using CredentialSource =
    std::variant<S3Credentials, CredentialSecrets, CredentialsFile, CredentialProcess>;

struct S3Config {
  std::string endpoint;  // Scheme and host, such as https://s3.eu-west-1.amazonaws.com.
  std::string bucket;
  std::string region = "us-east-1";
  std::string prefix;  // A directory within the bucket.
  CredentialSource credentials;
  std::filesystem::path ca_file;  // Empty: the system's certificates.

  bool operator==(const S3Config&) const = default;
};

struct WebhookConfig {
  std::string url;
  Secret bearer_token;  // Optional.
  std::filesystem::path ca_file;
  Duration timeout = 60s;
  // Also reports each deletion, so that a consumer can drop its own copies. Off because a receiver
  // that was written for release 0.2 takes every event for a completion. Turn it on once the
  // receiver checks the field `event`; see journal/retention.md.
  bool sends_removed_events = false;

  bool operator==(const WebhookConfig&) const = default;
};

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
  // Commits large files through chunk objects in the archive, in place of three disk copies. That
  // saves about 95% of the traffic between zones and two thirds of the disk writes. Off because
  // commits are up to 30 s apart, so a server's crash costs more cellular bytes, and because a
  // wiped disk and one lost chunk together lose bytes. Turn it on where traffic between zones is
  // billed and the archive is as durable as S3; see journal/archive-commits.md.
  bool commit_through_archive = false;
  catalog::ChunkLimits chunk_limits;
  Duration partial_idle_time = 7 * 24h;
  // Multipart uploads at once. All transfers share `concurrency * part_bytes` of memory.
  std::uint64_t concurrency = 8;
  std::uint64_t part_bytes = 16 * kMebibyte;  // S3 requires at least 5 MiB.
  // Between the end of one pass of the archive scrub and the start of the next.
  Duration scrub_interval = 7 * 24h;
  std::uint64_t scrub_objects_per_second = 40;            // Manifests included.
  std::uint64_t scrub_bytes_per_second = 20 * kMebibyte;  // Where a check reads the object.
  // The proven age at which an evicted record may leave the index for a catalog segment. A day
  // bounds the index and every recovery.
  Duration catalog_delay = 24h;

  // Restores the records of all exported uploads from the target at every start. Off because it
  // reads all manifests, which a server without an index does by itself. Turn it on after restoring
  // old backups on all replicas of a truck; see journal/archive-replica.md.
  bool rebuild_index = false;
  // For a single server with an empty disk, in an archive that several clusters share.
  std::optional<std::array<std::uint8_t, 16>> cluster_id;
  std::uint64_t max_buffer_bytes = UINT64_MAX;  // The export's share of the server's memory.

  [[nodiscard]] bool is_enabled() const { return directory || s3 || webhook; }
  [[nodiscard]] std::uint64_t get_buffer_bytes() const {
    return std::max(part_bytes, std::min(concurrency * part_bytes, max_buffer_bytes));
  }
  [[nodiscard]] Duration get_scrub_request_time() const {
    return from_seconds(1.0 / static_cast<double>(scrub_objects_per_second));
  }
  [[nodiscard]] Duration compute_scrub_read_time(std::uint64_t byte_count) const {
    return from_seconds(static_cast<double>(byte_count) /
                        static_cast<double>(scrub_bytes_per_second));
  }
  bool operator==(const ExportConfig&) const = default;
};

}  // namespace haul::exporter
