// A real spool whose calls can be observed or made to fail.
#pragma once

#include <functional>
#include <optional>
#include <set>

#include "truck/agent/core/spool_file_system.h"

namespace haul::agent {

struct SpoolFaults {
  bool fails_reads = false;
  std::optional<std::string> unreadable_directory;
  std::function<std::uint64_t()> get_free_bytes;  // May be null.
  std::set<std::string> synced_paths;
};

class FaultySpool final : public SpoolFileSystem {
 public:
  explicit FaultySpool(std::shared_ptr<SpoolFileSystem> base) : base_(std::move(base)) {}

  Expected<std::vector<DirectoryEntry>> list_directory(const std::string& directory) override {
    if (directory != faults->unreadable_directory) return base_->list_directory(directory);
    return make_error(ErrorCause::kPermissionDenied, "cannot list {}", directory);
  }
  bool watch_directory(const std::string& directory) override {
    return base_->watch_directory(directory);
  }
  Expected<VolumeIdentity> read_volume(const std::string& directory) override {
    return base_->read_volume(directory);
  }
  Expected<FileStat> read_stat(const std::string& path) override { return base_->read_stat(path); }
  Expected<std::shared_ptr<SpoolFile>> open_file(const std::string& path) override {
    return base_->open_file(path).map([&](const auto& file) -> std::shared_ptr<SpoolFile> {
      return std::make_shared<File>(file, path, faults);
    });
  }
  Expected<bool> create_directory(const std::string& directory) override {
    return base_->create_directory(directory);
  }
  Expected<> remove_directory(const std::string& directory) override {
    return base_->remove_directory(directory);
  }
  Expected<> sync_directory(const std::string& directory) override {
    return base_->sync_directory(directory);
  }
  Expected<bool> rename_file(const std::string& old_path, const std::string& new_path,
                             bool may_replace) override {
    return base_->rename_file(old_path, new_path, may_replace);
  }
  Expected<> remove_file(const std::string& path) override { return base_->remove_file(path); }
  Expected<> discard_saved_file(const std::string& path, const std::string& saved_path) override {
    return base_->discard_saved_file(path, saved_path);
  }
  Expected<> prepare_discard(const std::string& directory) override {
    return base_->prepare_discard(directory);
  }
  Expected<SpoolSpace> read_space() override {
    Expected<SpoolSpace> space = base_->read_space();
    if (space && faults->get_free_bytes) space->free_bytes = faults->get_free_bytes();
    return space;
  }

  std::shared_ptr<SpoolFaults> faults = std::make_shared<SpoolFaults>();

 private:
  class File final : public SpoolFile {
   public:
    File(std::shared_ptr<SpoolFile> base, std::string path, std::shared_ptr<SpoolFaults> faults)
        : base_(std::move(base)), path_(std::move(path)), faults_(std::move(faults)) {}

    Expected<FileStat> read_stat() override { return base_->read_stat(); }
    Expected<std::size_t> read(std::uint64_t offset, MutableBytes output) override {
      if (faults_->fails_reads) return make_error(ErrorCause::kIo, "cannot read {}", path_);
      return base_->read(offset, output);
    }
    [[nodiscard]] FileTraits get_traits() const override { return base_->get_traits(); }
    Expected<bool> acquire_lease() override { return base_->acquire_lease(); }
    bool release_lease() override { return base_->release_lease(); }
    bool has_log_writer() override { return base_->has_log_writer(); }
    std::uint64_t count_write_closes() override { return base_->count_write_closes(); }
    Expected<FileUsage> read_usage() override { return base_->read_usage(); }
    [[nodiscard]] int get_descriptor() const override { return base_->get_descriptor(); }
    Expected<> sync() override {
      faults_->synced_paths.insert(path_);
      return base_->sync();
    }

   private:
    std::shared_ptr<SpoolFile> base_;
    std::string path_;
    std::shared_ptr<SpoolFaults> faults_;
  };

  std::shared_ptr<SpoolFileSystem> base_;
};

}  // namespace haul::agent
