// One generation of a log as the file that its upload reads.
#pragma once

#include <functional>
#include <mutex>

#include "truck/agent/capture/capture_file.h"

namespace haul::agent {

inline constexpr std::uint64_t kChunkSize = 256 * kKibibyte;

// An open log or copy, from its `start_offset` on.
struct LogSource {
  std::shared_ptr<SpoolFile> file;
  std::shared_ptr<LogWatch> watch;
  std::uint64_t start_offset = 0;

  // Blocks. Fails with ErrorCause::kCancelled if the file has been truncated.
  [[nodiscard]] Expected<> read_bytes(std::uint64_t offset, MutableBytes output) const;
  // The same for a range, in chunks of kChunkSize. It ends at the first failure of `visitor`.
  [[nodiscard]] Expected<> visit_chunks(
      std::uint64_t offset, std::uint64_t end_offset,
      const std::function<Expected<>(std::uint64_t offset, Bytes bytes)>& visitor) const;
};

// Reads the capture, and then the source. A read fails with ErrorCause::kCancelled if the bytes
// have just left that place. Thread-safe.
class GenerationFile final : public SpoolFile {
 public:
  // `text` is the whole content of a gap record.
  explicit GenerationFile(std::string text = {}) : text_(std::move(text)) {}

  void set_parts(std::shared_ptr<CaptureFile> capture, LogSource source,
                 const CaptureHeader& header);
  // Everything but the change time, which follows set_parts().
  void set_stat(const FileStat& stat);

  Expected<FileStat> read_stat() override;
  Expected<std::size_t> read(std::uint64_t offset, MutableBytes output) override;
  [[nodiscard]] FileTraits get_traits() const override { return {}; }
  Expected<bool> acquire_lease() override { return true; }
  bool release_lease() override { return true; }
  // Of what the generation's removal frees; linked if that is nothing.
  Expected<FileUsage> read_usage() override;
  Expected<> sync() override;

 private:
  struct Parts {
    std::shared_ptr<CaptureFile> capture;
    LogSource source;
    std::uint64_t captured_size = 0;
    FileStat stat;
  };

  Parts get_parts();

  std::string text_;
  std::mutex mutex_;
  Parts parts_;
};

}  // namespace haul::agent
