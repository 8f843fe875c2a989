#include "tools/simulation/simulated_spool.h"

#include <algorithm>

#include "transport/tls/authority/authority.h"
#include "truck/agent/core/spool_path.h"

namespace haul::simulation {
namespace {

constexpr std::uint64_t kDevice = 1;

bool is_prefix(const Buffer& prefix, const Buffer& content) {
  return to_string_view(content).starts_with(to_string_view(prefix));
}

}  // namespace

std::size_t SpoolInode::read_bytes(std::uint64_t offset, MutableBytes output) const {
  if (offset >= content.size()) return 0;
  const std::size_t size = std::min(output.size(), content.size() - offset);
  std::ranges::copy(Bytes(content).subspan(offset, size), output.begin());
  return size;
}

class SimulatedSpool::Descriptor final : public agent::SpoolFile {
 public:
  Descriptor(SimulatedSpool& spool, InodePtr inode) : spool_(spool), inode_(std::move(inode)) {}
  ~Descriptor() override { release_lease(); }

  [[nodiscard]] const InodePtr& get_inode() const { return inode_; }
  Expected<upload::FileStat> read_stat() override {
    spool_.observer_.handle_access(inode_);
    return inode_->stat;
  }
  Expected<std::size_t> read(std::uint64_t offset, MutableBytes output) override {
    spool_.observer_.handle_access(inode_);
    return inode_->read_bytes(offset, output);
  }
  [[nodiscard]] agent::FileTraits get_traits() const override {
    return {.has_persistent_inode = !spool_.is_fat_};
  }
  Expected<bool> acquire_lease() override {
    spool_.observer_.handle_access(inode_);
    release_lease();
    if (inode_->writer_count > 0) return false;
    ++inode_->lease_count;
    leased_open_count_ = inode_->write_open_count;
    return true;
  }
  bool release_lease() override {
    if (!leased_open_count_) return true;
    --inode_->lease_count;
    return std::exchange(leased_open_count_, std::nullopt) == inode_->write_open_count;
  }
  Expected<agent::FileUsage> read_usage() override {
    const auto is_link = [this](const auto& entry) { return entry.second == inode_; };
    return agent::FileUsage{inode_->content.size(), std::ranges::any_of(spool_.files_, is_link)};
  }
  Expected<> sync() override {
    inode_->synced_content = inode_->content;
    return {};
  }

 private:
  SimulatedSpool& spool_;
  InodePtr inode_;
  std::optional<std::uint64_t> leased_open_count_;
};

InodePtr SimulatedSpool::get_inode(agent::SpoolFile& file) {
  return dynamic_cast<Descriptor&>(file).get_inode();
}

Expected<InodePtr> SimulatedSpool::open_private_file(const std::string& path, bool creates_file) {
  if (creates_file && is_mounted_ && !files_.contains(path) &&
      directories_.contains(agent::get_directory(path))) {
    HAUL_TRY(require_space(true));
    change_entry({}, path, std::make_shared<SpoolInode>());
  }
  return access_file(path);
}

Expected<> SimulatedSpool::require_space(bool needs_block) const {
  if (needs_block && free_bytes_ == 0) return make_error(ErrorCause::kNoSpace, "the spool is full");
  return require_process();
}

Duration SimulatedSpool::get_system_time() const {
  return std::chrono::seconds(tls::kSimulatedWallTime.seconds) +
         world_.get_time().time_since_epoch();
}

// Linux takes timestamps from a clock that advances with the timer tick, at an arbitrary phase.
std::int64_t SimulatedSpool::get_timestamp() const {
  const Duration now = get_system_time();
  return (is_fat_ ? now - now % 2s : now - now % 4ms - 123ns).count();
}

InodePtr SimulatedSpool::create_file(const std::string& path, Buffer content) {
  auto inode = std::make_shared<SpoolInode>();
  inode->stat = {
      .device = kDevice, .inode = ++last_inode_number_, .birth_time_ns = get_timestamp()};
  start_instance(*inode, path);
  write_file(*inode, std::move(content));
  change_entry({}, path, inode);
  return inode;
}

void SimulatedSpool::log_change(const SpoolInode& inode, const std::string& description) {
  log_ +=
      fmt::format("{:10.6f} s  instance {} {}\n", to_seconds(world_.get_time().time_since_epoch()),
                  inode.instance != nullptr ? inode.instance->number : 0, description);
}

void SimulatedSpool::start_instance(SpoolInode& inode, const std::string& path) {
  inode.instance =
      &instances_.emplace_back(FileInstance{instances_.size() + 1, world_.get_time(), {path}});
}

void SimulatedSpool::write_file(SpoolInode& inode, Buffer content) {
  log_change(inode, fmt::format("{} to {} bytes",
                                is_prefix(inode.content, content) ? "grows" : "is rewritten",
                                content.size()));
  if (content.empty()) ++inode.truncation_count;
  inode.content = std::move(content);
  inode.stat.size = inode.content.size();
  inode.stat.modification_time_ns = inode.stat.change_time_ns = get_timestamp();
  FileInstance& instance = *inode.instance;
  ++instance.change_count;
  instance.modification_times_ns.insert(inode.stat.modification_time_ns);
  if (!instance.contents.empty() && is_prefix(instance.contents.back(), inode.content)) {
    instance.contents.pop_back();
  }
  instance.contents.push_back(inode.content);
  observer_.handle_write(inode);
}

// FAT has no change time of its own.
void SimulatedSpool::change_attributes(SpoolInode& inode) {
  ++inode.instance->change_count;
  if (!is_fat_) inode.stat.change_time_ns = get_timestamp();
}

void SimulatedSpool::copy_and_truncate(const std::string& path, const std::string& copy_path) {
  SpoolInode& original = *files_.at(path);
  auto copy = std::make_shared<SpoolInode>();
  copy->stat = {.device = kDevice, .inode = ++last_inode_number_, .birth_time_ns = get_timestamp()};
  copy->instance = original.instance;
  copy->instance->names.insert(copy_path);
  write_file(*copy, original.content);
  change_entry({}, copy_path, copy);
  start_instance(original, path);
  write_file(original, {});
  sync_everything();
}

void SimulatedSpool::move_file(const std::string& old_path, const std::string& new_path) {
  const InodePtr inode = files_.at(old_path);
  inode->instance->names.insert(new_path);
  change_attributes(*inode);
  change_entry(old_path, new_path, inode);
}

void SimulatedSpool::delete_file(const std::string& path) {
  change_attributes(*files_.at(path));
  change_entry(path, {}, nullptr);
}

void SimulatedSpool::close_writer(const InodePtr& inode) {
  --inode->writer_count;
  for (const auto& [path, file] : files_) {
    if (file == inode) observer_.handle_change(path);
  }
}

void SimulatedSpool::sync_everything() {
  states_before_unsynced_changes_.clear();
  for (const auto& [path, inode] : files_) inode->synced_content = inode->content;
}

void SimulatedSpool::lose_power() {
  ++boot_count_;
  states_before_unsynced_changes_.push_back(files_);
  files_ =
      states_before_unsynced_changes_[random_.draw_below(states_before_unsynced_changes_.size())];
  for (const auto& [path, inode] : files_) {
    if (const std::size_t slash = path.rfind('/'); slash != std::string::npos) {
      directories_.insert(path.substr(0, slash + 1));
    }
    inode->writer_count = 0;
    if (is_fat_) inode->stat.inode = ++last_inode_number_;
    if (inode->content == inode->synced_content || random_.draw_bool(0.3)) continue;
    if (inode->instance == nullptr) {
      tear_private_file(*inode);
      continue;
    }
    Buffer content = inode->synced_content;
    if (is_prefix(content, inode->content)) {
      const std::size_t tail_size = random_.draw_below(inode->content.size() - content.size());
      const Bytes prefix = Bytes(inode->content).first(content.size() + tail_size);
      content.assign(prefix.begin(), prefix.end());
      inode->instance->cut_sizes.insert(content.size());
      // The new size can reach the disk before the data does.
      if (random_.draw_bool(0.2)) content.resize(inode->content.size());
    } else {
      inode->instance->is_reverted = true;
    }
    write_file(*inode, std::move(content));
  }
  sync_everything();
}

// Each sector, and the size, is old or new.
void SimulatedSpool::tear_private_file(SpoolInode& inode) {
  constexpr std::size_t kSectorSize = 512;
  if (random_.draw_bool(0.5)) inode.content.resize(inode.synced_content.size());
  inode.synced_content.resize(inode.content.size());
  const double probability = random_.draw_fraction();
  for (std::size_t offset = 0; offset < inode.content.size(); offset += kSectorSize) {
    if (!random_.draw_bool(probability)) continue;
    std::copy_n(&inode.synced_content[offset], std::min(kSectorSize, inode.content.size() - offset),
                &inode.content[offset]);
  }
}

void SimulatedSpool::change_entry(const std::string& old_path, const std::string& new_path,
                                  const InodePtr& inode) {
  states_before_unsynced_changes_.push_back(files_);
  log_change(inode ? *inode : *files_.at(old_path),
             fmt::format("moves from '{}' to '{}'", old_path, new_path));
  files_.erase(old_path);
  if (inode) files_[new_path] = inode;
  if (!old_path.empty()) observer_.handle_change(old_path);
  if (inode) observer_.handle_change(new_path);
}

Expected<> SimulatedSpool::require_process() const {
  if (observer_.poll_crash()) return make_error(ErrorCause::kIo, "the process has died");
  return {};
}

Expected<> SimulatedSpool::require_removal_permission() const {
  if (is_removal_denied_)
    return make_error(ErrorCause::kPermissionDenied, "the directory is not writable");
  return require_process();
}

Expected<InodePtr> SimulatedSpool::access_file(const std::string& path) {
  if (!is_mounted_) return make_error(ErrorCause::kNotFound, "no file {}", path);
  if (files_.contains(path)) observer_.handle_access(InodePtr(files_.at(path)));
  if (!files_.contains(path)) return make_error(ErrorCause::kNotFound, "no file {}", path);
  return files_.at(path);
}

Expected<std::vector<agent::DirectoryEntry>> SimulatedSpool::list_directory(
    const std::string& directory) {
  HAUL_TRY(read_volume(directory));
  std::vector<agent::DirectoryEntry> entries;
  if (!is_mounted_) return entries;
  const auto add_entry = [&](const std::string& path, bool is_directory) {
    if (path.starts_with(directory) && path.find('/', directory.size()) == std::string::npos) {
      entries.push_back({path.substr(directory.size()), is_directory});
    }
  };
  for (const std::string& path : directories_) add_entry(path.substr(0, path.size() - 1), true);
  for (const auto& [path, inode] : files_) add_entry(path, false);
  if (random_.draw_bool(0.5)) std::ranges::reverse(entries);
  return entries;
}

Expected<agent::VolumeIdentity> SimulatedSpool::read_volume(const std::string& directory) {
  if (!directory.empty() && !(is_mounted_ && directories_.contains(directory)))
    return make_error(ErrorCause::kNotFound, "no directory {}", directory);
  return agent::VolumeIdentity{is_mounted_ ? kDevice : kDevice + 1,
                               is_mounted_ && directory.empty()};
}

Expected<upload::FileStat> SimulatedSpool::read_stat(const std::string& path) {
  return access_file(path).map([](const InodePtr& inode) { return inode->stat; });
}

Expected<std::shared_ptr<agent::SpoolFile>> SimulatedSpool::open_file(const std::string& path) {
  const auto inode = access_file(path);
  HAUL_TRY(inode);
  return std::make_shared<Descriptor>(*this, *inode);
}

Expected<bool> SimulatedSpool::create_directory(const std::string& directory) {
  if (!is_mounted_) return make_error(ErrorCause::kPermissionDenied, "cannot create {}", directory);
  return directories_.insert(directory).second;
}

Expected<> SimulatedSpool::remove_directory(const std::string& directory) {
  const auto entries = list_directory(directory);
  HAUL_TRY(entries);
  if (!entries->empty()) return make_error(ErrorCause::kFailed, "{} is not empty", directory);
  directories_.erase(directory);
  return {};
}

Expected<> SimulatedSpool::sync_directory(const std::string& /*directory*/) {
  HAUL_TRY(require_process());
  if (is_mounted_) states_before_unsynced_changes_.clear();
  return {};
}

Expected<bool> SimulatedSpool::rename_file(const std::string& old_path, const std::string& new_path,
                                           bool may_replace) {
  HAUL_TRY(require_removal_permission());
  const auto inode = access_file(old_path);
  HAUL_TRY(inode);
  if (files_.contains(new_path)) {
    if (!may_replace) return false;
    observer_.handle_agent_deletion(new_path, *files_.at(new_path));
  }
  if (!is_fat_) (*inode)->stat.change_time_ns = get_timestamp();
  if ((*inode)->instance != nullptr) (*inode)->instance->names.insert(new_path);
  change_entry(old_path, new_path, *inode);
  return true;
}

Expected<> SimulatedSpool::remove_file(const std::string& path) {
  HAUL_TRY(require_removal_permission());
  const auto inode = access_file(path);
  HAUL_TRY(inode);
  observer_.handle_agent_deletion(path, **inode);
  change_entry(path, {}, nullptr);
  return {};
}

Expected<agent::SpoolSpace> SimulatedSpool::read_space() {
  return agent::SpoolSpace{
      .capacity_bytes = 64 * kGibibyte, .free_bytes = free_bytes_, .device = kDevice};
}

}  // namespace haul::simulation
