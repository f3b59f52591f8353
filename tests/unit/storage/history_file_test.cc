#include "storage/history_file.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "support/temporary_directory.h"

namespace pagepool {
namespace {

TEST(HistoryFileTest, DamageAndTruncationLoseOnlyTheAffectedRecords) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/history";
  EXPECT_THAT(load_history_file(path, 8).value(), testing::IsEmpty());
  EXPECT_EQ(std::filesystem::file_size(path), 8 * kHistoryRecordBytes);
  const std::vector<HistoryRecord> records = {
      {0, 8, "first"}, {1, 9, std::string(kMaxHistoryTextLength, 'x')}, {7, 7, "last"}};
  ASSERT_TRUE(write_history_records(path, records));
  EXPECT_EQ(load_history_file(path, 8).value(), records);

  std::fstream(path).seekp(17).put('!');
  std::filesystem::resize_file(path, 8 * kHistoryRecordBytes - 1);
  EXPECT_THAT(load_history_file(path, 8).value(), testing::ElementsAre(records[1]));
}

}  // namespace
}  // namespace pagepool
