#include "server/exporter/io/mount_table.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "base/file.h"
#include "base/random.h"

namespace haul::exporter {
namespace {

using ::testing::HasSubstr;

constexpr std::string_view kMountTable =
    "2 1 254:0 / / rw shared:1 - ext4 /dev/vda rw\n"
    "21 2 0:20 / /dev/shm rw - tmpfs tmpfs rw\n"
    "22 2 0:21 / /mnt/ram rw - ramfs none rw\n"
    "23 2 0:22 / /mnt/nfs rw shared:2 master:3 - nfs4 filer:/export rw\n"
    "24 2 254:16 / /mnt/archive\\040disk rw - xfs /dev/vdb rw\n"
    "25 2 254:0 /mnt/empty /export rw - ext4 /dev/vda rw\n"
    "26 2 254:0 -\n";

// Empty if the directory is accepted.
std::string find_cause(std::uint64_t mount_id, bool is_mount_root) {
  const Expected<> result = check_durable_mount(kMountTable, mount_id, is_mount_root);
  return result ? "" : result.error().message;
}

TEST(MountTableTest, AcceptsANetworkFileSystemAndTheRootOfALocalOne) {
  EXPECT_EQ(find_cause(23, true), "");
  EXPECT_EQ(find_cause(23, false), "");
  EXPECT_EQ(find_cause(24, true), "");
}

TEST(MountTableTest, RejectsFileSystemsInMemory) {
  EXPECT_THAT(find_cause(21, true), HasSubstr("tmpfs"));
  EXPECT_THAT(find_cause(22, true), HasSubstr("ramfs"));
}

TEST(MountTableTest, RejectsWhatMayBeAnEmptyMountPoint) {
  EXPECT_THAT(find_cause(2, false), HasSubstr("nothing mounted"));
  EXPECT_THAT(find_cause(24, false), HasSubstr("nothing mounted"));
  EXPECT_THAT(find_cause(25, true), HasSubstr("nothing mounted"));
}

TEST(MountTableTest, RejectsAnUnknownMount) {
  EXPECT_THAT(find_cause(26, true), HasSubstr("mount_id=26"));
  EXPECT_THAT(find_cause(27, true), HasSubstr("mount_id=27"));
}

TEST(MountTableTest, RejectsADirectoryWhoseBootMountIsMissing) {
  const std::filesystem::path root =
      fmt::format("{}fstab-{}", ::testing::TempDir(), SecureRandom().draw_u64());
  std::filesystem::create_directory(root);
  struct stat status {};
  ASSERT_EQ(::stat(root.c_str(), &status), 0);
  const auto is_accepted = [&](const char* directory, dev_t device) {
    return check_boot_mounts(root / "fstab", root / directory, device).has_value();
  };
  EXPECT_TRUE(is_accepted("nfs", status.st_dev));
  ASSERT_TRUE(
      write_file_atomically(root / "fstab", fmt::format("/dev/vda / ext4 defaults 0 1\n"
                                                        "/dev/vdb none swap sw 0 0\n"
                                                        "filer:/a {0}/nfs/ nfs4 nofail 0 0\n"
                                                        "/dev/vdc {0}/two\\040words xfs defaults\n"
                                                        "/dev/vdd {0}/manual xfs noauto 0 0\n"
                                                        "/srv {0}/bound none bind 0 0\n"
                                                        "#/dev/vde {0}/former xfs defaults 0 0\n",
                                                        root.native())));
  for (const char* directory : {"nfs", "nfs/haul", "two words"}) {
    EXPECT_FALSE(is_accepted(directory, status.st_dev)) << directory;
    EXPECT_TRUE(is_accepted(directory, status.st_dev + 1)) << directory;
  }
  for (const char* directory : {"nfs2", "manual", "bound", "former"})
    EXPECT_TRUE(is_accepted(directory, status.st_dev)) << directory;
  std::filesystem::remove_all(root);
}

}  // namespace
}  // namespace haul::exporter
