#include "server/storage/frame.h"

#include <isa-l/crc.h>

#include <algorithm>

namespace haul::storage {
namespace {

// The checksum covers everything from the version to the end of the payload.
constexpr std::uint32_t kMagic = 0x4841554c;  // "HAUL"
constexpr std::size_t kChecksumOffset = 4;
constexpr std::size_t kVersionOffset = 8;
constexpr std::size_t kLengthOffset = 12;
constexpr std::size_t kSaltOffset = 16;

}  // namespace

std::uint32_t compute_crc32c(Bytes data) {
  return ~crc32_iscsi(const_cast<std::uint8_t*>(data.data()), static_cast<int>(data.size()), ~0U);
}

AlignedBuffer encode_frame(std::uint64_t salt, Bytes payload) {
  const std::size_t frame_size = get_frame_size(payload.size());
  AlignedBuffer buffer(2 * frame_size);
  const MutableBytes frame = buffer.get_bytes().first(frame_size);
  const MutableBytes used = frame.first(kFrameHeaderSize + payload.size());
  store_big_endian(frame.data(), kMagic);
  store_big_endian(&frame[kVersionOffset], kFormatVersion);
  store_big_endian(&frame[kLengthOffset], static_cast<std::uint32_t>(payload.size()));
  store_big_endian(&frame[kSaltOffset], salt);
  std::copy_n(payload.data(), payload.size(), &frame[kFrameHeaderSize]);
  std::ranges::fill(frame.subspan(used.size()), 0);
  store_big_endian(&frame[kChecksumOffset], compute_crc32c(used.subspan(kVersionOffset)));
  std::copy_n(frame.data(), frame_size, &buffer.get_bytes()[frame_size]);
  return buffer;
}

std::optional<Frame> parse_frame(std::uint64_t salt, Bytes input) {
  if (input.size() < kFrameHeaderSize || load_big_endian<std::uint32_t>(input.data()) != kMagic ||
      load_big_endian<std::uint64_t>(&input[kSaltOffset]) != salt) {
    return std::nullopt;
  }
  const auto payload_size = load_big_endian<std::uint32_t>(&input[kLengthOffset]);
  if (payload_size > input.size() - kFrameHeaderSize) return std::nullopt;
  const Bytes used = input.first(kFrameHeaderSize + payload_size);
  if (load_big_endian<std::uint32_t>(&input[kChecksumOffset]) !=
      compute_crc32c(used.subspan(kVersionOffset))) {
    return std::nullopt;
  }
  return Frame{load_big_endian<std::uint32_t>(&input[kVersionOffset]),
               used.subspan(kFrameHeaderSize)};
}

Expected<OwnedFrame> read_frame(File& file, const std::string& file_name, std::uint64_t salt,
                                FrameLocation location) {
  AlignedBuffer buffer(location.frame_size);
  Expected<> read_result;
  for (const std::uint64_t offset : {location.offset, location.offset + location.frame_size}) {
    read_result = file.read(offset, buffer.get_bytes());
    const std::optional<Frame> frame =
        read_result ? parse_frame(salt, buffer.get_bytes()) : std::nullopt;
    if (!frame) continue;
    if (frame->format_version > kFormatVersion) {
      return make_error(ErrorCause::kUnsupportedVersion,
                        "{} has format version {}, but this release reads versions up to {}",
                        file_name, frame->format_version, kFormatVersion);
    }
    return OwnedFrame{*frame, std::move(buffer)};
  }
  HAUL_TRY(read_result);
  return make_error(ErrorCause::kDamaged,
                    "the index is damaged: both copies of the block at offset {} of {} fail their "
                    "checksum",
                    location.offset, file_name);
}

bool is_frame_intact(File& file, std::uint64_t salt, FrameLocation location) {
  const AlignedBuffer buffer(2 * std::size_t{location.frame_size});
  const MutableBytes bytes = buffer.get_bytes();
  return file.read(location.offset, bytes) && parse_frame(salt, bytes.first(location.frame_size)) &&
         parse_frame(salt, bytes.last(location.frame_size));
}

}  // namespace haul::storage
