#include "replication/peer_protocol.h"

#include <gtest/gtest.h>

#include <random>

namespace pagepool {
namespace {

TEST(PeerProtocolTest, MutatedBatchIsRefusedOrFitsTheRing) {
  const InstanceConfig config{.log_block_count = 64};
  std::mt19937 generator(1);
  int accepted_count = 0;
  for (int index = 0; index < 20000; ++index) {
    BatchHeader header{.lsn = generator() % 256};
    header.next_lsn = header.lsn + generator() % 8;
    header.pages.resize(generator() % 3);
    std::vector<std::byte> bytes = begin_batch_message(header, config.page_size_bytes);
    if (generator() % 4 == 0) bytes[generator() % bytes.size()] ^= std::byte{1};
    bytes.resize(bytes.size() + generator() % 3 * config.page_size_bytes - generator() % 2);
    const auto batch = decode_batch_message(
        {PeerMessageType::kBatch, std::span(bytes).subspan(sizeof(MessageHeader))}, config);
    if (!batch) continue;
    ++accepted_count;
    ASSERT_EQ(batch->header, header);
    ASSERT_EQ(batch->images.size(), header.pages.size() * config.page_size_bytes);
    ASSERT_GT(header.next_lsn, header.lsn + header.pages.size() * config.get_blocks_per_page());
    ASSERT_EQ(header.lsn / 64, (header.next_lsn - 1) / 64);
  }
  EXPECT_GT(accepted_count, 100);
}

}  // namespace
}  // namespace pagepool
