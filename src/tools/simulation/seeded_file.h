// File content that follows from a seed, so any range can be produced or verified without a copy.
#pragma once

#include <memory>
#include <string>

#include "upload/client/source.h"

namespace haul::simulation {

class SeededFile {
 public:
  SeededFile(std::string truck, std::string name, std::uint64_t size, std::uint64_t seed);

  [[nodiscard]] const upload::VersionKey& get_key() const { return key_; }
  [[nodiscard]] const upload::Seal& get_seal() const { return seal_; }
  // Precondition: the range lies within the file.
  void read(std::uint64_t offset, MutableBytes output) const;
  // False also if `data` extends beyond the end.
  [[nodiscard]] bool has_bytes(std::uint64_t offset, Bytes data) const;
  [[nodiscard]] std::shared_ptr<upload::Source> create_source() const;

 private:
  upload::VersionKey key_;
  upload::Seal seal_;
  std::uint64_t seed_;
};

}  // namespace haul::simulation
