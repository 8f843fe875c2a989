// Sources of randomness, passed to protocol code so that one seed reproduces a simulation.
#pragma once

#include <array>
#include <cstdint>

#include "base/bytes.h"

namespace haul {

// Not thread-safe.
class RandomSource {
 public:
  virtual ~RandomSource() = default;
  virtual std::uint64_t draw_u64() = 0;

  std::uint32_t draw_u32() { return static_cast<std::uint32_t>(draw_u64()); }
  // Uniform in [0, bound). Precondition: bound > 0.
  std::uint64_t draw_below(std::uint64_t bound) { return draw_u64() % bound; }
  // Uniform in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_u64() >> 11) * 0x1p-53; }
  bool draw_bool(double probability) { return draw_fraction() < probability; }
  void fill_bytes(MutableBytes output);
};

// SplitMix64: reproducible and predictable, so never for keys in production.
class SeededRandom final : public RandomSource {
 public:
  explicit SeededRandom(std::uint64_t seed) : state_(seed) {}
  std::uint64_t draw_u64() override {
    std::uint64_t value = state_ += 0x9e37'79b9'7f4a'7c15;
    value = (value ^ (value >> 30)) * 0xbf58'476d'1ce4'e5b9;
    value = (value ^ (value >> 27)) * 0x94d0'49bb'1331'11eb;
    return value ^ (value >> 31);
  }

 private:
  std::uint64_t state_;
};

// OpenSSL's cryptographic generator, read in batches.
class SecureRandom final : public RandomSource {
 public:
  std::uint64_t draw_u64() override;

 private:
  std::array<std::uint64_t, 256> batch_{};
  std::size_t remaining_count_ = 0;
};

}  // namespace haul
