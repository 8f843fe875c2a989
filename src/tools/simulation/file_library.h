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
  // Returns false if `data` differs from what was sent before. The version then has both contents.
  // Precondition: add_stream() was called.
  bool extend_stream(const upload::VersionKey& key, std::uint64_t offset, Bytes data);
  [[nodiscard]] bool has_stream(const upload::VersionKey& key) const {
    return streams_.contains(key);
  }
  [[nodiscard]] bool is_forked(const upload::VersionKey& key) const;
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

history::Version to_version(const upload::VersionKey& key);
std::string describe_key(const upload::VersionKey& key);

}  // namespace haul::simulation
