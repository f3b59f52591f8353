#include "platform/pinned_path.h"

#include <gmock/gmock.h>

#include <filesystem>

#include "support/temporary_directory.h"

namespace pagepool {
namespace {

TEST(PinnedPathTest, PathsBelowADirectoryFollowItsRenameUntilThePinEnds) {
  const TemporaryDirectory root;
  const std::string path = root.get_path() + "/data";
  ASSERT_TRUE(create_directory(path));
  {
    const Result<PinnedPath> pin = PinnedPath::pin_directory(path);
    ASSERT_TRUE(pin);
    std::filesystem::rename(path, path + ".old");
    std::filesystem::create_directory(path);
    ASSERT_TRUE(create_directory(path + "/parent/child/"));
    ASSERT_TRUE(File::open_path(path + "/first", O_WRONLY | O_CREAT));
    ASSERT_TRUE(File::open_path(path + "//removed", O_WRONLY | O_CREAT));
    ASSERT_TRUE(rename_file(path + "/first", path + "/second"));
    ASSERT_TRUE(remove_file(path + "/removed"));
    EXPECT_THAT(*list_directory(path), testing::UnorderedElementsAre("parent", "second"));
    EXPECT_TRUE(get_file_attributes(path + ".old/parent/child"));
  }
  EXPECT_THAT(*list_directory(path), testing::IsEmpty());
}

TEST(PinnedPathTest, FileIsNotCreatedAgainAndItsReplacementIsNeitherOpenedNorRemoved) {
  const TemporaryDirectory root;
  const std::string path = root.get_path() + "/file";
  ASSERT_TRUE(File::open_path(path, O_WRONLY | O_CREAT));
  const Result<PinnedPath> pin = PinnedPath::pin_file(path);
  ASSERT_TRUE(remove_file(path));
  EXPECT_FALSE(File::open_path(path, O_WRONLY | O_CREAT));
  ASSERT_TRUE(File::open_path(path + ".other", O_WRONLY | O_CREAT));
  std::filesystem::rename(path + ".other", path);
  EXPECT_FALSE(File::open_path(path, O_RDONLY));
  EXPECT_FALSE(remove_file(path));
  EXPECT_TRUE(std::filesystem::exists(path));
}

}  // namespace
}  // namespace pagepool
