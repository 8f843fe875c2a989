#include "server/service/export_settings.h"

#include "server/exporter/core/target.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "server/exporter/core/keys.h"
#include "server/exporter/io/credential_sources.h"

namespace haul::server {
namespace {

// Reads `key` or `key`_file, and returns its current value. Messages never quote the value.
std::string read_secret(config::Table table, const std::string& key, exporter::Secret& secret) {
  const std::string file_key = key + "_file";
  table.read(key, secret.value);
  table.read(file_key, secret.path);
  if (!secret.path.empty() && !secret.value.empty()) {
    table.report_error(file_key, "cannot be combined with " + key);
  }
  const Expected<std::string> value = exporter::load_secret(secret);
  if (!value) table.report_error(secret.path.empty() ? key : file_key, value.error().message);
  return value.value_or("");
}

void read_url(config::Table table, std::string_view key, std::string& url) {
  table.read(key, url);
  if (!absl::StartsWithIgnoreCase(url, "http://") && !absl::StartsWithIgnoreCase(url, "https://")) {
    table.report_error(key, "expected a URL that starts with http:// or https://");
  }
}

std::string get_environment_value(const char* name) {
  const char* value = std::getenv(name);
  return std::string(absl::StripAsciiWhitespace(value != nullptr ? value : ""));
}

exporter::CredentialSource read_environment_credentials(config::Table table,
                                                        exporter::CredentialsFile file) {
  exporter::S3Credentials keys{get_environment_value("AWS_ACCESS_KEY_ID"),
                               get_environment_value("AWS_SECRET_ACCESS_KEY"),
                               get_environment_value("AWS_SESSION_TOKEN")};
  file.path = get_environment_value("AWS_SHARED_CREDENTIALS_FILE");
  if (keys.access_key_id.empty() && !file.path.empty()) return file;
  if (keys.access_key_id.empty()) {
    table.report_error("access_key_id",
                       "a value is required, or credentials_file, credential_process, "
                       "AWS_ACCESS_KEY_ID or AWS_SHARED_CREDENTIALS_FILE");
  } else if (const Expected<> result = exporter::validate_credentials(keys); !result) {
    table.report_error("access_key_id", "in the AWS_ variables, " + result.error().message);
  }
  return keys;
}

exporter::CredentialSource read_credential_source(config::Table table) {
  exporter::CredentialSecrets secrets;
  exporter::CredentialsFile file;
  exporter::CredentialProcess process;
  if (const std::string profile = get_environment_value("AWS_PROFILE"); !profile.empty()) {
    file.profile = profile;
  }
  const exporter::S3Credentials keys{
      read_secret(table, "access_key_id", secrets.access_key_id),
      read_secret(table, "secret_access_key", secrets.secret_access_key),
      read_secret(table, "session_token", secrets.session_token)};
  table.read("credentials_file", file.path);
  table.read("profile", file.profile);
  table.read("credential_process", process.command);
  const bool has_keys = keys != exporter::S3Credentials();
  if (has_keys + !file.path.empty() + !process.command.empty() > 1) {
    table.report_error(
        file.path.empty() ? "credential_process" : "credentials_file",
        "only one of access_key_id, credentials_file and credential_process may be set");
  }
  if (!file.path.empty()) return file;
  if (!process.command.empty()) return process;
  if (!has_keys) return read_environment_credentials(table, file);
  if (keys.access_key_id.empty()) table.report_error("access_key_id", "a value is required");
  if (keys.secret_access_key.empty())
    table.report_error("secret_access_key", "a value is required");
  if (secrets.access_key_id.path.empty() && secrets.secret_access_key.path.empty() &&
      secrets.session_token.path.empty()) {
    return keys;
  }
  return secrets;
}

void read_s3_config(config::Table table, exporter::S3Config& s3) {
  read_url(table, "endpoint", s3.endpoint);
  table.read("bucket", s3.bucket);
  table.read("region", s3.region);
  table.read("prefix", s3.prefix);
  table.read("ca_file", s3.ca_file);
  if (s3.bucket.empty()) table.report_error("bucket", "a value is required");
  s3.credentials = read_credential_source(table);
}

void read_webhook_config(config::Table table, exporter::WebhookConfig& webhook) {
  read_url(table, "url", webhook.url);
  read_secret(table, "bearer_token", webhook.bearer_token);
  table.read("ca_file", webhook.ca_file);
  table.read("timeout", webhook.timeout, 1s, 1h);
  table.read("removed_events", webhook.sends_removed_events);
}

}  // namespace

void read_export_config(config::Table table, exporter::ExportConfig& config) {
  table.read("directory", config.directory);
  table.read("evict", config.evict);
  table.read("trust_directory", config.trust_directory);
  table.read("commit_through_archive", config.commit_through_archive);
  table.read("partial_idle_time", config.partial_idle_time, 1s);
  table.read("concurrency", config.concurrency, 1, 256);
  table.read_byte_count("part_size", config.part_bytes, exporter::kMinPartSize, 5 * kGibibyte);
  table.read("rebuild_index", config.rebuild_index);
  table.read("catalog_delay", config.catalog_delay, 0s);
  table.read("scrub_interval", config.scrub_interval, 1s);
  table.read("scrub_objects_per_second", config.scrub_objects_per_second, 1, 10'000);
  table.read_byte_count("scrub_rate", config.scrub_bytes_per_second, kKibibyte, 16 * kGibibyte);
  if (table.has_key("cluster_id")) {
    std::string text;
    table.read("cluster_id", text);
    config.cluster_id = exporter::parse_cluster_id(text);
    if (!config.cluster_id) table.report_error("cluster_id", "expected 32 hexadecimal digits");
  }
  if (table.has_key("s3")) read_s3_config(table.get_table("s3"), config.s3.emplace());
  if (table.has_key("webhook")) {
    read_webhook_config(table.get_table("webhook"), config.webhook.emplace());
  }
  if (config.directory && config.s3) {
    table.report_error("directory", "cannot be combined with [export.s3]");
  }
  if (config.commit_through_archive && (!config.evict || (!config.directory && !config.s3))) {
    table.report_error("commit_through_archive",
                       "needs evict = true, and a directory or [export.s3]");
  }
  if (config.rebuild_index && !config.directory && !config.s3) {
    table.report_error("rebuild_index", "needs a directory or [export.s3]");
  }
}

}  // namespace haul::server
