#include "unit/offline/stored_instance_test.h"

namespace pagepool {
namespace {

using DirectoryCopyTest = StoredInstanceTest;

TEST_F(DirectoryCopyTest, CopyForgetsTheMemoryOfItsOriginalAndAMovedDirectoryDoesNot) {
  require_value(File::open_path(paths.get_segment_path(), O_WRONLY | O_CREAT));
  copy_directory(get_path("data"), get_path("copy"));
  std::filesystem::rename(get_path("data"), get_path("moved"));
  for (const std::string name : {"copy", "moved"}) {
    options.paths = {get_path(name)};
    require_value(restart());
    EXPECT_EQ(std::filesystem::exists(paths.get_segment_path()), name == "moved");
  }
}

}  // namespace
}  // namespace pagepool
