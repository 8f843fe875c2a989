#include "server/exporter/identity/split_archive.h"

#include "server/exporter/core/operation.h"
#include "server/exporter/manifest/manifest.h"
#include "server/exporter/manifest/newest_manifest.h"

namespace haul::exporter {
namespace {

class LocationCheck final : public Operation<> {
 public:
  LocationCheck(Context& context, std::string manifest_key, std::string object_key,
                ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        manifest_key_(std::move(manifest_key)),
        object_key_(std::move(object_key)) {}

  void start() {
    check_key(manifest_key_, [this](bool exists) { exists ? finish({}) : check_object(); });
  }

 private:
  void check_object() {
    check_key(object_key_, [this](bool exists) { exists ? finish({}) : check_loss_marker(); });
  }

  void check_loss_marker() {
    find_loss_marker(context_, manifest_key_, bind_success_step([this](bool is_covered) {
                       is_covered ? finish({}) : check_owner();
                     }));
  }

  // The claim after the start has found or written it.
  void check_owner() {
    check_key(kOwnerKey, [this](bool exists) {
      if (!exists) return finish({});
      finish(make_error(ErrorCause::kUnavailable,
                        "the export target lacks object {} and its manifest {}, so another member "
                        "may use another target; give all servers the same [export] table and the "
                        "whole archive, or {} if the archive has lost both",
                        object_key_, manifest_key_,
                        context_.has_recent_move ? "wait for the scrub" : "restart this server"));
    });
  }

  template <typename Step>
  void check_key(const std::string& key, Step step) {
    check_existence(*context_.target, key, bind_success_step(std::move(step)));
  }

  Context& context_;
  std::string manifest_key_;
  std::string object_key_;
};

}  // namespace

// A target that is not external may be this server's alone.
bool may_have_split_archive(const Context& context) {
  return !context.is_single_server && context.coordinator.has_peers() && context.external_check &&
         context.coordinator.get_cluster_id();
}

void check_export_location(Context& context, const storage::UploadState& state,
                           const std::string& object_key, Callback<> callback) {
  const std::optional<storage::ManifestReference>& manifest = state.manifest;
  if (!may_have_split_archive(context) || !manifest || manifest->sequence == 0 ||
      (!context.has_recent_move &&
       std::cmp_less(manifest->sequence / 1000, context.start_unix_seconds))) {
    return callback({});
  }
  const KeyLayout layout{*context.coordinator.get_cluster_id()};
  start_operation<LocationCheck>(context,
                                 make_manifest_key(layout, manifest->sequence, manifest->sha256),
                                 object_key, std::move(callback));
}

}  // namespace haul::exporter
