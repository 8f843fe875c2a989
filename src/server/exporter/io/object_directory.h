// Objects as the files of a directory tree, usually a network mount.
#pragma once

#include <filesystem>

#include "server/exporter/core/target.h"

namespace haul::exporter {

// The blocking, thread-safe counterparts of Target's requests. An object is written as a temporary
// file, which publish_file() renames to its key.
//
// On a case-insensitive file system, keys that differ only in case share a file. They name the same
// content, so each key has a reference, an empty file, and the last reference deletes the content.
class ObjectDirectory {
 public:
  // Never creates `root`, which may be a mount point that is gone.
  explicit ObjectDirectory(std::filesystem::path root) : root_(std::move(root)) {}

  [[nodiscard]] const std::filesystem::path& get_root() const { return root_; }

  // Returns its key: its path relative to the root.
  [[nodiscard]] Expected<std::string> create_temporary_file(const std::string& key) const;
  // Syncs the bytes.
  [[nodiscard]] Expected<> write_payload(const std::string& temporary_key, std::uint64_t offset,
                                         const Payload& payload) const;
  [[nodiscard]] Expected<WriteResult> publish_file(const std::string& temporary_key,
                                                   const ObjectHeader& header) const;
  // Other servers share the directory, so this removes only files that were not written for a day.
  void remove_abandoned_files() const;

  // Syncs the object's name, since its writer may have been interrupted, and adds the reference.
  [[nodiscard]] Expected<ObjectInfo> head_object(const std::string& key) const;
  [[nodiscard]] Expected<ObjectRange> get_object(const std::string& key, std::uint64_t offset,
                                                 std::size_t length,
                                                 const ProgressObserver& observer) const;
  [[nodiscard]] Expected<> delete_object(const std::string& key) const;
  [[nodiscard]] Expected<KeyPage> list_objects(const std::string& prefix,
                                               const std::string& after) const;

 private:
  [[nodiscard]] Expected<bool> needs_reference(const std::string& key) const;
  [[nodiscard]] Expected<> add_reference(const std::string& key) const;
  // The files of all keys that equal `key` but for case, whose names continue with `infix`.
  [[nodiscard]] Expected<std::vector<std::string>> list_reference_files(
      const std::string& key, std::string_view infix) const;
  [[nodiscard]] Expected<> release_reference(const std::string& key) const;
  [[nodiscard]] Expected<> finish_deletions(const std::string& key) const;
  [[nodiscard]] Expected<> delete_file(const std::string& key) const;
  [[nodiscard]] Expected<> remove_empty_parents(const std::string& key) const;
  [[nodiscard]] Expected<> create_subdirectories(const std::filesystem::path& relative_path) const;
  Expected<> collect_keys(const std::string& directory_key, const std::string& prefix,
                          const std::string& after, KeyPage& page) const;

  std::filesystem::path root_;
};

}  // namespace haul::exporter
