#include "io/batch_buffer_pool.h"

#include <gtest/gtest.h>

#include "io/mailbox.h"

namespace tessdb {
namespace {

TEST(BatchBufferPoolTest, ReusesTheLastBufferWithoutItsContents) {
  BatchBufferPool pool;
  Buffer buffer = pool.acquire_buffer(1000);
  buffer.append("frames");
  const char* const address = buffer.data();
  pool.release_buffer(std::move(buffer));
  buffer = pool.acquire_buffer(10);
  EXPECT_EQ(buffer.data(), address);
  EXPECT_TRUE(buffer.empty());
}

TEST(BatchBufferPoolTest, NeitherReservesNorKeepsLargeBuffers) {
  BatchBufferPool pool;
  Buffer buffer = pool.acquire_buffer(kMiB);
  EXPECT_LT(buffer.capacity(), kMiB);
  buffer.reserve(kMiB);
  pool.release_buffer(std::move(buffer));
  EXPECT_LT(pool.acquire_buffer(10).capacity(), kKiB);
}

TEST(BatchBufferPoolTest, BacklogOfAMailboxDoesNotKeepTheUnusedCapacity) {
  const std::shared_ptr<Mailbox> mailbox = *Mailbox::create();
  for (int count = 0; count < 10'000; ++count) {
    Buffer frames = BatchBufferPool().acquire_buffer(32 * kKiB);
    frames.append("frames");
    mailbox->post_batch({kFirstWorkerActor, std::move(frames)});
  }
  std::vector<Mailbox::Batch> batches;
  mailbox->take_batches(batches);
  std::size_t total_capacity = 0;
  for (const Mailbox::Batch& batch : batches) {
    EXPECT_EQ(batch.frames.get_view(), "frames");
    total_capacity += batch.frames.capacity();
  }
  EXPECT_LT(total_capacity, 4 * kMiB);
}

}  // namespace
}  // namespace tessdb
