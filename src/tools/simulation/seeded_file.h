// File content that follows from a seed, so any range can be produced or verified without a copy.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "tools/history/history.h"
#include "upload/client/source.h"
#include "upload/protocol/ingest.h"

namespace haul::simulation {

class SeededFile {
 public:
  SeededFile(std::string truck, std::string name, std::uint64_t size, std::uint64_t seed);

  [[nodiscard]] const storage::UploadIdentity& get_identity() const { return identity_; }
  [[nodiscard]] history::Version get_version() const;
  // Precondition: the range lies within the file.
  void read(std::uint64_t offset, MutableBytes output) const;
  // False also if `data` extends beyond the end.
  [[nodiscard]] bool has_bytes(std::uint64_t offset, Bytes data) const;
  [[nodiscard]] std::shared_ptr<upload::Source> create_source() const;

 private:
  storage::UploadIdentity identity_;
  std::uint64_t seed_;
};

// Every file of one run. References to its files stay valid.
class FileLibrary {
 public:
  const SeededFile& add_file(const SeededFile& file);
  [[nodiscard]] std::vector<const SeededFile*> list_files() const;
  [[nodiscard]] const SeededFile* find_file(const storage::UploadIdentity& identity) const;
  [[nodiscard]] std::vector<const SeededFile*> find_versions(const std::string& truck,
                                                             const std::string& name) const;

 private:
  std::map<storage::UploadIdentity, SeededFile> files_;
};

history::Version to_version(const storage::UploadIdentity& identity);

}  // namespace haul::simulation
