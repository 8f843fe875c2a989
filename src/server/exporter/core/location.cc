#include "server/exporter/core/location.h"

#include <algorithm>
#include <vector>

#include "base/sha256.h"
#include "server/catalog/archive_report.h"

namespace haul::exporter {
namespace {

// Release 0.2.1 stored the fields of its location there.
constexpr const char* kStoredLocationKey = "export_verified_location";

std::vector<std::string> list_location_fields(const ExportConfig& config) {
  if (config.s3) return {config.s3->endpoint, config.s3->bucket, config.s3->prefix};
  return {config.directory.value_or("").string()};
}

catalog::LocationHash hash_fields(std::vector<std::string> fields) {
  for (std::string& field : fields) {
    field = std::filesystem::path(fmt::format("/{}/", field)).lexically_normal().string();
  }
  const Sha256Digest digest = compute_sha256(encode(fields));
  const auto hash = decode<std::uint64_t>(Bytes(digest).first(sizeof(catalog::LocationHash)));
  return std::max<catalog::LocationHash>(hash.value_or(0), 1);
}

}  // namespace

catalog::LocationHash hash_location(const ExportConfig& config) {
  return hash_fields(list_location_fields(config));
}

std::string describe_location(const ExportConfig& config) {
  if (!config.s3) return config.directory.value_or("").string();
  std::string endpoint = config.s3->endpoint;
  if (const std::size_t index = endpoint.rfind('@'); index != std::string::npos) {
    endpoint.erase(0, index + 1);
  }
  return fmt::format("{}/{}/{}", endpoint, config.s3->bucket, config.s3->prefix);
}

bool has_exports(const storage::Store& store) {
  const storage::StorageStatistics statistics = store.get_statistics();
  return statistics.exported_upload_count + statistics.export_lost_upload_count > 0;
}

void import_stored_location(const storage::Store& store, catalog::Coordinator& coordinator) {
  const Buffer stored = store.get_metadata(kStoredLocationKey);
  if (auto fields = decode<std::vector<std::string>>(stored); fields && !stored.empty()) {
    coordinator.merge_archive_register(
        {.generation = catalog::kImportedLocationGeneration, .location = hash_fields(*fields)});
  } else if (has_exports(store) && coordinator.get_archive_register().location == 0) {
    coordinator.merge_archive_register({.generation = catalog::kImportedLocationGeneration});
  }
}

}  // namespace haul::exporter
