#include "server/storage/extent_io.h"

#include <algorithm>

#include "server/storage/append_file.h"
#include "server/storage/file_names.h"
#include "server/storage/frame.h"

namespace haul::storage {
namespace {

// Extents that follow each other in one segment, so that one system call serves them.
struct ExtentRun {
  std::uint64_t segment_number = 0;
  std::uint64_t position = 0;
  std::uint64_t padded_size = 0;
};

// Removes the first run from `extents`, which is not empty.
ExtentRun take_run(std::span<const Extent>& extents) {
  const Extent& first = extents.front();
  std::size_t count = 0;
  std::uint64_t end = first.position;
  while (count < extents.size() && extents[count].segment_number == first.segment_number &&
         extents[count].position == end) {
    end += round_up(extents[count++].size);
  }
  extents = extents.subspan(count);
  return {first.segment_number, first.position, end - first.position};
}

}  // namespace

std::shared_ptr<AlignedBuffer> allocate_read_buffer(const std::vector<Extent>& extents) {
  std::size_t size = 0;
  for (const Extent& extent : extents) size += round_up(extent.size);
  return std::make_shared<AlignedBuffer>(size);
}

Expected<SharedBytes> read_extents(FileSystem& file_system, const std::vector<Extent>& extents,
                                   const std::shared_ptr<AlignedBuffer>& buffer) {
  std::uint8_t* const start = buffer->get_bytes().data();
  std::uint8_t* block = start;
  std::vector<FileRead> reads;
  for (std::span<const Extent> rest = extents; !rest.empty(); block += reads.back().output.size()) {
    const ExtentRun run = take_run(rest);
    reads.push_back({make_file_name(kSegmentPrefix, run.segment_number),
                     run.position,
                     {block, run.padded_size}});
  }
  if (Expected<> result = file_system.read_files(reads); !result) {
    if (result.error().cause == ErrorCause::kNotFound) result.error().cause = ErrorCause::kDamaged;
    return make_unexpected(result.error());
  }
  std::uint8_t* content_end = block = start;
  for (const Extent& extent : extents) {
    if (block != content_end) std::memmove(content_end, block, extent.size);
    if (compute_crc32c({content_end, extent.size}) != extent.crc32c) {
      return make_error(ErrorCause::kDamaged, "{} bytes at offset {} of {} fail their checksum",
                        extent.size, extent.position,
                        make_file_name(kSegmentPrefix, extent.segment_number));
    }
    content_end += extent.size;
    block += round_up(extent.size);
  }
  return SharedBytes{buffer, {start, content_end}};
}

Expected<std::vector<Extent>> copy_extents(FileSystem& file_system, std::uint64_t segment_number,
                                           std::vector<Extent> extents, Bytes content,
                                           const std::shared_ptr<AlignedBuffer>& buffer) {
  const MutableBytes blocks = buffer->get_bytes();
  std::ranges::fill(blocks, 0);
  std::uint64_t position = 0;
  for (Extent& extent : extents) {
    if (compute_crc32c(content.first(extent.size)) != extent.crc32c) {
      return make_error(ErrorCause::kContentMismatch,
                        "{} received bytes differ from those that were stored", extent.size);
    }
    extent.segment_number = segment_number;
    extent.position = position;
    std::copy_n(content.data(), extent.size, &blocks[position]);
    content = content.subspan(extent.size);
    position += round_up(extent.size);
  }
  HAUL_TRY(AppendFile(file_system, kSegmentPrefix, segment_number).append_and_sync(blocks));
  if (const auto read_back = read_extents(file_system, extents, buffer); !read_back) {
    file_system.remove_file(make_file_name(kSegmentPrefix, segment_number));
    return make_error(ErrorCause::kIo, "{}", read_back.error().message);
  }
  return extents;
}

Expected<> punch_extents(FileSystem& file_system, std::vector<Extent> extents) {
  std::ranges::sort(extents, {}, &Extent::position);
  const auto file =
      file_system.open_file(make_file_name(kSegmentPrefix, extents.front().segment_number));
  if (!file && file.error().cause == ErrorCause::kNotFound) return {};
  HAUL_TRY(file);
  for (std::span<const Extent> rest = extents; !rest.empty();) {
    const ExtentRun run = take_run(rest);
    HAUL_TRY((*file)->punch_hole(run.position, run.padded_size));
  }
  return {};
}

Expected<> punch_tail(FileSystem& file_system, std::uint64_t segment_number,
                      std::uint64_t position) {
  const auto file = file_system.open_file(make_file_name(kSegmentPrefix, segment_number));
  HAUL_TRY(file);
  const Expected<std::uint64_t> size = (*file)->get_size();
  HAUL_TRY(size);
  if (*size <= position) return {};
  HAUL_TRY((*file)->punch_hole(position, round_up(*size - position)));
  return (*file)->sync();
}

Expected<> sync_segment(FileSystem& file_system, std::uint64_t segment_number) {
  const auto file = file_system.open_file(make_file_name(kSegmentPrefix, segment_number));
  if (!file && file.error().cause == ErrorCause::kNotFound) return {};
  HAUL_TRY(file);
  return (*file)->sync();
}

}  // namespace haul::storage
