// Synthetic files whose SHA-256 costs the generator almost nothing.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/random.h"
#include "upload/client/source.h"

namespace haul::load {

// Draws the sizes of a truck's day: most files are small, and most bytes are in video.
std::uint64_t draw_file_size(RandomSource& random);
inline constexpr std::uint64_t kMaxDrawnFileSize = 80'000'000;

// Every file is a prefix of one of a few endless sequences, which repeat a random pool from
// different offsets. The hash state is stored at intervals along each sequence. Thread-safe.
class Content {
 public:
  Content(RandomSource& random, std::uint64_t max_file_size);

  // The content must outlive the source. Precondition: size <= max_file_size.
  [[nodiscard]] std::shared_ptr<upload::Source> create_source(RandomSource& random,
                                                              std::string name, std::uint64_t size,
                                                              const upload::Ordinal& ordinal) const;
  // The bytes of a sequence from `offset` to the end of the pool; never empty.
  [[nodiscard]] Bytes read_sequence(std::size_t sequence_index, std::uint64_t offset) const;

 private:
  void hash_until(std::size_t sequence_index, std::uint64_t end_offset, Sha256State& state) const;

  Buffer pool_;
  std::vector<std::vector<Sha256State>> checkpoints_;  // By sequence.
};

}  // namespace haul::load
