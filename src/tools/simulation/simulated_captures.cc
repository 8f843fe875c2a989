#include "tools/simulation/simulated_captures.h"

#include <algorithm>

namespace haul::simulation {
namespace {

class PrivateFile final : public agent::WritableFile {
 public:
  PrivateFile(SimulatedSpool& spool, InodePtr inode) : spool_(spool), inode_(std::move(inode)) {}

  Expected<upload::FileStat> read_stat() override {
    return upload::FileStat{.size = inode_->content.size()};
  }
  Expected<std::size_t> read(std::uint64_t offset, MutableBytes output) override {
    return inode_->read_bytes(offset, output);
  }
  Expected<> write(std::uint64_t offset, Bytes bytes) override {
    HAUL_TRY(resize(std::max(inode_->content.size(), offset + bytes.size())));
    std::ranges::copy(bytes, MutableBytes(inode_->content).subspan(offset).begin());
    return {};
  }
  Expected<> resize(std::uint64_t size) override {
    HAUL_TRY(spool_.require_space(size > inode_->content.size()));
    inode_->content.resize(size);
    return {};
  }
  Expected<> sync() override {
    HAUL_TRY(spool_.require_space(false));
    inode_->synced_content = inode_->content;
    return {};
  }

 private:
  SimulatedSpool& spool_;
  InodePtr inode_;
};

class Watch final : public agent::LogWatch {
 public:
  Watch(InodePtr inode, bool has_token) : inode_(std::move(inode)), has_token_(has_token) {}

  [[nodiscard]] bool has_token() const override { return has_token_; }
  bool arm_token() override {
    if (has_token_ && !truncation_count_ && !inode_->content.empty())
      truncation_count_ = inode_->truncation_count;
    return !has_token_ || truncation_count_;
  }
  bool is_intact() override {
    return truncation_count_.value_or(inode_->truncation_count) == inode_->truncation_count;
  }
  std::uint64_t find_data(std::uint64_t offset) override { return offset; }
  bool write_back_pages() override { return true; }

 private:
  InodePtr inode_;
  bool has_token_;
  std::optional<std::uint64_t> truncation_count_;
};

class SimulatedCaptures final : public agent::CaptureFileSystem {
 public:
  SimulatedCaptures(SimulatedSpool& spool, bool has_token) : spool_(spool), has_token_(has_token) {}

  Expected<std::shared_ptr<agent::WritableFile>> open_file(const std::string& path,
                                                           bool creates_file) override {
    const Expected<InodePtr> inode = spool_.open_private_file(path, creates_file);
    HAUL_TRY(inode);
    return std::make_shared<PrivateFile>(spool_, *inode);
  }
  std::shared_ptr<agent::LogWatch> watch_log(
      const std::shared_ptr<agent::SpoolFile>& log) override {
    return std::make_shared<Watch>(SimulatedSpool::get_inode(*log), has_token_);
  }

 private:
  SimulatedSpool& spool_;
  bool has_token_;
};

}  // namespace

std::shared_ptr<agent::CaptureFileSystem> make_simulated_captures(SimulatedSpool& spool,
                                                                  bool has_token) {
  return std::make_shared<SimulatedCaptures>(spool, has_token);
}

}  // namespace haul::simulation
