#include "server/exporter/manifest/manifest_restore.h"

#include <spdlog/spdlog.h>

#include "server/exporter/core/operation.h"
#include "server/exporter/manifest/manifest.h"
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

bool is_time_keyed(const std::string& key) {
  return get_manifest_position(key).stream == catalog::kTimeKeyedStream;
}

class ManifestRestore final : public Operation<> {
 public:
  ManifestRestore(Context& context, std::vector<std::string> keys, RestoreMode mode,
                  RestoreProgress& progress, ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        keys_(std::move(keys)),
        mode_(mode),
        progress_(progress) {}

  void start() {
    if (progress_.superseded_versions || std::ranges::none_of(keys_, is_time_keyed)) {
      return send_requests();
    }
    list_markers("");
  }

 private:
  void list_markers(const std::string& after) {
    context_.target->list_objects(layout_.get_superseded_prefix(), after,
                                  bind_success_step([this](const KeyPage& page) {
                                    for (const std::string& key : page.keys)
                                      listed_markers_.add_marker(key);
                                    if (page.is_truncated) return list_markers(page.keys.back());
                                    progress_.superseded_versions = std::move(listed_markers_);
                                    send_requests();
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
    finish({});
  }

  void read_manifest(const std::string& key) {
    ++read_count_;
    context_.target->get_object(
        key, 0, kMaxManifestSize, bind_step([this, key](const Expected<ObjectRange>& range) {
          if (!range && range.error().cause == ErrorCause::kFailed && may_skip_cold_manifest(key))
            return skip_cold_manifest(key, range.error());
          --read_count_;
          handle_manifest(key, range.and_then([&](const ObjectRange& manifest) {
            return parse_or_repair_manifest(key, manifest.bytes.view);
          }));
          send_requests();
        }));
  }

  void skip_cold_manifest(const std::string& key, const Error& error) {
    context_.target->head_object(key, bind_step([=, this](const Expected<ObjectInfo>& info) {
                                   --read_count_;
                                   if (!info || !info->is_cold) failure_ = error;
                                   send_requests();
                                 }));
  }

  void handle_manifest(const std::string& key, Expected<std::vector<catalog::Version>> versions) {
    if (versions) {
      for (catalog::Version& version : *versions) {
        track_pending_events(version, key.starts_with(kFormat1ManifestDirectory));
      }
      if (is_time_keyed(key)) {
        std::erase_if(*versions, std::bind_front(&SupersededVersions::contains,
                                                 &*progress_.superseded_versions));
      }
      std::ranges::move(*versions, std::back_inserter(versions_));
    } else if (versions.error().cause == ErrorCause::kNotFound) {
      spdlog::debug("manifest {} was deleted after its listing, as after a checkpoint", key);
    } else if (versions.error().cause == ErrorCause::kDamaged && is_optional(key)) {
      spdlog::debug("manifest {} is skipped: {}", key, versions.error().message);
    } else if (versions.error().cause == ErrorCause::kDamaged) {
      progress_.damaged_keys.insert(key);
      spdlog::error("cannot restore the uploads of a manifest: {}", versions.error().message);
    } else {
      failure_ = versions.error();
    }
  }

  [[nodiscard]] bool may_skip_cold_manifest(const std::string& key) const {
    return mode_ == RestoreMode::kCompare || is_optional(key);
  }

  [[nodiscard]] bool is_optional(const std::string& key) const {
    const std::uint64_t number = get_manifest_position(key).number;
    return mode_ != RestoreMode::kCompare && is_time_keyed(key) && number > 0 &&
           number <= progress_.last_optional_number;
  }

  void track_pending_events(catalog::Version& version, bool is_format1) {
    for (storage::Completion& completion : version.state.completions) {
      const std::uint64_t generation = completion.attempt.migrated_generation;
      if (is_format1) {
        completion.is_notified = !progress_.pending_events.contains({version.key, generation});
      } else if (generation != 0 && !completion.is_notified) {
        progress_.pending_events.emplace(version.key, generation);
      }
    }
  }

  void restore_version(catalog::Version version) {
    ++commit_count_;
    if (mode_ == RestoreMode::kCompare) return compare_version(version);
    const std::uint64_t stream = version.state.manifest ? version.state.manifest->stream : 0;
    std::string marker_key =
        stream == catalog::kTimeKeyedStream && version.state.removed_attempt.is_set()
            ? make_superseded_key(layout_, version)
            : "";
    context_.coordinator.restore_state(
        std::move(version.key), std::move(version.state),
        bind_step([this, stream, marker_key = std::move(marker_key)](
                      const Expected<catalog::RestoreOutcome>& outcome) {
          if (outcome == catalog::RestoreOutcome::kSuperseded) return write_marker(marker_key);
          --commit_count_;
          if (outcome) ++context_.statistics.restored_manifest_count;
          if (!outcome) failure_ = outcome.error();
          if (outcome == catalog::RestoreOutcome::kUncommitted) {
            progress_.uncommitted_streams.insert(stream);
          }
          send_requests();
        }));
  }

  void write_marker(const std::string& key) {
    store_metadata(context_, key, Payload::create({'\n'}),
                   bind_step([this](const Expected<StoredObject>& result) {
                     --commit_count_;
                     if (!result) failure_ = result.error();
                     send_requests();
                   }));
  }

  void compare_version(const catalog::Version& version) {
    context_.store.find_record(
        version.key, bind_step([this, version](const Expected<storage::UploadRecord>& record) {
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
  RestoreMode mode_;
  RestoreProgress& progress_;
  KeyLayout layout_{*context_.coordinator.get_cluster_id()};
  SupersededVersions listed_markers_;
  std::vector<catalog::Version> versions_;
  std::size_t read_count_ = 0;
  std::size_t commit_count_ = 0;
  std::optional<Error> failure_;
};

}  // namespace

void restore_manifests(Context& context, std::vector<std::string> keys, RestoreMode mode,
                       RestoreProgress& progress, Callback<> callback) {
  start_operation<ManifestRestore>(context, std::move(keys), mode, progress, std::move(callback));
}

}  // namespace haul::exporter
