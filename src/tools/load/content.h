// Synthetic files whose SHA-256 costs the generator almost nothing.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/random.h"
#include "upload/client/source.h"

namespace haul::load {

// Draws the sizes of a truck's day: most files are small, and most bytes are in video.
std::uint64_t draw_file_size(RandomSource& random);
inline constexpr std::uint64_t kMaxDrawnFileSize = 80'000'000;

// A truck reserves an epoch, as an agent does. No name repeats, so all its files share an ordinal.
struct SharedOrdinal {
  upload::Ordinal value;
  // The ready handlers of the sources that were queued before `value` was assigned.
  std::map<const upload::Source*, std::function<void()>> ready_handlers;
};

// Every file is a prefix of one of a few endless sequences, which repeat a pool from different
// offsets: one of random bytes, or one that compresses like an engine log. The hash state is stored
// at intervals along each sequence. Thread-safe.
class Content {
 public:
  Content(RandomSource& random, std::uint64_t max_file_size, double compressible_fraction);

  // The content must outlive the source. Precondition: size <= max_file_size.
  [[nodiscard]] std::shared_ptr<upload::Source> create_source(RandomSource& random,
                                                              std::string name, std::uint64_t size,
                                                              SharedOrdinal& ordinal) const;
  // The bytes of a sequence from `offset` to the end of the pool; never empty.
  [[nodiscard]] Bytes read_sequence(std::size_t sequence_index, std::uint64_t offset) const;

 private:
  void hash_until(std::size_t sequence_index, std::uint64_t end_offset, Sha256State& state) const;

  double compressible_fraction_;
  Buffer random_pool_;
  Buffer log_pool_;
  std::vector<std::vector<Sha256State>> checkpoints_;  // By sequence.
};

}  // namespace haul::load
