#include "server/exporter/manifest/manifest_restore.h"

#include <spdlog/spdlog.h>

#include "server/catalog/catalog.h"
#include "server/exporter/core/operation.h"
#include "server/exporter/manifest/manifest.h"
#include "server/exporter/manifest/superseded_versions.h"
#include "server/exporter/object/object_write.h"

namespace haul::exporter {
namespace {

constexpr std::size_t kMaxConcurrentReadCount = 32;
constexpr std::size_t kMaxConcurrentCommitCount = 256;

Expected<std::vector<catalog::Version>> parse_or_repair_manifest(const std::string& key,
                                                                 Bytes manifest) {
  Expected<std::vector<catalog::Version>> versions = parse_manifest(key, manifest);
  if (versions) return versions;
  const std::optional<Buffer> repaired = repair_manifest(key, manifest);
  if (!repaired) return versions;
  spdlog::warn("manifest {} is damaged, and is read from its intact half", key);
  return parse_manifest(key, *repaired);
}

class ManifestRestore final : public Operation<std::vector<std::string>> {
 public:
  ManifestRestore(Context& context, std::vector<std::string> keys, RestoreOptions options,
                  PendingEvents& pending_events, ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        keys_(std::move(keys)),
        options_(std::move(options)),
        pending_events_(pending_events) {}

  void start() { list_markers(""); }

 private:
  void list_markers(const std::string& after) {
    context_.target->list_objects(
        layout_.get_superseded_prefix(), after, bind_success_step([this](const KeyPage& page) {
          for (const std::string& key : page.keys) superseded_versions_.add_marker(key);
          page.is_truncated ? list_markers(page.keys.back()) : send_requests();
        }));
  }

  void send_requests() {
    while (!failure_ && !versions_.empty() && commit_count_ < kMaxConcurrentCommitCount) {
      restore_version(std::move(versions_.back()));
      versions_.pop_back();
    }
    while (!failure_ && versions_.empty() && !keys_.empty() &&
           read_count_ < kMaxConcurrentReadCount) {
      read_manifest(keys_.back());
      keys_.pop_back();
    }
    if (read_count_ + commit_count_ > 0) return;
    if (failure_) return finish(make_unexpected(*failure_));
    finish(std::move(damaged_keys_));
  }

  void read_manifest(const std::string& key) {
    ++read_count_;
    context_.target->get_object(
        key, 0, kMaxManifestSize, bind_step([this, key](const Expected<ObjectRange>& range) {
          --read_count_;
          handle_manifest(key, range.and_then([&](const ObjectRange& manifest) {
            return parse_or_repair_manifest(key, manifest.bytes.view);
          }));
          send_requests();
        }));
  }

  void handle_manifest(const std::string& key, Expected<std::vector<catalog::Version>> versions) {
    if (versions) {
      for (catalog::Version& version : *versions) {
        track_pending_events(version, key.starts_with(kFormat1ManifestDirectory));
      }
      std::erase_if(*versions,
                    std::bind_front(&SupersededVersions::contains, &superseded_versions_));
      std::ranges::move(*versions, std::back_inserter(versions_));
    } else if (versions.error().cause == ErrorCause::kNotFound) {
      spdlog::warn("manifest {} was deleted during the rebuild", key);
    } else if (versions.error().cause == ErrorCause::kDamaged) {
      damaged_keys_.push_back(key);
      spdlog::error("cannot restore the uploads of a manifest: {}", versions.error().message);
    } else if (key <= options_.last_known_key || (versions.error().cause == ErrorCause::kFailed &&
                                                  key <= options_.last_optional_key)) {
      spdlog::debug("manifest {} is skipped: {}", key, versions.error().message);
    } else {
      failure_ = versions.error();
    }
  }

  void track_pending_events(catalog::Version& version, bool is_format1) {
    for (storage::Completion& completion : version.state.completions) {
      const std::uint64_t generation = completion.attempt.migrated_generation;
      if (is_format1) {
        completion.is_notified = !pending_events_.contains({version.key, generation});
      } else if (generation != 0 && !completion.is_notified) {
        pending_events_.emplace(version.key, generation);
      }
    }
  }

  void restore_version(catalog::Version version) {
    ++commit_count_;
    if (options_.mode != RestoreMode::kCommit) return compare_version(version);
    commit_version(std::move(version));
  }

  void commit_version(catalog::Version version) {
    // Only a state with a tombstone can be superseded.
    const std::string marker_key =
        version.state.removed_attempt.is_set() ? make_superseded_key(layout_, version) : "";
    context_.coordinator.restore_state(
        std::move(version.key), std::move(version.state),
        bind_step([this, marker_key](const Expected<catalog::RestoreOutcome>& outcome) {
          if (outcome == catalog::RestoreOutcome::kSuperseded) return write_marker(marker_key);
          finish_commit(get_outcome(outcome));
        }));
  }

  void write_marker(const std::string& key) {
    store_metadata(context_, key, Payload::create({'\n'}),
                   bind_step([this](const Expected<StoredObject>& result) {
                     finish_commit(get_outcome(result));
                   }));
  }

  void finish_commit(const Expected<>& result) {
    --commit_count_;
    if (result && options_.mode == RestoreMode::kCommit)
      ++context_.statistics.restored_manifest_count;
    if (!result) failure_ = result.error();
    send_requests();
  }

  void compare_version(const catalog::Version& version) {
    context_.store.find_record(
        version.key, bind_step([this, version](const Expected<storage::UploadRecord>& record) {
          if (options_.mode == RestoreMode::kCommitMissing) {
            const bool is_known = record && catalog::includes_history(record->state, version.state);
            return is_known ? finish_commit({}) : commit_version(version);
          }
          --commit_count_;
          if (!record) {
            failure_ = record.error();
          } else if (std::max(record->state.latest_attempt, record->state.removed_attempt) <
                         version.state.latest_attempt ||
                     record->state.removed_attempt < version.state.removed_attempt) {
            failure_ = {ErrorCause::kWrongCluster,
                        fmt::format("this disk lacks what release 0.1 has exported about {}; set "
                                    "export.rebuild_index if it is a backup, or export.cluster_id "
                                    "= \"{}\" if another installation shares the archive",
                                    storage::describe_upload(version.key),
                                    to_hex(*context_.coordinator.get_cluster_id()))};
          }
          send_requests();
        }));
  }

  Context& context_;
  std::vector<std::string> keys_;
  RestoreOptions options_;
  PendingEvents& pending_events_;
  KeyLayout layout_{*context_.coordinator.get_cluster_id()};
  SupersededVersions superseded_versions_;
  std::vector<catalog::Version> versions_;
  std::size_t read_count_ = 0;
  std::size_t commit_count_ = 0;
  std::vector<std::string> damaged_keys_;
  std::optional<Error> failure_;
};

}  // namespace

void restore_manifests(Context& context, std::vector<std::string> keys, RestoreOptions options,
                       PendingEvents& pending_events, Callback<std::vector<std::string>> callback) {
  start_operation<ManifestRestore>(context, std::move(keys), std::move(options), pending_events,
                                   std::move(callback));
}

std::vector<std::string> select_manifest_keys(const KeyPage& page) {
  std::vector<std::string> keys = page.keys;
  std::erase_if(keys, [](const std::string& key) { return key.ends_with('/'); });
  return keys;
}

}  // namespace haul::exporter
