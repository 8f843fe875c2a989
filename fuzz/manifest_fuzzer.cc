// A manifest of either format with a valid hash, and the rules that then read its states.
#include "server/exporter/core/version_rules.h"
#include "server/exporter/manifest/manifest.h"
#include "server/exporter/work/version_description.h"

namespace haul::exporter {
namespace {

void apply_rules(const catalog::Version& version) {
  const DeletionPlan plan = plan_deletion({}, {version}, {});
  HAUL_CHECK(plan.deleted_keys.empty() || !version.state.is_live());
  if (!version.state.is_complete()) return;
  make_object_header(version, plan_complete_object({}, {version}));
  make_completion_event(version, version.state.completions.back());
}

void parse_as(std::string_view directory, Bytes manifest) {
  const auto versions =
      parse_manifest(fmt::format("{}{}", directory, to_hex(compute_sha256(manifest))), manifest);
  if (!versions) return;
  for (const catalog::Version& version : *versions) apply_rules(version);
}

}  // namespace
}  // namespace haul::exporter

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  haul::exporter::parse_as(haul::exporter::kManifestDirectory, {data, size});
  haul::exporter::parse_as(haul::exporter::kFormat1ManifestDirectory, {data, size});
  return 0;
}
