// Reads a name with many versions once for its whole backlog of exports, or of events.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>

#include "server/cluster/quorum/list_operation.h"

namespace haul::cluster {

// An export or an event needs a listing of its name that starts after its own version's commit
// (models/archive.m, models/repeated_event.m), but may act on it any time later. A survey therefore
// lists the name twice. The first pass finds the committed versions with pending work, and the
// second is that listing for each of them. See journal/reads-of-one-name.md.
class NameSurveys {
 public:
  using StateFilter = std::function<bool(const UploadState&)>;

  struct Finding {
    std::uint64_t fingerprint = 0;  // Of the version's completions and tombstone in the first pass.
    bool has_sibling = false;       // Another version of the name has its hash.
    bool has_repeated_save =
        false;  // Some version of the name has a random id and two completions.

    // False if the version has changed since the first pass.
    [[nodiscard]] bool applies_to(const UploadState& state) const;
  };

  // `has_pending_work` selects among the complete versions.
  NameSurveys(Context& context, StateFilter has_pending_work)
      : context_(context), has_pending_work_(std::move(has_pending_work)) {}

  [[nodiscard]] std::optional<Finding> find_result(const VersionKey& key);
  // For each request that needs a listing of its own. Frequent ones start a survey of the name.
  void record_miss(const VersionKey& key);

 private:
  using Name = std::pair<std::string, std::string>;  // With its truck first.

  struct PendingVersion {
    std::uint64_t fingerprint = 0;
    std::uint64_t hash_prefix = 0;
  };
  struct Content {
    upload::VersionId first_id{};
    bool has_other_id = false;

    void add_id(const upload::VersionId& id) { has_other_id |= id != first_id; }
  };
  struct Survey {
    Name name;
    TimePoint start_time;
    absl::flat_hash_map<upload::VersionId, PendingVersion> versions;
    absl::flat_hash_map<std::uint64_t, Content> contents;  // Of `versions`, by hash prefix.
    bool has_repeated_save = false;
  };
  struct Entry {
    TimePoint count_start_time;
    std::size_t miss_count = 0;
    bool is_running = false;
    TimePoint next_start_time;
    TimePoint expiry_time;
    std::shared_ptr<Survey> survey;  // Holds results unless it is running.
  };

  void erase_expired_entries();
  void collect_versions(const std::shared_ptr<Survey>& survey, std::optional<VersionKey> after);
  void compare_versions(const std::shared_ptr<Survey>& survey);
  void finish_survey(const Survey& survey, bool has_succeeded);
  void discard_survey(Entry& entry);

  Context& context_;
  StateFilter has_pending_work_;
  std::map<Name, Entry> entries_;
  std::size_t version_count_ = 0;  // In all surveys.
  TimePoint next_expiry_check_time_;
};

// That of the Seal, or else the expected one.
std::optional<Sha256Digest> find_content_hash(const UploadState& state);

}  // namespace haul::cluster
