#include "bench/page_checker.h"

#include <gtest/gtest.h>

#include <random>

#include "support/temporary_directory.h"

namespace pagepool::bench {
namespace {

constexpr std::uint32_t kPageSizeBytes = 4096;
constexpr std::uint32_t kPageNumber = 3;

class PageCheckerTest : public testing::TestWithParam<ContentKind> {
 protected:
  struct Write {
    PageLabel label;
    std::string page = std::string(kPageSizeBytes, '\0');
  };

  Write begin_write(std::uint32_t page_number = kPageNumber) {
    Write write;
    write.label = checker_.begin_write(page_number, write.page.data());
    return write;
  }
  void acknowledge_write(const Write& write) { checker_.get_record().complete_write(write.label); }
  std::string write_page(std::uint32_t page_number = kPageNumber) {
    const Write write = begin_write(page_number);
    acknowledge_write(write);
    return write.page;
  }

  ReadTicket begin_read() { return checker_.get_record().begin_read(kPageNumber); }
  std::string finish_read(const ReadTicket& ticket, std::optional<std::string_view> page) {
    const auto violation = checker_.check_read(kPageNumber, ticket, page);
    return violation ? kViolationNames[static_cast<std::size_t>(violation->kind)] : "valid";
  }
  std::string read_page(std::optional<std::string_view> page) {
    return finish_read(begin_read(), page);
  }

  PageChecker checker_ =
      PageChecker::create({FixedString<255>("main"), 7, kPageSizeBytes, 10}, GetParam()).value();
};

INSTANTIATE_TEST_SUITE_P(, PageCheckerTest,
                         testing::Values(ContentKind::kRandom, ContentKind::kDatabase),
                         [](const auto& info) {
                           return std::string(get_content_kind_name(info.param));
                         });

TEST_P(PageCheckerTest, ZerosAndNullAreLostOnlyAfterAnAcknowledgedWrite) {
  const std::string zeros(kPageSizeBytes, '\0');
  const Write write = begin_write();
  EXPECT_EQ(read_page(zeros), "valid");
  EXPECT_EQ(read_page(std::nullopt), "valid");
  acknowledge_write(write);
  EXPECT_EQ(read_page(zeros), "lost");
  EXPECT_EQ(read_page(std::nullopt), "lost");
  EXPECT_EQ(read_page(write.page), "valid");
}

TEST_P(PageCheckerTest, MixedTruncatedAndFlippedPagesAreTorn) {
  const std::string old_page = write_page();
  const std::string new_page = begin_write().page;
  EXPECT_EQ(read_page(new_page.substr(1)), "torn");
  EXPECT_EQ(read_page(""), "torn");
  for (std::size_t offset = 8; offset < kPageSizeBytes; offset += 8) {
    const std::string page = new_page.substr(0, offset) + old_page.substr(offset);
    // Only the first word of a database page is the same in all versions.
    if (GetParam() == ContentKind::kDatabase && offset == 8 && page == old_page) continue;
    ASSERT_EQ(read_page(page), "torn") << offset;
  }
  for (std::size_t offset = 0; offset < kPageSizeBytes; ++offset) {
    std::string page = new_page;
    page[offset] ^= 1 << offset % 8;
    ASSERT_EQ(read_page(page), "torn") << offset;
  }
}

TEST_P(PageCheckerTest, AnotherPageIsMisplaced) {
  EXPECT_EQ(read_page(write_page(kPageNumber + 1)), "misplaced");
}

TEST_P(PageCheckerTest, OverwrittenPageIsStaleUnlessTheReadBeganFirst) {
  const std::string old_page = write_page();
  const ReadTicket early_ticket = begin_read();
  write_page();
  EXPECT_EQ(finish_read(early_ticket, old_page), "valid");
  EXPECT_EQ(read_page(old_page), "stale");
}

TEST_P(PageCheckerTest, EveryEarlierVersionIsStale) {
  std::vector<std::string> old_pages(1000);
  for (std::string& page : old_pages) page = write_page();
  EXPECT_EQ(read_page(write_page()), "valid");
  for (const std::string& page : old_pages) ASSERT_EQ(read_page(page), "stale");
}

TEST_P(PageCheckerTest, ReadsAreMonotonicBeforeTheAcknowledgement) {
  const std::string old_page = write_page();
  const Write unacknowledged = begin_write();
  EXPECT_EQ(read_page(old_page), "valid");
  EXPECT_EQ(read_page(unacknowledged.page), "valid");
  EXPECT_EQ(read_page(old_page), "stale");
}

TEST_P(PageCheckerTest, ConcurrentWritesTakeEffectInEitherOrderButOnlyOnce) {
  const Write first = begin_write();
  const Write second = begin_write();
  acknowledge_write(first);
  acknowledge_write(second);
  write_page(kPageNumber + 1);  // Advances the logical time.
  EXPECT_EQ(read_page(first.page), "valid");
  EXPECT_EQ(read_page(second.page), "stale");
}

// Each operation begins, takes effect on a register and completes in three separate steps.
TEST_P(PageCheckerTest, AcceptsEveryInterleavingOfALinearizableRegister) {
  struct SimulatedClient {
    int step_count = 0;
    bool is_writer = false;
    Write write;
    ReadTicket ticket;
  };
  std::mt19937 engine(1);
  std::array<SimulatedClient, 8> clients;
  std::string stored_page(kPageSizeBytes, '\0');
  for (int iteration = 0; iteration < 300'000; ++iteration) {
    SimulatedClient& client = clients[engine() % (1 + engine() % clients.size())];
    const int step = client.step_count++ % 3;
    if (step == 0) {
      client.is_writer = engine() % 2 == 0;
      client.ticket = begin_read();
      if (client.is_writer) client.write = begin_write();
    } else if (engine() % 50 == 0) {
      client.step_count = 0;  // The client is killed.
    } else if (step == 1 && client.is_writer) {
      stored_page = client.write.page;
    } else if (step == 1) {
      client.write.page = stored_page;
    } else if (client.is_writer) {
      acknowledge_write(client.write);
    } else {
      ASSERT_EQ(finish_read(client.ticket, client.write.page), "valid") << iteration;
    }
  }
}

TEST_P(PageCheckerTest, SavedRecordDetectsStalePagesAndItsOwnDamage) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/record";
  const std::string old_page = write_page();
  const std::string new_page = write_page();
  const File file = File::open_path(path, O_WRONLY | O_CREAT).value();
  ASSERT_TRUE(checker_.save_record(file));

  PageChecker loaded = PageChecker::load_record(path).value();
  EXPECT_EQ(loaded.get_content_kind(), GetParam());
  const ReadTicket ticket = loaded.get_record().begin_read(kPageNumber);
  EXPECT_FALSE(loaded.check_read(kPageNumber, ticket, new_page));
  EXPECT_TRUE(loaded.check_read(kPageNumber, ticket, old_page));

  ASSERT_TRUE(file.write_at(file.get_size().value() - 1, std::array{std::byte{1}}));
  EXPECT_FALSE(PageChecker::load_record(path));
}

}  // namespace
}  // namespace pagepool::bench
