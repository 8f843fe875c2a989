// The files of `haul get --output-dir`.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>

#include "base/file_descriptor.h"
#include "base/sha256.h"

namespace haul::admin {

// Paths are results of assign_output_paths(). No symbolic link below the directory is followed.
// Thread-safe, and every method blocks.
class OutputDirectory {
 public:
  struct File {
    FileDescriptor descriptor;  // At its end.
    Sha256State hash;           // Of its content.
  };

  // Creates the directory, and locks it against another download.
  static Expected<OutputDirectory> open(const std::filesystem::path& path);

  [[nodiscard]] bool has_file(const std::string& path, std::uint64_t size,
                              const Sha256Digest& digest) const;
  // With the bytes of an earlier run. `name` is a base name.
  [[nodiscard]] Expected<File> open_partial_file(const std::string& name) const;
  void remove_partial_file(const std::string& name) const;
  // Another file in its way moves to make_displaced_path(), unless `is_prefix` or it is a damaged
  // copy. Fails with kInvalidArgument if the file system refuses `path`, or has another spelling of
  // it, or a directory there. With `has_upload_id`, the spelling of its directories may differ.
  [[nodiscard]] Expected<> publish_file(const std::string& name, const std::string& path,
                                        const Sha256Digest& digest, bool is_prefix,
                                        bool has_upload_id);
  // Makes the files durable, and then adds `digests`, by path, to those of earlier runs.
  [[nodiscard]] Expected<> finish(const std::map<std::string, Sha256Digest>& digests);

 private:
  OutputDirectory(std::filesystem::path path, FileDescriptor root, FileDescriptor partial_directory)
      : path_(std::move(path)),
        root_(std::move(root)),
        partial_directory_(std::move(partial_directory)) {}

  Expected<> displace_file(const FileDescriptor& parent, const std::string& path);
  bool has_exact_ancestors(const std::string& path);
  Expected<> displace_ancestor(const std::string& path);
  // Deletes the displaced files that this run has written again, with their upload ids.
  void remove_duplicates(const std::map<std::string, Sha256Digest>& digests);

  std::filesystem::path path_;
  FileDescriptor root_;
  FileDescriptor partial_directory_;
  std::unique_ptr<std::mutex> mutex_ = std::make_unique<std::mutex>();  // For names, and the rest.
  std::map<std::string, std::string> checksum_lines_;                   // By escaped path.
  std::map<std::string, bool> exact_directories_;  // By path: whether it is listed as spelled.
  std::map<std::string, Sha256Digest> displaced_digests_;  // By former path.
};

}  // namespace haul::admin
