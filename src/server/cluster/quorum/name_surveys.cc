#include "server/cluster/quorum/name_surveys.h"

#include "base/tagged_codec.h"
#include "server/catalog/coordinator.h"

namespace haul::cluster {
namespace {

// So many misses within the period start a survey.
constexpr std::size_t kMinMissCount = 8;
constexpr Duration kMissCountPeriod = 1s;
// As multiples of a survey's duration, so that their share of the time does not grow with the name.
constexpr int kSurveyPauseFactor = 4;
constexpr int kSurveyLifetimeFactor = 20;
constexpr Duration kMinSurveyPause = 1s;
constexpr Duration kMinSurveyLifetime = 60s;
// A version takes about 100 bytes, so the surveys hold up to a tenth of the replica's buffer.
constexpr std::uint64_t kReplicaBytesPerSurveyedVersion = 1024;

std::uint64_t get_hash_prefix(const Sha256Digest& digest) {
  return load_big_endian<std::uint64_t>(digest.data());
}

// Precondition: `state` has a Seal.
std::uint64_t compute_completion_fingerprint(const UploadState& state) {
  Sha256State hash;
  hash.update(state.seal->sha256);
  hash.update(encode_tagged(state.removed_attempt));
  for (const storage::Completion& completion : state.completions)
    hash.update(encode_tagged(completion.attempt));
  return get_hash_prefix(hash.compute_digest());
}

}  // namespace

std::optional<Sha256Digest> find_content_hash(const UploadState& state) {
  return state.seal ? state.seal->sha256 : state.expected_sha256;
}

bool NameSurveys::Finding::applies_to(const UploadState& state) const {
  return state.is_complete() && compute_completion_fingerprint(state) == fingerprint;
}

auto NameSurveys::find_result(const VersionKey& key) -> std::optional<Finding> {
  if (entries_.empty()) return std::nullopt;
  erase_expired_entries();
  const auto entry = entries_.find({key.truck, key.name});
  if (entry == entries_.end() || entry->second.is_running || !entry->second.survey)
    return std::nullopt;
  const Survey& survey = *entry->second.survey;
  const auto version = survey.versions.find(key.upload_id);
  if (version == survey.versions.end()) return std::nullopt;
  const Content& content = survey.contents.at(version->second.hash_prefix);
  return Finding{version->second.fingerprint, content.has_other_id, survey.has_repeated_save};
}

void NameSurveys::record_miss(const VersionKey& key) {
  const auto [position, is_new] = entries_.try_emplace({key.truck, key.name});
  Entry& entry = position->second;
  if (is_new || context_.now - entry.count_start_time > kMissCountPeriod) {
    entry.count_start_time = context_.now;
    entry.miss_count = 0;
    if (!entry.survey)
      entry.expiry_time = std::max(entry.next_start_time, context_.now + kMissCountPeriod);
  }
  if (++entry.miss_count < kMinMissCount || entry.is_running ||
      context_.now < entry.next_start_time)
    return;
  discard_survey(entry);
  entry.is_running = true;
  entry.survey = std::make_shared<Survey>(Survey{position->first, context_.now});
  collect_versions(entry.survey, std::nullopt);
}

void NameSurveys::erase_expired_entries() {
  if (context_.now < next_expiry_check_time_) return;
  next_expiry_check_time_ = context_.now + kMissCountPeriod;
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const bool has_expired = !entry->second.is_running && context_.now > entry->second.expiry_time;
    if (has_expired) discard_survey(entry->second);
    entry = has_expired ? entries_.erase(entry) : std::next(entry);
  }
}

void NameSurveys::collect_versions(const std::shared_ptr<Survey>& survey,
                                   std::optional<VersionKey> after) {
  const auto select_goal = [this](const VersionKey&, const UploadState& state) {
    return state.is_complete() && has_pending_work_(state) ? std::optional(SyncGoal::kState)
                                                           : std::nullopt;
  };
  const auto handle_page = [this, survey](const Expected<VersionPage>& page) {
    if (!page) return finish_survey(*survey, /*has_succeeded=*/false);
    const std::size_t max_version_count =
        context_.config.max_replica_buffered_bytes / kReplicaBytesPerSurveyedVersion;
    for (const ListedVersion& version : page->versions) {
      const UploadState& state = version.committed.state;
      if (version.write_back_failure || !state.is_complete()) continue;
      if (version_count_ >= max_version_count) return compare_versions(survey);
      const upload::VersionId& id = version.key.upload_id;
      const std::uint64_t hash_prefix = get_hash_prefix(state.seal->sha256);
      const bool is_new =
          survey->versions.insert({id, {compute_completion_fingerprint(state), hash_prefix}})
              .second;
      HAUL_CHECK(is_new);
      survey->contents.try_emplace(hash_prefix, Content{id}).first->second.add_id(id);
      ++version_count_;
    }
    page->next ? collect_versions(survey, page->next) : compare_versions(survey);
  };
  list_page(context_,
            {.truck = survey->name.first,
             .name = survey->name.second,
             .after = std::move(after),
             .limit = storage::kMaxPageSize},
            select_goal, handle_page);
}

// The merged state of two replicas has every commit, so this pass needs no write-back.
void NameSurveys::compare_versions(const std::shared_ptr<Survey>& survey) {
  if (survey->versions.empty()) return finish_survey(*survey, /*has_succeeded=*/false);
  const auto visit_version = [survey](const VersionKey& key, const UploadState& state) {
    survey->has_repeated_save |= state.completions.size() > 1 && catalog::has_random_id(key, state);
    if (const std::optional<Sha256Digest> sha256 = find_content_hash(state)) {
      const auto content = survey->contents.find(get_hash_prefix(*sha256));
      if (content != survey->contents.end()) content->second.add_id(key.upload_id);
    }
    return std::optional<SyncGoal>();
  };
  list_versions(context_, {.truck = survey->name.first, .name = survey->name.second}, visit_version,
                [this, survey](const Expected<VersionPage>& page) {
                  finish_survey(*survey, page.has_value());
                });
}

void NameSurveys::finish_survey(const Survey& survey, bool has_succeeded) {
  Entry& entry = entries_.at(survey.name);
  const Duration duration = context_.now - survey.start_time;
  entry.is_running = false;
  entry.next_start_time = context_.now + std::max(kMinSurveyPause, kSurveyPauseFactor * duration);
  entry.expiry_time =
      has_succeeded ? context_.now + std::max(kMinSurveyLifetime, kSurveyLifetimeFactor * duration)
                    : entry.next_start_time;
  if (!has_succeeded) discard_survey(entry);
}

void NameSurveys::discard_survey(Entry& entry) {
  if (entry.survey) version_count_ -= std::exchange(entry.survey, nullptr)->versions.size();
}

}  // namespace haul::cluster
