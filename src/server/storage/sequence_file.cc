#include "server/storage/sequence_file.h"

#include "base/codec.h"
#include "server/storage/file_names.h"
#include "server/storage/frame.h"

namespace haul::storage {
namespace {

// After this many writes, the file is synced and opened again, since it may have been deleted.
constexpr std::uint64_t kMaxWriteCount = 256;

}  // namespace

std::uint64_t SequenceFile::read_sequence() const {
  const std::string name(kSequenceFileName);
  const auto frame = file_system_.open_file(name).and_then([&](const auto& file) {
    return read_frame(*file, name, store_id_, {0, kDiskBlockSize});
  });
  return frame ? decode<std::uint64_t>(frame->payload).value_or(0) : 0;
}

Expected<> SequenceFile::write_sequence(std::uint64_t sequence) {
  const AlignedBuffer frames = encode_frame(store_id_, encode(sequence));
  const auto write_frames = [&](File& file) { return file.write(0, frames.get_bytes()); };
  if (!file_) {
    const std::string name(kSequenceFileName);
    auto file = file_system_.open_file(name);
    if (!file) file = write_file_atomically(file_system_, name, write_frames);
    HAUL_TRY(file);
    file_ = std::move(*file);
    write_count_ = 0;
  }
  HAUL_TRY(write_frames(*file_));
  if (++write_count_ < kMaxWriteCount) return is_durable_ ? file_->sync() : Expected<>();
  return std::exchange(file_, nullptr)->sync();
}

}  // namespace haul::storage
