#include "truck/agent/io/posix_spool.h"

#include <gtest/gtest.h>

#include "truck/agent/io/testing/temporary_spool.h"

namespace haul::agent {
namespace {

TEST(PosixSpoolTest, FollowsSymbolicLinksOnlyInTheSpoolsOwnPath) {
  const TemporarySpool spool;
  const TemporarySpool outside;
  spool.write_file("top", "top");
  spool.write_file("day..1/nested", "nested");
  spool.write_file("day/nested", "nested");
  outside.write_file("secret", "secret");
  create_symlink(outside.directory / "secret", spool.directory / "file_link");
  create_directory_symlink(outside.directory, spool.directory / "directory_link");
  create_directory_symlink(spool.directory, outside.directory / "spool_link");
  const std::string parent_path = "../" + outside.directory.filename().string() + "/secret";
  for (const auto& directory : {spool.directory, outside.directory / "spool_link"}) {
    const auto file_system = make_unwatched_spool(directory);
    for (const std::string path : {"top", "day/nested", "day..1/nested"}) {
      EXPECT_TRUE(file_system->read_stat(path)) << path;
      EXPECT_TRUE(file_system->open_file(path)) << path;
    }
    for (const std::string& path :
         std::vector<std::string>{"file_link", "directory_link/secret", parent_path, "..", ""}) {
      EXPECT_FALSE(file_system->read_stat(path)) << path;
      EXPECT_FALSE(file_system->open_file(path)) << path;
    }
    EXPECT_FALSE(file_system->remove_file("directory_link/secret"));
  }
  EXPECT_TRUE(outside.has_file("secret"));
}

}  // namespace
}  // namespace haul::agent
