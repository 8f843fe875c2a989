// What the rules for object keys need to know of the versions that share a name and a hash.
#pragma once

#include <map>
#include <set>
#include <string>

#include "server/storage/upload_state.h"

namespace haul::catalog {

// Each query concerns the siblings of `id`: the members with another upload id. It does not visit
// them, and all members share one group, so that equal versions cost no more than different ones.
class ContentGroup {
 public:
  void add_version(const upload::VersionId& id, const storage::UploadState& state) {
    member_ids_.insert(id);
    if (state.is_live()) live_ids_.insert(id);
    if (state.kept_attempt.is_set()) keeping_ids_.insert(id);
    for (const storage::ExportRecord& object : state.exports) {
      recording_ids_[object.key].insert(id);
      if (!state.is_covered(object.attempt)) owning_ids_[object.key].insert(id);
    }
  }

  [[nodiscard]] bool has_sibling(const upload::VersionId& id) const {
    return has_other_id(member_ids_, id);
  }
  [[nodiscard]] bool has_live_sibling(const upload::VersionId& id) const {
    return has_other_id(live_ids_, id);
  }
  // A sibling's tombstone keeps objects.
  [[nodiscard]] bool has_keeping_sibling(const upload::VersionId& id) const {
    return has_other_id(keeping_ids_, id);
  }
  // A sibling has an export record of `object_key`.
  [[nodiscard]] bool has_recording_sibling(const upload::VersionId& id,
                                           const std::string& object_key) const {
    return has_other_id(recording_ids_, object_key, id);
  }
  // The same, and no tombstone covers that record.
  [[nodiscard]] bool has_owning_sibling(const upload::VersionId& id,
                                        const std::string& object_key) const {
    return has_other_id(owning_ids_, object_key, id);
  }

 private:
  using Ids = std::set<upload::VersionId>;
  using IdsByObject = std::map<std::string, Ids>;

  static bool has_other_id(const Ids& ids, const upload::VersionId& id) {
    return ids.size() > ids.count(id);
  }
  static bool has_other_id(const IdsByObject& objects, const std::string& object_key,
                           const upload::VersionId& id) {
    const auto object = objects.find(object_key);
    return object != objects.end() && has_other_id(object->second, id);
  }

  Ids member_ids_;
  Ids live_ids_;
  Ids keeping_ids_;
  IdsByObject recording_ids_;
  IdsByObject owning_ids_;
};

}  // namespace haul::catalog
