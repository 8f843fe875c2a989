#include "tools/load/content.h"

#include <algorithm>
#include <cmath>
#include <thread>

namespace haul::load {
namespace {

// A prime, so that no power-of-two displacement of a block goes unnoticed.
constexpr std::size_t kPoolSize = 1'000'003;
constexpr std::size_t kRandomSequenceCount = 4;
constexpr std::size_t kLogSequenceIndex = kRandomSequenceCount;
constexpr std::uint64_t kCheckpointInterval = 16 * kKibibyte;

class SequenceSource final : public upload::SealedSource {
 public:
  SequenceSource(const Content& content, std::size_t sequence_index, std::string name,
                 const upload::Seal& seal, SharedOrdinal& ordinal)
      : SealedSource(std::move(name), seal),
        content_(content),
        sequence_index_(sequence_index),
        ordinal_(ordinal),
        description_(SealedSource::get_description()) {
    description_.supplies_ordinal = true;
  }

  [[nodiscard]] const upload::SourceDescription& get_description() const override {
    return description_;
  }
  [[nodiscard]] upload::Ordinal get_ordinal() const override { return ordinal_.value; }
  void set_ready_handler(const std::function<void()>& handler) override {
    ordinal_.ready_handlers.erase(this);
    if (handler && !ordinal_.value.is_assigned()) ordinal_.ready_handlers[this] = handler;
  }

  Expected<Bytes> read(std::uint64_t offset) override {
    const Bytes data = content_.read_sequence(sequence_index_, offset);
    return data.first(std::min<std::uint64_t>(data.size(), get_seal().size - offset));
  }

 private:
  const Content& content_;
  std::size_t sequence_index_;
  SharedOrdinal& ordinal_;
  upload::SourceDescription description_;
};

std::uint64_t draw_log_uniform(RandomSource& random, double minimum, double maximum) {
  return static_cast<std::uint64_t>(minimum * std::pow(maximum / minimum, random.draw_fraction()));
}

// Frames of a vehicle bus: a timestamp, one of a few identifiers, and signals that change slowly.
Buffer generate_log(RandomSource& random) {
  constexpr std::size_t kFrameSize = 24;
  std::array<std::uint64_t, 16> signals{};
  Buffer log(kPoolSize);
  std::uint64_t timestamp = 0;
  for (std::size_t offset = 0; offset + kFrameSize <= log.size(); offset += kFrameSize) {
    const std::uint64_t identifier = random.draw_below(signals.size());
    store_big_endian(&log[offset], timestamp += random.draw_below(4096));
    store_big_endian(&log[offset + 8], identifier);
    store_big_endian(&log[offset + 16], signals[identifier] += random.draw_below(256));
  }
  return log;
}

}  // namespace

std::uint64_t draw_file_size(RandomSource& random) {
  const double fraction = random.draw_fraction();
  if (fraction < 0.80) return draw_log_uniform(random, 10e3, 5e6);
  if (fraction < 0.85) return draw_log_uniform(random, 5e6, 30e6);
  return draw_log_uniform(random, 30e6, kMaxDrawnFileSize);
}

Content::Content(RandomSource& random, std::uint64_t max_file_size, double compressible_fraction)
    : compressible_fraction_(compressible_fraction),
      random_pool_(kPoolSize),
      log_pool_(generate_log(random)),
      checkpoints_(kRandomSequenceCount + 1) {
  random.fill_bytes(random_pool_);
  std::vector<std::jthread> threads;
  for (std::size_t index = 0; index < checkpoints_.size(); ++index) {
    threads.emplace_back([this, index, max_file_size] {
      Sha256State state;
      for (std::uint64_t offset = 0; offset <= max_file_size; offset += kCheckpointInterval) {
        hash_until(index, offset, state);
        checkpoints_[index].push_back(state);
      }
    });
  }
}

std::shared_ptr<upload::Source> Content::create_source(RandomSource& random, std::string name,
                                                       std::uint64_t size,
                                                       SharedOrdinal& ordinal) const {
  const std::size_t index = random.draw_bool(compressible_fraction_)
                                ? kLogSequenceIndex
                                : random.draw_below(kRandomSequenceCount);
  Sha256State state = checkpoints_[index][size / kCheckpointInterval];
  hash_until(index, size, state);
  return std::make_shared<SequenceSource>(*this, index, std::move(name),
                                          upload::Seal{size, state.compute_digest()}, ordinal);
}

Bytes Content::read_sequence(std::size_t sequence_index, std::uint64_t offset) const {
  return Bytes(sequence_index == kLogSequenceIndex ? log_pool_ : random_pool_)
      .subspan((sequence_index * (kPoolSize / kRandomSequenceCount) + offset) % kPoolSize);
}

void Content::hash_until(std::size_t sequence_index, std::uint64_t end_offset,
                         Sha256State& state) const {
  while (state.byte_count < end_offset) {
    const Bytes data = read_sequence(sequence_index, state.byte_count);
    state.update(data.first(std::min<std::uint64_t>(data.size(), end_offset - state.byte_count)));
  }
}

}  // namespace haul::load
