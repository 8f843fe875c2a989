#include "server/exporter/manifest/manifest_check.h"

#include <absl/hash/hash.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "server/exporter/core/operation.h"
#include "server/exporter/core/version_rules.h"
#include "server/exporter/manifest/manifest.h"
#include "server/exporter/segment/segment_search.h"

namespace haul::exporter {
namespace {

constexpr std::size_t kMaxEntryHashCount = 3'500'000;  // They take 36 MiB.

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

// Of the manifest and of what restores_state() compares.
std::uint64_t hash_entry(const Sha256Digest& manifest_sha256, const catalog::Version& version,
                         const storage::Attempt& removed_attempt) {
  std::uint64_t hash = absl::HashOf(manifest_sha256, version.key.tie_fields(),
                                    version.state.archived_attempt.ordinal.value,
                                    removed_attempt.ordinal.value, version.state.policy.revision);
  for (const storage::ExportRecord& object : version.state.exports)
    hash = absl::HashOf(hash, object.key, object.attempt.ordinal.value);
  return hash;
}

}  // namespace

class ManifestChecker::Check final : public Operation<std::uint64_t> {
 public:
  Check(ManifestChecker& owner, catalog::Version version, ResultCallback callback)
      : Operation(std::move(callback)),
        owner_(owner),
        context_(owner.context_),
        version_(std::move(version)) {}

  void start() {
    const std::optional<storage::ManifestReference>& reference = version_.state.manifest;
    if (!reference) return find_in_segments([this] { read_state(); });
    if (owner_.is_checked(version_)) return context_.jobs.post(bind_step([this] { finish(0); }));
    sha256_ = reference->sha256;
    key_ = make_manifest_key(context_.archive.get_layout(), *reference);
    context_.target->get_object(
        key_, 0, kMaxManifestSize, bind_step([this](const Expected<ObjectRange>& range) {
          range ? decode_manifest(range->bytes) : handle_error(range.error());
        }));
  }

 private:
  void decode_manifest(const SharedBytes& content) {
    read_size_ = content.size();
    context_.jobs.submit([key = key_, content] { return parse_manifest(key, content.view); },
                         bind_step([this](const Expected<std::vector<catalog::Version>>& entries) {
                           entries ? compare_entries(*entries) : handle_error(entries.error());
                         }));
  }

  void compare_entries(const std::vector<catalog::Version>& entries) {
    if (owner_.entry_hashes_.size() > kMaxEntryHashCount) owner_.start_pass();
    bool is_current = false;
    for (const catalog::Version& entry : entries) {
      owner_.entry_hashes_.insert(hash_entry(sha256_, entry, entry.state.removed_attempt));
      is_current |= entry.key == version_.key && restores_state(entry.state, version_.state);
    }
    is_current ? finish(read_size_) : read_state();
  }

  // A checkpoint deletes the manifests of the records that it has written to segments.
  void find_in_segments(const std::function<void()>& handle_absence) {
    const std::optional<storage::AgedRoot> root =
        context_.store.find_catalog_root(version_.key.truck);
    if (!root) return handle_absence();
    find_segment_entries(
        owner_.segments_, *root, {version_.key},
        bind_step([this, handle_absence](const Expected<catalog::CatalogedVersions>& versions) {
          if (!versions)
            return is_object_lost(versions.error()) ? handle_absence()
                                                    : finish(make_unexpected(versions.error()));
          const std::optional<catalog::CatalogedVersion>& found = versions->front();
          const bool is_restored =
              found && (found->is_forgotten ? found->state.is_covered(version_.state.latest_attempt)
                                            : restores_state(found->state, version_.state));
          is_restored ? finish(read_size_) : handle_absence();
        }));
  }

  void handle_error(const Error& error) {
    if (error.cause == ErrorCause::kDamaged && !owner_.replaces_damaged_manifests_) {
      return finish(make_error(error.cause,
                               "manifest {} is damaged; copy it again, or delete it: {}", key_,
                               error.message));
    }
    if (error.cause != ErrorCause::kNotFound && error.cause != ErrorCause::kDamaged) {
      return finish(make_unexpected(error));
    }
    // A checkpoint may also have written the version to a later manifest since the caller's read.
    find_in_segments([this, error] {
      context_.store.find_record(
          version_.key, bind_success_step([this, error](const storage::UploadRecord& record) {
            if (record.state.manifest != version_.state.manifest) return finish(read_size_);
            ++context_.statistics.lost_manifest_entry_count;
            spdlog::error("the archive has lost the manifest of {}, which is written again: {}",
                          storage::describe_upload(version_.key), error.message);
            read_state();
          }));
    });
  }

  // This disk's state may have changes that were never committed.
  void read_state() {
    context_.coordinator.read_version(version_.key,
                                      bind_success_step([this](const catalog::Version& committed) {
                                        version_ = committed;
                                        write_manifest();
                                      }));
  }

  void write_manifest() {
    owner_.manifests_.write_entry(version_, bind_success_step([this] { finish(read_size_); }));
  }

  ManifestChecker& owner_;
  Context& context_;
  catalog::Version version_;
  std::string key_;
  Sha256Digest sha256_{};
  std::uint64_t read_size_ = 0;
};

void ManifestChecker::check_manifest(catalog::Version version, Callback<std::uint64_t> callback) {
  start_operation<Check>(*this, std::move(version), std::move(callback));
}

bool ManifestChecker::is_checked(const catalog::Version& version) const {
  const storage::UploadState& state = version.state;
  return state.manifest &&
         entry_hashes_.contains(hash_entry(state.manifest->sha256, version, state.purged_attempt));
}

}  // namespace haul::exporter
