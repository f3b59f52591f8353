#include "wal/deferred_publisher.h"

#include <gmock/gmock.h>

#include "support/pool_fixture.h"

namespace pagepool {
namespace {

using DeferredPublisherTest = PoolFixture;

// A former primary gets the first of its abandoned batches again from the new one.
TEST_F(DeferredPublisherTest, DiscardedVersionsStayDiscardedWhenAnEarlierOneIsPublished) {
  create_pool(1);
  shared_.header->deferred.first_lsn.store(100);
  shared_.header->deferred.end_lsn.store(110);
  DeferredPublisher publisher(shared_);
  const DeferredPages pages(shared_);
  ASSERT_TRUE(pages.is_pending(109));
  publisher.discard_pages();
  publisher.remove_page(100);
  EXPECT_FALSE(pages.is_pending(109));
  EXPECT_TRUE(pages.is_empty());
}

}  // namespace
}  // namespace pagepool
