#include "server/exporter/manifest/manifest_check.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "server/exporter/core/operation.h"
#include "server/exporter/core/version_rules.h"
#include "server/exporter/manifest/manifest.h"

namespace haul::exporter {
namespace {

// Two servers may have written manifests at once, each without the other's change.
bool restores_state(const storage::UploadState& entry, const storage::UploadState& state) {
  return entry.archived_attempt >= state.archived_attempt &&
         entry.removed_attempt >= state.purged_attempt &&
         entry.policy.revision >= state.policy.revision &&
         std::ranges::all_of(state.exports, [&](const storage::ExportRecord& object) {
           const storage::ExportRecord* archived = find_export_record(entry, object.key);
           return archived != nullptr && archived->attempt >= object.attempt;
         });
}

class ManifestCheck final : public Operation<std::uint64_t> {
 public:
  ManifestCheck(Context& context, ManifestWriter& manifests, catalog::Version version,
                bool replaces_damaged_manifest, ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        manifests_(manifests),
        version_(std::move(version)),
        replaces_damaged_manifest_(replaces_damaged_manifest) {}

  void start() {
    const std::optional<storage::ManifestReference>& reference = version_.state.manifest;
    if (!reference) return read_state();
    key_ = make_manifest_key(context_.archive.get_layout(), *reference);
    context_.target->get_object(
        key_, 0, kMaxManifestSize, bind_step([this](const Expected<ObjectRange>& range) {
          range ? decode_manifest(range->bytes) : handle_error(range.error());
        }));
  }

 private:
  void decode_manifest(const SharedBytes& content) {
    read_size_ = content.size();
    context_.jobs.submit(
        [key = key_, content, version = version_]() -> Expected<bool> {
          const auto entries = parse_manifest(key, content.view);
          HAUL_TRY(entries);
          return std::ranges::any_of(*entries, [&](const catalog::Version& entry) {
            return entry.key == version.key && restores_state(entry.state, version.state);
          });
        },
        bind_step([this](const Expected<bool>& is_current) {
          if (!is_current) return handle_error(is_current.error());
          *is_current ? finish(read_size_) : read_state();
        }));
  }

  void handle_error(const Error& error) {
    if (error.cause == ErrorCause::kDamaged && !replaces_damaged_manifest_) {
      return finish(make_error(error.cause,
                               "manifest {} is damaged; copy it again, or delete it: {}", key_,
                               error.message));
    }
    if (error.cause != ErrorCause::kNotFound && error.cause != ErrorCause::kDamaged) {
      return finish(make_unexpected(error));
    }
    ++context_.statistics.lost_manifest_entry_count;
    spdlog::error("the archive has lost the manifest of {}, which is written again: {}",
                  storage::describe_upload(version_.key), error.message);
    read_state();
  }

  // This disk's state may have changes that were never committed.
  void read_state() {
    read_committed_version(context_.coordinator, version_.key, version_.state.seal,
                           bind_success_step([this](CommittedVersion committed) {
                             version_ = std::move(committed.version);
                             write_manifest();
                           }));
  }

  void write_manifest() {
    manifests_.write_entry(version_, bind_success_step([this] { finish(read_size_); }));
  }

  Context& context_;
  ManifestWriter& manifests_;
  catalog::Version version_;
  bool replaces_damaged_manifest_;
  std::string key_;
  std::uint64_t read_size_ = 0;
};

}  // namespace

void check_manifest(Context& context, ManifestWriter& manifests, catalog::Version version,
                    Callback<std::uint64_t> callback) {
  start_operation<ManifestCheck>(context, manifests, std::move(version),
                                 /*replaces_damaged_manifest=*/false, std::move(callback));
}

void repair_manifest(Context& context, ManifestWriter& manifests, catalog::Version version,
                     Callback<std::uint64_t> callback) {
  start_operation<ManifestCheck>(context, manifests, std::move(version),
                                 /*replaces_damaged_manifest=*/true, std::move(callback));
}

}  // namespace haul::exporter
