// The unit of every index file: a checksummed payload, padded to whole blocks and written twice, so
// that one damaged copy loses nothing and is never mistaken for a torn write.
#pragma once

#include <optional>

#include "server/storage/aligned_buffer.h"

namespace haul::storage {

// Format 3 only appends fields to format 2, so a directory may have frames of both.
inline constexpr std::uint32_t kFormatVersion = 3;
inline constexpr std::size_t kFrameHeaderSize = 24;

std::uint32_t compute_crc32c(Bytes data);

struct Frame {
  std::uint32_t format_version = 0;
  Bytes payload;
};

// The size of one of the two copies.
constexpr std::size_t get_frame_size(std::size_t payload_size) {
  return round_up(kFrameHeaderSize + payload_size);
}

// Returns both copies. `salt` is unknown to trucks, so a file name cannot imitate a frame.
AlignedBuffer encode_frame(std::uint64_t salt, Bytes payload);
// Parses one copy at the start of `input`.
std::optional<Frame> parse_frame(std::uint64_t salt, Bytes input);

struct FrameLocation {
  std::uint64_t offset = 0;
  std::uint32_t frame_size = 0;
};

struct OwnedFrame : Frame {
  AlignedBuffer buffer;  // Holds the payload.
};

// Returns the first intact copy.
Expected<OwnedFrame> read_frame(File& file, const std::string& file_name, std::uint64_t salt,
                                FrameLocation location);
// True if both copies can be read and pass their checksum.
bool is_frame_intact(File& file, std::uint64_t salt, FrameLocation location);

}  // namespace haul::storage
