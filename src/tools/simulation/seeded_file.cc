#include "tools/simulation/seeded_file.h"

#include <algorithm>

#include "base/random.h"

namespace haul::simulation {
namespace {

constexpr std::size_t kBlockSize = 64 * kKibibyte;

class SeededSource final : public upload::Source {
 public:
  explicit SeededSource(SeededFile file)
      : file_(std::move(file)),
        description_{file_.get_identity().name, file_.get_identity().size,
                     file_.get_identity().sha256} {}

  [[nodiscard]] const upload::SourceDescription& get_description() const override {
    return description_;
  }
  Expected<Bytes> read(std::uint64_t offset) override {
    if (offset < block_offset_ || offset >= block_offset_ + block_.size()) {
      block_offset_ = offset;
      block_.resize(std::min<std::uint64_t>(kBlockSize, description_.size - offset));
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
    : identity_{std::move(truck), std::move(name), size}, seed_(SeededRandom(seed).draw_u64()) {
  Sha256State state;
  Buffer block;
  while (state.byte_count < size) {
    block.resize(std::min<std::uint64_t>(kBlockSize, size - state.byte_count));
    read(state.byte_count, block);
    state.update(block);
  }
  identity_.sha256 = state.compute_digest();
}

history::Version SeededFile::get_version() const { return to_version(identity_); }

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
  if (offset > identity_.size || data.size() > identity_.size - offset) return false;
  Buffer expected(data.size());
  read(offset, expected);
  return to_string_view(expected) == to_string_view(data);
}

std::shared_ptr<upload::Source> SeededFile::create_source() const {
  return std::make_shared<SeededSource>(*this);
}

const SeededFile& FileLibrary::add_file(const SeededFile& file) {
  return files_.try_emplace(file.get_identity(), file).first->second;
}

std::vector<const SeededFile*> FileLibrary::list_files() const {
  std::vector<const SeededFile*> files;
  files.reserve(files_.size());
  for (const auto& [identity, file] : files_) files.push_back(&file);
  return files;
}

const SeededFile* FileLibrary::find_file(const storage::UploadIdentity& identity) const {
  const auto found = files_.find(identity);
  return found == files_.end() ? nullptr : &found->second;
}

std::vector<const SeededFile*> FileLibrary::find_versions(const std::string& truck,
                                                          const std::string& name) const {
  std::vector<const SeededFile*> versions;
  for (auto entry = files_.lower_bound({truck, name});
       entry != files_.end() && entry->first.truck == truck && entry->first.name == name; ++entry) {
    versions.push_back(&entry->second);
  }
  return versions;
}

history::Version to_version(const storage::UploadIdentity& identity) {
  return {identity.truck, identity.name, to_hex(identity.sha256)};
}

}  // namespace haul::simulation
