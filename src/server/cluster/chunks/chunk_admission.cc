#include "server/cluster/chunks/chunk_admission.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "base/backoff.h"

namespace haul::cluster {
namespace {

// A failed trial delays its upload by ChunkLimits::fallback_delay.
constexpr ExponentialBackoff kTrialBackoff{.first_delay = 5s, .max_delay = 160s};

std::uint64_t hash_version(const VersionKey& key) {
  return absl::HashOf(key.truck, key.name, key.upload_id);
}

}  // namespace

bool is_placement_stageable(const Context& context, const std::string& truck) {
  const ReplicaSet& replicas = context.placement->get_replicas(truck);
  return replicas.servers.size() == kReplicaCount && replicas.contains(context.self) &&
         std::ranges::none_of(replicas.servers,
                              [&](ServerId server) { return replicas.is_gaining(server); });
}

std::optional<ReplicationCause> ChunkAdmission::admit_upload(const Context& context,
                                                             const WriteOpening& opening,
                                                             upload::StagingSupport staging) {
  using enum ReplicationCause;
  const catalog::ChunkArchive* archive = context.find_chunk_archive();
  if (archive == nullptr || archive->get_support() == catalog::ChunkSupport::kDisabled)
    return kDisabled;
  if (staging == upload::StagingSupport::kUnknown) return kOldTruck;
  if (staging != upload::StagingSupport::kAccepted) return kGrowing;
  if (opening.is_urgent) return kUrgent;
  const catalog::ChunkLimits& limits = archive->get_limits();
  if (opening.expected_size <= limits.min_file_size || opening.expected_size > limits.max_file_size)
    return kSize;
  if (!is_placement_stageable(context, opening.key.truck)) return kPlacement;
  if (archive->get_support() != catalog::ChunkSupport::kReady) return kArchive;
  if (const auto cause = excluded_versions_.find_value(hash_version(opening.key))) return cause;
  if (trial_count_ == 0) return std::nullopt;
  if (context.now < trial_time_) return kArchive;
  schedule_trial(context.now);
  return std::nullopt;
}

void ChunkAdmission::record_archive_failure(TimePoint now) {
  if (trial_count_ == 0) schedule_trial(now);
}

void ChunkAdmission::schedule_trial(TimePoint now) {
  trial_time_ = now + kTrialBackoff.get_delay(trial_count_++);
}

void ChunkAdmission::exclude_version(const VersionKey& key, ReplicationCause cause) {
  excluded_versions_.set_value(hash_version(key), cause);
}

}  // namespace haul::cluster
