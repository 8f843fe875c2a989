#include "server/service/restore_detector.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

namespace haul::server {
namespace {

// Any user may have created the object.
FileDescriptor open_private_memory(const std::string& name) {
  FileDescriptor file(::shm_open(name.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  struct stat status {};
  const bool is_private = file.is_valid() && ::fstat(file.get(), &status) == 0 &&
                          S_ISREG(status.st_mode) && status.st_uid == ::geteuid() &&
                          status.st_nlink == 1 && (status.st_mode & (S_IWGRP | S_IWOTH)) == 0;
  if (is_private) return file;
  spdlog::warn("cannot use /dev/shm{}, so each start may have to wait for the archive", name);
  return {};
}

}  // namespace

RestoreDetector::RestoreDetector(Position position)
    : file_(open_private_memory(fmt::format("/haul-{}-{:016x}", ::geteuid(), position.store_id))) {
  if (!file_.is_valid()) return;
  Position recorded;
  may_be_restored_ = ::pread(file_.get(), &recorded, sizeof(recorded), 0) != sizeof(recorded) ||
                     recorded.store_id != position.store_id ||
                     recorded.history_id != position.history_id ||
                     recorded.change_sequence > position.change_sequence;
  // The restored store's numbers will pass the recorded one.
  if (may_be_restored_) discard_position();
}

void RestoreDetector::record_position(Position position) {
  if (!file_.is_valid() || position == recorded_position_) return;
  recorded_position_ = position;
  if (::pwrite(file_.get(), &position, sizeof(Position), 0) != sizeof(Position)) discard_position();
}

void RestoreDetector::discard_position() {
  recorded_position_ = {};
  if (::ftruncate(file_.get(), 0) != 0) file_ = {};
}

}  // namespace haul::server
