// For LD_PRELOAD: delays fdatasync() while $SLOW_SYNC_DIRECTORY has a file named after the process
// id.
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <string>
#include <thread>

namespace {

constexpr std::chrono::milliseconds kSyncDelay{100};

}  // namespace

extern "C" int fdatasync(int fildes) {
  const char* directory = ::secure_getenv("SLOW_SYNC_DIRECTORY");
  if (directory != nullptr &&
      ::access((directory + ("/" + std::to_string(::getpid()))).c_str(), F_OK) == 0) {
    std::this_thread::sleep_for(kSyncDelay);
  }
  return static_cast<int>(::syscall(SYS_fdatasync, fildes));
}
