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
    std::vector<std::byte> bytes = *encode_batch_message(header, {});
    if (generator() % 4 == 0) bytes[generator() % bytes.size()] ^= std::byte{1};
    bytes.resize(bytes.size() + generator() % 3 * config.page_size_bytes - generator() % 2);
    const auto batch = decode_batch_message(
        {PeerMessageType::kBatch, std::span(bytes).subspan(sizeof(MessageHeader))}, config);
    if (!batch) continue;
    ++accepted_count;
    ASSERT_EQ(batch->header, header);
    ASSERT_EQ(batch->extents.size(), header.pages.size());
    ASSERT_EQ(batch->bytes.size(),
              get_contiguous_header_size(header) + header.pages.size() * config.page_size_bytes);
    ASSERT_GT(header.next_lsn, header.lsn + header.pages.size() * config.get_blocks_per_page());
    ASSERT_EQ(header.lsn / 64, (header.next_lsn - 1) / 64);
  }
  EXPECT_GT(accepted_count, 100);
}

TEST(PeerProtocolTest, BatchMessageTakesEachImageFromItsExtent) {
  const InstanceConfig config{.log_block_count = 64};
  const std::uint32_t page_size_bytes = config.page_size_bytes;
  std::vector<std::byte> bytes(3 * page_size_bytes);
  std::mt19937 generator(1);
  for (std::byte& value : bytes) value = static_cast<std::byte>(generator());
  const EncodedBatch stored{
      .header = {.next_lsn = get_batch_block_count(2, page_size_bytes),
                 .pages = {{{1, 7}, 70}, {{1, 8}, 80}}},
      .bytes = bytes,
      .extents = {{page_size_bytes + 100, page_size_bytes}, {3, page_size_bytes}}};
  const EncodedMessage message = encode_batch_message(stored);
  const auto received = decode_batch_message(
      {PeerMessageType::kBatch, std::span(*message).subspan(sizeof(MessageHeader))}, config);
  ASSERT_TRUE(received);
  EXPECT_EQ(received->header, stored.header);
  for (const std::size_t index : {0, 1})
    EXPECT_TRUE(std::ranges::equal(received->get_image(index), stored.get_image(index)));
}

}  // namespace
}  // namespace pagepool
