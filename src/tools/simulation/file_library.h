// The bytes that each version of one run may have.
#pragma once

#include <map>
#include <vector>

#include "tools/history/history.h"
#include "tools/simulation/seeded_file.h"

namespace haul::simulation {

// The content of `send` is known in advance. An agent chooses its own upload ids and reads files
// that change, so its content is recorded as the servers receive it.
class FileLibrary {
 public:
  // References to the files stay valid.
  const SeededFile& add_file(const SeededFile& file);
  [[nodiscard]] const SeededFile* find_file(const upload::VersionKey& key) const;

  void add_stream(const upload::VersionKey& key) { streams_.try_emplace(key, 1); }
  // Adds `data` after the first `offset` bytes of the content with this index. If that content has
  // other bytes there, returns the index of a fork. Precondition: add_stream() was called.
  std::size_t extend_stream(const upload::VersionKey& key, std::size_t content_index,
                            std::uint64_t offset, Bytes data);
  // The index of a content that starts with this prefix.
  [[nodiscard]] std::optional<std::size_t> find_content(const upload::VersionKey& key,
                                                        const Sha256State& prefix) const;
  [[nodiscard]] bool has_stream(const upload::VersionKey& key) const {
    return streams_.contains(key);
  }
  [[nodiscard]] bool is_forked(const upload::VersionKey& key) const;
  // Precondition: has_stream(key). The result is valid until the next extend_stream().
  [[nodiscard]] std::optional<Bytes> find_sealed_content(const upload::VersionKey& key,
                                                         const upload::Seal& seal) const;
  // A library with only the content of `key` that matches `seal`. Precondition: has_stream(key).
  [[nodiscard]] FileLibrary select_sealed_content(const upload::VersionKey& key,
                                                  const upload::Seal& seal) const;

  [[nodiscard]] std::vector<upload::VersionKey> list_keys() const;
  // False also for an unknown version, and if `data` extends beyond the end.
  [[nodiscard]] bool has_bytes(const upload::VersionKey& key, std::uint64_t offset,
                               Bytes data) const;

 private:
  std::map<upload::VersionKey, SeededFile> files_;
  std::map<upload::VersionKey, std::vector<Buffer>> streams_;
};

// Checks that consecutive ranges all belong to the same content of a version.
class ContentMatcher {
 public:
  // `files` must outlive it.
  ContentMatcher(const FileLibrary& files, upload::VersionKey key, std::uint64_t offset = 0)
      : files_(files), key_(std::move(key)), offset_(offset) {}

  bool match_bytes(Bytes data);

 private:
  const FileLibrary& files_;
  upload::VersionKey key_;
  std::uint64_t offset_;  // Of `bytes_`.
  Buffer bytes_;          // Only of a stream, since it can fork.
};

history::Version to_version(const upload::VersionKey& key);
std::string describe_key(const upload::VersionKey& key);

}  // namespace haul::simulation
