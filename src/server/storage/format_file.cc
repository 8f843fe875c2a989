#include "server/storage/format_file.h"

#include "base/tagged_codec.h"
#include "server/storage/file_names.h"

namespace haul::storage {
namespace {

constexpr std::uint64_t kSalt = 0;

}  // namespace

Expected<DirectoryFormat> read_format_file(FileSystem& file_system) {
  const std::string name(kFormatFileName);
  const auto file = file_system.open_file(name);
  HAUL_TRY(file);
  const auto frame = read_frame(**file, name, kSalt, {0, kDiskBlockSize});
  HAUL_TRY(frame);
  if (frame->format_version == 1) {
    if (const auto store_id = decode<std::uint64_t>(frame->payload)) {
      return DirectoryFormat{.version = 1, .store_id = *store_id};
    }
  } else if (auto format = decode_tagged<DirectoryFormat>(frame->payload)) {
    format->version = frame->format_version;
    return *format;
  }
  return make_error(ErrorCause::kDamaged, "the index is damaged: {} is malformed", name);
}

Expected<> write_format_file(FileSystem& file_system, const DirectoryFormat& format) {
  HAUL_TRY(write_file_atomically(file_system, std::string(kFormatFileName), [&](File& file) {
    return file.write(0, encode_frame(kSalt, encode_tagged(format)).get_bytes());
  }));
  return {};
}

Expected<bool> update_format_file(FileSystem& file_system, const DirectoryFormat& format) {
  const auto file = file_system.open_file(std::string(kFormatFileName));
  HAUL_TRY(file);
  const auto is_copy_intact = [&](std::uint64_t offset) {
    const AlignedBuffer block(kDiskBlockSize);
    return (*file)->read(offset, block.get_bytes()) && parse_frame(kSalt, block.get_bytes());
  };
  const bool is_second_intact = is_copy_intact(kDiskBlockSize);
  const bool are_both_intact = is_second_intact && is_copy_intact(0);
  // A damaged copy goes first, so that a torn write leaves an intact one.
  const std::uint64_t first_offset = is_second_intact ? 0 : kDiskBlockSize;
  const AlignedBuffer frames = encode_frame(kSalt, encode_tagged(format));
  for (const std::uint64_t offset : {first_offset, kDiskBlockSize - first_offset}) {
    HAUL_TRY((*file)->write(offset, frames.get_bytes().first(kDiskBlockSize)));
    HAUL_TRY((*file)->sync());
  }
  return are_both_intact;
}

}  // namespace haul::storage
