// The exception that the functions of the haul library throw.
#pragma once

#include <stdexcept>
#include <string>

namespace haul {

class Exception : public std::runtime_error {
 public:
  // Each value is also the exit code that the haul program uses for it.
  enum class Kind {
    kPermanent = 1,   // Retrying will not help.
    kUsage = 2,       // An argument, an option or the credentials are invalid.
    kNotFound = 3,    // A file does not exist.
    kTemporary = 75,  // The peer or every path is unavailable; retry later.
  };

  Exception(Kind kind, const std::string& message) : std::runtime_error(message), kind_(kind) {}
  [[nodiscard]] Kind get_kind() const noexcept { return kind_; }

 private:
  Kind kind_;
};

}  // namespace haul
