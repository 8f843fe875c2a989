// Records, outside the data directory, which data that directory holds. Nothing inside it can show
// that it is empty or foreign because its disk is not mounted, or because it was deleted or
// replaced.
#pragma once

#include <filesystem>

#include "base/disk.h"
#include "server/catalog/coordinator.h"

namespace haul::server {

class DirectoryMarker {
 public:
  // Blocks. `file_system` is the data directory, before its store is opened.
  static Expected<DirectoryMarker> load(const std::filesystem::path& state_directory,
                                        const std::filesystem::path& data_directory,
                                        FileSystem& file_system);

  // Why the directory must be neither read nor written. A cluster checks its members' directories
  // by their names and its cluster id.
  [[nodiscard]] std::optional<Error> find_mismatch(bool is_single_server) const;
  // Set if the directory has a new store, which cannot tell that a file is absent until its peers
  // or its archive have refilled it.
  [[nodiscard]] std::optional<catalog::ClusterId> get_cluster_id() const;
  [[nodiscard]] std::string describe_loss() const;
  // Makes save_marker() record the new store alone.
  void forget_lost_store() { recorded_ = {}; }
  // Blocks. If get_cluster_id() is set and is not `cluster_id`, the lost store stays recorded
  // beside the new one.
  [[nodiscard]] Expected<> save_marker(std::uint64_t store_id,
                                       const std::optional<catalog::ClusterId>& cluster_id) const;

 private:
  struct Content {
    std::uint64_t store_id = 0;  // 0 for an empty directory.
    std::string mount_point;
    std::optional<catalog::ClusterId> cluster_id;
    std::uint64_t replacement_store_id = 0;  // The store in use since `store_id` was lost.
    HAUL_FIELDS(store_id, mount_point, cluster_id, replacement_store_id)
    bool operator==(const Content&) const = default;
  };

  [[nodiscard]] std::string describe_fault(std::string_view fault) const;

  std::filesystem::path path_;
  std::filesystem::path data_directory_;
  Content recorded_;
  Content actual_;
};

}  // namespace haul::server
