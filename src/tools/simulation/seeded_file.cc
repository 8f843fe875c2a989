#include "tools/simulation/seeded_file.h"

#include <algorithm>

#include "base/random.h"

namespace haul::simulation {
namespace {

constexpr std::size_t kBlockSize = 64 * kKibibyte;

class SeededSource final : public upload::SealedSource {
 public:
  explicit SeededSource(const SeededFile& file)
      : SealedSource(file.get_key().name, file.get_seal()), file_(file) {}

  Expected<Bytes> read(std::uint64_t offset) override {
    if (offset < block_offset_ || offset >= block_offset_ + block_.size()) {
      block_offset_ = offset;
      block_.resize(std::min<std::uint64_t>(kBlockSize, get_seal().size - offset));
      file_.read(offset, block_);
    }
    return Bytes(block_).subspan(offset - block_offset_);
  }
  void release_buffers() override { block_ = Buffer(); }

 private:
  SeededFile file_;
  upload::SourceDescription description_;
  std::uint64_t block_offset_ = 0;
  Buffer block_;
};

}  // namespace

SeededFile::SeededFile(std::string truck, std::string name, std::uint64_t size, std::uint64_t seed)
    : key_{std::move(truck), std::move(name)}, seal_{size}, seed_(SeededRandom(seed).draw_u64()) {
  Sha256State state;
  Buffer block;
  while (state.byte_count < size) {
    block.resize(std::min<std::uint64_t>(kBlockSize, size - state.byte_count));
    read(state.byte_count, block);
    state.update(block);
  }
  seal_.sha256 = state.compute_digest();
  key_.upload_id = upload::derive_upload_id(seal_);
}

void SeededFile::read(std::uint64_t offset, MutableBytes output) const {
  for (std::size_t index = 0; index < output.size();) {
    const std::uint64_t word = SeededRandom(seed_ + (offset + index) / 8).draw_u64();
    const std::size_t skipped_size = (offset + index) % 8;
    if (skipped_size == 0 && output.size() - index >= 8) {
      store_big_endian(&output[index], word);
      index += 8;
    } else {
      output[index++] = static_cast<std::uint8_t>(word >> (56 - 8 * skipped_size));
    }
  }
}

bool SeededFile::has_bytes(std::uint64_t offset, Bytes data) const {
  if (offset > seal_.size || data.size() > seal_.size - offset) return false;
  Buffer expected(data.size());
  read(offset, expected);
  return to_string_view(expected) == to_string_view(data);
}

std::shared_ptr<upload::Source> SeededFile::create_source() const {
  return std::make_shared<SeededSource>(*this);
}

}  // namespace haul::simulation
