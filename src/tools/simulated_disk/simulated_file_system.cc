#include "tools/simulated_disk/simulated_file_system.h"

#include <algorithm>

namespace haul::storage {
namespace {

constexpr std::size_t kSectorSize = 512;

void check_alignment(std::uint64_t offset, Bytes bytes) {
  HAUL_CHECK((offset | bytes.size() | reinterpret_cast<std::uintptr_t>(bytes.data())) %
                 kDiskBlockSize ==
             0);
}

tl::unexpected<Error> make_missing_file_error(const std::string& name) {
  return make_error(ErrorCause::kNotFound, "cannot open {}: No such file or directory", name);
}

}  // namespace

class SimulatedFileSystem::SimulatedFile final : public File {
 public:
  SimulatedFile(SimulatedFileSystem& file_system, std::shared_ptr<Inode> inode)
      : file_system_(file_system), inode_(std::move(inode)) {}

  Expected<> read(std::uint64_t offset, MutableBytes output) override {
    check_alignment(offset, output);
    file_system_.schedule_operation(file_system_.get_transfer_latency(output.size()), nullptr);
    const SimulatedContent& content = inode_->visible;
    if (offset + output.size() > content.size) {
      return make_error(ErrorCause::kDamaged, "cannot read: the file ends before offset {}",
                        offset + output.size());
    }
    const auto is_read = [&](std::uint64_t index) {
      return index * kDiskBlockSize - offset < output.size() && content.blocks.contains(index);
    };
    if (file_system_.conditions_.unreadable_offset - offset < output.size() ||
        std::ranges::any_of(inode_->unreadable_blocks, is_read)) {
      return make_error(ErrorCause::kIo, "cannot read: Input/output error");
    }
    static constexpr SimulatedBlock kHole{};
    for (std::size_t position = 0; position < output.size(); position += kDiskBlockSize) {
      const auto block = content.blocks.find((offset + position) / kDiskBlockSize);
      const SimulatedBlock& source = block == content.blocks.end() ? kHole : *block->second;
      std::memcpy(&output[position], source.data(), source.size());
    }
    return {};
  }

  Expected<> write(std::uint64_t offset, Bytes data) override {
    check_alignment(offset, data);
    std::size_t accepted_size = 0;  // Overwriting a block needs no free space.
    while (accepted_size < data.size() &&
           inode_->visible.blocks.contains((offset + accepted_size) / kDiskBlockSize)) {
      accepted_size += kDiskBlockSize;
    }
    accepted_size += std::min<std::uint64_t>(
        data.size() - accepted_size, file_system_.get_space().value_or(DiskSpace()).free_bytes);
    Write write{.first_block = offset / kDiskBlockSize};
    for (std::size_t end = kDiskBlockSize; end <= accepted_size; end += kDiskBlockSize) {
      auto block = std::make_shared_for_overwrite<SimulatedBlock>();
      std::memcpy(block->data(), &data[end - kDiskBlockSize], kDiskBlockSize);
      write.blocks.push_back(std::move(block));
    }
    file_system_.write_blocks(inode_, std::move(write),
                              file_system_.get_transfer_latency(accepted_size));
    if (accepted_size < data.size()) {
      return make_error(ErrorCause::kNoSpace, "cannot write: No space left on device");
    }
    if (file_system_.random_.draw_bool(file_system_.conditions_.write_failure_probability)) {
      return make_error(ErrorCause::kIo, "cannot write: Input/output error");
    }
    return {};
  }

  Expected<> sync() override { return file_system_.sync_inode(inode_); }

  Expected<> punch_hole(std::uint64_t offset, std::uint64_t length) override {
    HAUL_CHECK((offset | length) % kDiskBlockSize == 0);
    Write write{.first_block = offset / kDiskBlockSize};
    write.blocks.resize(length / kDiskBlockSize);
    file_system_.write_blocks(inode_, std::move(write), file_system_.get_transfer_latency(0));
    return {};
  }

  Expected<std::uint64_t> get_size() override { return inode_->visible.size; }

 private:
  SimulatedFileSystem& file_system_;
  std::shared_ptr<Inode> inode_;
};

Expected<std::shared_ptr<File>> SimulatedFileSystem::create_file(const std::string& name) {
  change_directory({.added_name = name, .inode = std::make_shared<Inode>()});
  return open_file(name);
}

Expected<std::shared_ptr<File>> SimulatedFileSystem::open_file(const std::string& name) {
  const auto entry = visible_directory_.find(name);
  if (entry == visible_directory_.end()) return make_missing_file_error(name);
  return std::make_shared<SimulatedFile>(*this, entry->second);
}

Expected<> SimulatedFileSystem::rename_file(const std::string& old_name,
                                            const std::string& new_name) {
  const auto entry = visible_directory_.find(old_name);
  if (entry == visible_directory_.end()) return make_missing_file_error(old_name);
  change_directory({.removed_name = old_name, .added_name = new_name, .inode = entry->second});
  return {};
}

Expected<> SimulatedFileSystem::remove_file(const std::string& name) {
  if (!visible_directory_.contains(name)) return make_missing_file_error(name);
  change_directory({.removed_name = name});
  return {};
}

Expected<std::vector<std::string>> SimulatedFileSystem::list_files() {
  std::vector<std::string> names;
  names.reserve(visible_directory_.size());
  for (const auto& [name, inode] : visible_directory_) names.push_back(name);
  return names;
}

Expected<> SimulatedFileSystem::sync_directory() {
  if (random_.draw_bool(conditions_.sync_failure_probability)) {
    return make_error(ErrorCause::kIo, "cannot sync the directory: Input/output error");
  }
  schedule_operation(conditions_.sync_latency, [this] {
    for (const DirectoryChange& change : std::exchange(unsynced_changes_, {})) {
      apply_change(change, durable_directory_);
    }
  });
  return {};
}

Expected<DiskSpace> SimulatedFileSystem::get_space() {
  if (conditions_.fails_space_query)
    return make_error(ErrorCause::kIo, "cannot stat the directory");
  const std::uint64_t capacity = conditions_.capacity_bytes;
  return DiskSpace{capacity, capacity - std::min(capacity, get_used_bytes())};
}

TimePoint SimulatedFileSystem::run_job(TimePoint start, const std::function<void()>& job) {
  job_time_ = start;
  job();
  return std::exchange(job_time_, kNever);
}

void SimulatedFileSystem::perform_operations(TimePoint now) {
  while (!operations_.empty() && operations_.begin()->first <= now) {
    operations_.extract(operations_.begin()).mapped()();
  }
}

TimePoint SimulatedFileSystem::get_next_operation_time() const {
  return operations_.empty() ? kNever : operations_.begin()->first;
}

std::uint64_t SimulatedFileSystem::get_used_bytes() const {
  std::uint64_t block_count = 0;
  for (const auto& [name, inode] : visible_directory_) block_count += inode->visible.blocks.size();
  return block_count * kDiskBlockSize;
}

void SimulatedFileSystem::kill_process() {
  operations_.clear();
  visible_directory_ = durable_directory_;
  for (const DirectoryChange& change : unsynced_changes_) apply_change(change, visible_directory_);
  for (const auto& [name, inode] : visible_directory_) {
    inode->visible = inode->durable;
    for (const Write& write : inode->unsynced_writes) apply_write(write, inode->visible);
  }
}

void SimulatedFileSystem::lose_power() {
  for (const DirectoryChange& change : std::exchange(unsynced_changes_, {})) {
    if (random_.draw_bool(0.5)) apply_change(change, durable_directory_);
  }
  for (const auto& [name, inode] : durable_directory_) {
    for (const Write& write : std::exchange(inode->unsynced_writes, {})) {
      const std::uint64_t fate = random_.draw_below(3);
      if (fate == 0) apply_write(write, inode->durable);
      if (fate == 1) tear_write(write, inode->durable);
    }
  }
  kill_process();
}

DiskImage SimulatedFileSystem::copy_durable_image() const {
  DiskImage image;
  for (const auto& [name, inode] : durable_directory_) image.files[name] = inode->durable;
  return image;
}

void SimulatedFileSystem::restore_image(const DiskImage& image) {
  unsynced_changes_.clear();
  durable_directory_.clear();
  for (const auto& [name, content] : image.files) {
    durable_directory_[name] = std::make_shared<Inode>(Inode{.durable = content});
  }
  kill_process();
}

std::optional<std::pair<SimulatedFileSystem::Inode*, std::uint64_t>>
SimulatedFileSystem::draw_block(std::string_view name_prefix) {
  std::vector<std::pair<Inode*, std::uint64_t>> candidates;
  for (const auto& [name, inode] : visible_directory_) {
    if (!name.starts_with(name_prefix)) continue;
    for (const auto& [index, block] : inode->durable.blocks) {
      if (inode->visible.blocks.contains(index)) candidates.emplace_back(inode.get(), index);
    }
  }
  if (candidates.empty()) return std::nullopt;
  return candidates[random_.draw_below(candidates.size())];
}

bool SimulatedFileSystem::fail_sector(std::string_view name_prefix) {
  const auto location = draw_block(name_prefix);
  if (location) location->first->unreadable_blocks.insert(location->second);
  return location.has_value();
}

bool SimulatedFileSystem::flip_bit(std::string_view name_prefix) {
  const auto location = draw_block(name_prefix);
  if (!location) return false;
  const auto [inode, index] = *location;
  auto block = std::make_shared<SimulatedBlock>(*inode->durable.blocks[index]);
  // Trailing zeros are usually padding, where a flipped bit would test nothing.
  const auto last_byte = std::find_if(block->rbegin(), block->rend() - 1, std::identity());
  (*block)[random_.draw_below(block->rend() - last_byte)] ^= 1U << random_.draw_below(8);
  inode->durable.blocks[index] = inode->visible.blocks[index] = block;
  return true;
}

void SimulatedFileSystem::apply_write(const Write& write, SimulatedContent& content) {
  std::uint64_t index = write.first_block;
  for (const auto& block : write.blocks) {
    if (block) {
      content.blocks.insert_or_assign(content.blocks.end(), index, block);
      content.size = std::max(content.size, (index + 1) * kDiskBlockSize);
    } else {
      content.blocks.erase(index);
    }
    ++index;
  }
}

void SimulatedFileSystem::apply_change(const DirectoryChange& change, Directory& directory) {
  directory.erase(change.removed_name);
  if (change.inode) directory[change.added_name] = change.inode;
}

void SimulatedFileSystem::schedule_operation(Duration latency, std::function<void()> effect) {
  if (job_time_ == kNever) {
    if (effect) effect();
    return;
  }
  job_time_ += latency;
  if (effect) operations_.emplace(job_time_, std::move(effect));
}

Duration SimulatedFileSystem::get_transfer_latency(std::size_t byte_count) const {
  return conditions_.operation_latency +
         from_seconds(static_cast<double>(byte_count) / conditions_.bytes_per_second);
}

void SimulatedFileSystem::write_blocks(const std::shared_ptr<Inode>& inode, Write write,
                                       Duration latency) {
  apply_write(write, inode->visible);
  schedule_operation(latency, [inode, write = std::move(write)]() mutable {
    inode->unsynced_writes.push_back(std::move(write));
  });
}

Expected<> SimulatedFileSystem::sync_inode(const std::shared_ptr<Inode>& inode) {
  const bool has_failed = random_.draw_bool(conditions_.sync_failure_probability);
  schedule_operation(conditions_.sync_latency, [inode, has_failed] {
    for (const Write& write : std::exchange(inode->unsynced_writes, {})) {
      if (!has_failed) apply_write(write, inode->durable);
    }
  });
  if (has_failed) return make_error(ErrorCause::kIo, "cannot sync: Input/output error");
  return {};
}

void SimulatedFileSystem::change_directory(DirectoryChange change) {
  apply_change(change, visible_directory_);
  schedule_operation(conditions_.operation_latency,
                     [this, change = std::move(change)] { unsynced_changes_.push_back(change); });
}

// Keeps a random subset of the blocks, and fills one sector of some of them with noise.
void SimulatedFileSystem::tear_write(const Write& write, SimulatedContent& content) {
  for (std::size_t index = 0; index < write.blocks.size(); ++index) {
    if (random_.draw_bool(0.3)) continue;
    std::shared_ptr<const SimulatedBlock> block = write.blocks[index];
    if (block && random_.draw_bool(0.3)) {
      auto torn = std::make_shared<SimulatedBlock>(*block);
      const std::size_t sector = random_.draw_below(kDiskBlockSize / kSectorSize);
      random_.fill_bytes(MutableBytes(*torn).subspan(sector * kSectorSize, kSectorSize));
      block = torn;
    }
    apply_write({write.first_block + index, {block}}, content);
  }
}

}  // namespace haul::storage
