#include "truck/agent/capture/generation_file.h"

#include <algorithm>

namespace haul::agent {

Expected<> LogSource::read_bytes(std::uint64_t offset, MutableBytes output) const {
  const Expected<std::size_t> size = file ? file->read(start_offset + offset, output) : 0;
  HAUL_TRY(size);
  if (file && *size == output.size() && watch->is_intact()) return {};
  return make_error(ErrorCause::kCancelled, "the log has lost its bytes at offset={}", offset);
}

Expected<> LogSource::visit_chunks(
    std::uint64_t offset, std::uint64_t end_offset,
    const std::function<Expected<>(std::uint64_t offset, Bytes bytes)>& visitor) const {
  for (Buffer bytes; offset < end_offset; offset += bytes.size()) {
    bytes.resize(std::min(kChunkSize, end_offset - offset));
    HAUL_TRY(read_bytes(offset, bytes));
    HAUL_TRY(visitor(offset, bytes));
  }
  return {};
}

void GenerationFile::set_parts(std::shared_ptr<CaptureFile> capture, LogSource source,
                               const CaptureHeader& header) {
  const std::scoped_lock lock(mutex_);
  parts_ = {std::move(capture), std::move(source), header.captured_size, parts_.stat};
  parts_.stat.change_time_ns = header.stat.change_time_ns;
}

void GenerationFile::set_stat(const FileStat& stat) {
  const std::scoped_lock lock(mutex_);
  parts_.stat.change_time_ns = std::exchange(parts_.stat, stat).change_time_ns;
}

GenerationFile::Parts GenerationFile::get_parts() {
  const std::scoped_lock lock(mutex_);
  return parts_;
}

Expected<FileStat> GenerationFile::read_stat() { return get_parts().stat; }

Expected<std::size_t> GenerationFile::read(std::uint64_t offset, MutableBytes output) {
  const Parts parts = get_parts();
  const auto limit_size = [&](std::uint64_t end_offset) {
    return std::min<std::uint64_t>(output.size(), end_offset - std::min(end_offset, offset));
  };
  output = output.first(limit_size(parts.stat.size));
  if (!text_.empty()) {
    std::ranges::copy(to_bytes(text_).subspan(offset, output.size()), output.begin());
    return output.size();
  }
  const std::size_t captured_count = limit_size(parts.captured_size);
  if (captured_count > 0) HAUL_TRY(parts.capture->read_bytes(offset, output.first(captured_count)));
  if (captured_count < output.size())
    HAUL_TRY(parts.source.read_bytes(offset + captured_count, output.subspan(captured_count)));
  return output.size();
}

Expected<FileUsage> GenerationFile::read_usage() {
  const Parts parts = get_parts();
  const FileUsage source =
      parts.source.file ? parts.source.file->read_usage().value_or(FileUsage{}) : FileUsage{};
  const std::uint64_t size = parts.captured_size + (source.is_linked ? 0 : source.allocated_bytes);
  return FileUsage{size, size == 0};
}

Expected<> GenerationFile::sync() {
  const Parts parts = get_parts();
  return parts.source.file && parts.captured_size < parts.stat.size ? parts.source.file->sync()
                                                                    : Expected<>();
}

}  // namespace haul::agent
