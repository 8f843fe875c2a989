#include "server/service/export_settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "base/file.h"

namespace haul::server {
namespace {

constexpr std::size_t kMaxSecretFileSize = 16 * kKibibyte;

// Reads `key`, or the content of the file that `key`_file names. Messages never quote the value.
void read_secret(config::Table table, const std::string& key, std::string& value) {
  const std::string file_key = key + "_file";
  std::filesystem::path path;
  table.read(key, value);
  table.read(file_key, path);
  if (!path.empty()) {
    if (!value.empty()) return table.report_error(file_key, "cannot be combined with " + key);
    const auto text = read_file(path, kMaxSecretFileSize);
    if (!text) return table.report_error(file_key, text.error().message);
    value = std::string(absl::StripPrefix(*text, "\uFEFF"));
  }
  absl::StripAsciiWhitespace(&value);
  if (!std::ranges::all_of(value, absl::ascii_isgraph)) {
    table.report_error(path.empty() ? key : file_key, "expected one word of printable ASCII");
  }
}

void read_url(config::Table table, std::string_view key, std::string& url) {
  table.read(key, url);
  if (!absl::StartsWithIgnoreCase(url, "http://") && !absl::StartsWithIgnoreCase(url, "https://")) {
    table.report_error(key, "expected a URL that starts with http:// or https://");
  }
}

void read_s3_config(config::Table table, exporter::S3Config& s3) {
  read_url(table, "endpoint", s3.endpoint);
  table.read("bucket", s3.bucket);
  table.read("region", s3.region);
  table.read("prefix", s3.prefix);
  read_secret(table, "access_key_id", s3.access_key_id);
  read_secret(table, "secret_access_key", s3.secret_access_key);
  table.read("ca_file", s3.ca_file);
  for (const auto& [key, value] :
       {std::pair("bucket", &s3.bucket), std::pair("access_key_id", &s3.access_key_id),
        std::pair("secret_access_key", &s3.secret_access_key)}) {
    if (value->empty()) table.report_error(key, "a value is required");
  }
}

void read_webhook_config(config::Table table, exporter::WebhookConfig& webhook) {
  read_url(table, "url", webhook.url);
  read_secret(table, "bearer_token", webhook.bearer_token);
  table.read("ca_file", webhook.ca_file);
}

}  // namespace

void read_export_config(config::Table table, exporter::ExportConfig& config) {
  table.read("directory", config.directory);
  table.read("evict", config.evict);
  table.read("trust_directory", config.trust_directory);
  table.read("partial_idle_time", config.partial_idle_time, 1s);
  table.read("concurrency", config.concurrency, 1, 256);
  table.read_byte_count("part_size", config.part_bytes, 5 * kMebibyte, 5 * kGibibyte);
  table.read("rebuild_index", config.rebuild_index);
  if (table.has_key("s3")) read_s3_config(table.get_table("s3"), config.s3.emplace());
  if (table.has_key("webhook")) {
    read_webhook_config(table.get_table("webhook"), config.webhook.emplace());
  }
  if (config.directory && config.s3) {
    table.report_error("directory", "cannot be combined with [export.s3]");
  }
  if (config.rebuild_index && !config.directory && !config.s3) {
    table.report_error("rebuild_index", "needs a directory or [export.s3]");
  }
}

}  // namespace haul::server
