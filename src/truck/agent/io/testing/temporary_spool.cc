#include "truck/agent/io/testing/temporary_spool.h"

#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "base/time.h"

namespace haul::agent {
namespace {

void write_content(const std::filesystem::path& path, std::ios::openmode mode,
                   std::string_view content) {
  if (exists(path)) std::this_thread::sleep_for(11ms);
  create_directories(path.parent_path());
  std::ofstream(path, mode) << content;
}

}  // namespace

TemporarySpool::TemporarySpool(const std::string& parent_directory) {
  std::string path =
      (parent_directory.empty() ? testing::TempDir() : parent_directory) + "spool-XXXXXX";
  HAUL_CHECK(::mkdtemp(path.data()) != nullptr);
  directory = path;
  file_system = make_posix_spool({directory, {}, watcher, [](FileDescriptor) {}});
  captures = make_posix_captures(directory, [](FileDescriptor) {});
}

void TemporarySpool::write_file(const std::string& path, std::string_view content) const {
  write_content(directory / path, std::ios::trunc, content);
}

void TemporarySpool::append_to_file(const std::string& path, std::string_view content) const {
  write_content(directory / path, std::ios::app, content);
}

void TemporarySpool::overwrite_start(const std::string& path, std::string_view content) const {
  write_content(directory / path, std::ios::in, content);
}

}  // namespace haul::agent
