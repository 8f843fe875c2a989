// What `haul agent submit`, `haul agent drain` and the library ask of a running agent. Every
// function blocks.
#pragma once

#include <filesystem>

#include "base/time.h"
#include "truck/control/local_messages.h"

namespace haul::local {

struct SubmitRequest {
  std::filesystem::path path;
  std::string name;  // Empty selects the base name of `path`.
  upload::Labels labels;
  std::optional<std::uint8_t> priority;
  bool should_wait = false;
  std::optional<Duration> timeout;
};

// Moves the file into the spool, durably. It stays where it was after any failure but one of the
// wait. An unsaved file of the same name is a temporary failure.
Expected<> submit_file(const std::filesystem::path& state_directory, const SubmitRequest& request);

// Returns once no file of the present spool is pending, or with the last status at the timeout.
Expected<control::DrainStatus> wait_for_drain(const std::filesystem::path& state_directory,
                                              std::optional<Duration> timeout);
// Fails with a temporary error unless all files but those that await a request are saved.
Expected<> check_drain_result(const control::DrainStatus& status);

}  // namespace haul::local
