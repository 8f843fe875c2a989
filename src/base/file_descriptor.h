// Ownership of a file descriptor, and errors from system calls.
#pragma once

#include <unistd.h>

#include <cerrno>
#include <system_error>
#include <utility>

#include "base/error.h"

namespace haul {

class FileDescriptor {
 public:
  FileDescriptor() = default;
  // A negative `descriptor` gives an invalid object, so a system call's result can be passed.
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    if (this != &other) {
      reset();
      descriptor_ = std::exchange(other.descriptor_, -1);
    }
    return *this;
  }
  ~FileDescriptor() { reset(); }

  [[nodiscard]] int get() const { return descriptor_; }
  [[nodiscard]] bool is_valid() const { return descriptor_ >= 0; }
  void reset() {
    if (is_valid()) ::close(std::exchange(descriptor_, -1));
  }

 private:
  int descriptor_ = -1;
};

// The formatted text followed by ": " and the description of errno.
template <typename... Arguments>
tl::unexpected<Error> make_system_error(ErrorCause cause, fmt::format_string<Arguments...> format,
                                        Arguments&&... arguments) {
  const int error_number = errno;
  return make_error(cause, "{}: {}", fmt::format(format, std::forward<Arguments>(arguments)...),
                    std::generic_category().message(error_number));
}

}  // namespace haul
