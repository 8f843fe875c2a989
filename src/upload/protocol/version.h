// Identifies and orders the versions of a file. See docs/versions.md.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "base/codec.h"
#include "base/error.h"
#include "base/sha256.h"

namespace haul::upload {

// Whether the commits of an upload may be sparse, with Staged messages between them.
enum class StagingSupport : std::uint8_t {
  kUnknown = 0,  // The truck has release 0.2.1.
  kAccepted = 1,
  kDeclined = 2,  // A followed log or a stream, whose reader waits for each commit.
};

// Names one byte stream under one name of one truck. Random, or from derive_upload_id().
using VersionId = std::array<std::uint8_t, 16>;

// `truck` comes from the certificate; `name` is data, never a path.
struct VersionKey {
  std::string truck;
  std::string name;
  VersionId upload_id{};

  HAUL_FIELDS(truck, name, upload_id)
  auto operator<=>(const VersionKey&) const = default;
};

// Ends a version's byte stream. Written once.
struct Seal {
  std::uint64_t size = 0;
  Sha256Digest sha256{};

  HAUL_FIELDS(size, sha256)
  auto operator<=>(const Seal&) const = default;
};

// The id of content for which the truck keeps no state, and of a migrated record.
VersionId derive_upload_id(const Seal& seal);

// Orders the attempts under one name. The zero value means that none is assigned yet.
struct Ordinal {
  static constexpr int kEpochBits = 21;
  static constexpr int kCounterBits = 18;
  static constexpr int kStepBits = 14;  // In epoch 0 the step also has the counter's bits.
  static constexpr std::uint64_t kMaxEpoch = (std::uint64_t{1} << kEpochBits) - 1;
  static constexpr std::uint64_t kMaxCounter = (std::uint64_t{1} << kCounterBits) - 1;

  // (epoch, counter, step) in 53 bits, so that JSON readers keep it exact: `completion_sequence`.
  std::uint64_t value = 0;

  // (epoch, counter, 0). Fails with ErrorCause::kLimitExceeded if a field is out of range.
  static Expected<Ordinal> create(std::uint64_t epoch, std::uint64_t counter);
  // Fails with ErrorCause::kLimitExceeded if the step would carry.
  [[nodiscard]] Expected<Ordinal> get_next_step() const;

  [[nodiscard]] std::uint64_t get_epoch() const { return value >> (kCounterBits + kStepBits); }
  [[nodiscard]] bool is_assigned() const { return value != 0; }

  HAUL_FIELDS(value)
  auto operator<=>(const Ordinal&) const = default;
};

}  // namespace haul::upload
