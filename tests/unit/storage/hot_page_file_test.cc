#include "storage/hot_page_file.h"

#include <gtest/gtest.h>

#include "platform/file.h"
#include "support/temporary_directory.h"

namespace pagepool {
namespace {

TEST(HotPageFileTest, RejectsEveryChangedByteEveryOtherSizeAndAnotherInstance) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/hot_pages";
  const InstanceId instance_id{1, 2, 3};
  HotPageList list;
  list.front() = {{1, 2}, {1, 3}};
  list.back() = {{2, UINT32_MAX}};
  ASSERT_TRUE(save_hot_page_file(path, instance_id, list));
  EXPECT_EQ(load_hot_page_file(path, instance_id).value(), list);
  EXPECT_FALSE(load_hot_page_file(path, InstanceId{4}));

  const File file = File::open_path(path, O_RDWR).value();
  std::vector<std::byte> original_bytes(file.get_size().value());
  ASSERT_TRUE(file.read_at(0, original_bytes));
  for (std::size_t index = 0; index < original_bytes.size(); ++index) {
    std::vector<std::byte> bytes = original_bytes;
    bytes[index] ^= std::byte{0x80};
    ASSERT_TRUE(file.write_at(0, bytes));
    EXPECT_FALSE(load_hot_page_file(path, instance_id)) << "changed index=" << index;
    for (const std::size_t size_bytes : {original_bytes.size() + 1 + index, index}) {
      ASSERT_TRUE(file.write_at(0, original_bytes));
      ASSERT_TRUE(file.set_size(size_bytes));
      EXPECT_FALSE(load_hot_page_file(path, instance_id)) << "size_bytes=" << size_bytes;
    }
  }
}

}  // namespace
}  // namespace pagepool
