#include "engine/partition/open_record_queue.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace tessdb {
namespace {

using ContentMap = std::map<Lsn, std::string>;

ContentMap list_contents(const OpenRecordQueue& queue) {
  ContentMap contents;
  queue.visit_open_records([&](Lsn lsn, const OpenRecordQueue::Entry& entry) {
    contents[lsn] = queue.get_contents(entry);
  });
  return contents;
}

TEST(OpenRecordQueueTest, MatchesAMapThroughCompactionsAndRevocations) {
  std::mt19937_64 random(1);
  OpenRecordQueue queue;
  ContentMap expected;
  ContentMap confirmed;
  Lsn confirmed_lsn = 0;
  for (Lsn lsn = 1; lsn < 5000; ++lsn) {
    if (random() % 40 >= expected.size()) {
      expected[lsn].assign(random() % 500 == 0 ? 2 * kMiB : random() % 2000,
                           static_cast<char>(lsn));
      ASSERT_TRUE(queue.add_record(lsn, {.reserved_bytes = 3}, TrailingBytes{expected[lsn]}));
      ASSERT_FALSE(queue.add_record(lsn, {}, TrailingBytes()));
    } else {
      const Lsn ended_lsn = std::next(expected.begin(), random() % expected.size())->first;
      ASSERT_EQ(queue.get_contents(*queue.end_record(ended_lsn, lsn)), expected[ended_lsn]);
      ASSERT_EQ(queue.end_record(ended_lsn, lsn), nullptr);
      ASSERT_TRUE(queue.contains_record(ended_lsn));
      expected.erase(ended_lsn);
    }
    if (random() % 5 == 0) {
      queue.release_records(std::exchange(confirmed_lsn, lsn));
      confirmed = expected;
    } else if (random() % 30 == 0) {
      queue.revoke_records(lsn = confirmed_lsn);
      expected = confirmed;
    }
    ASSERT_TRUE(list_contents(queue) == expected) << lsn;
    ASSERT_EQ(queue.size(), expected.size());
    ASSERT_EQ(queue.get_reserved_bytes(), 3 * expected.size());
  }
}

TEST(OpenRecordQueueTest, OneOldRecordDoesNotRetainTheLaterOnes) {
  OpenRecordQueue queue;
  const std::string contents(kKiB, 'c');
  queue.add_record(1, {}, contents);
  for (Lsn lsn = 2; lsn < 2000; lsn += 2) {
    queue.add_record(lsn, {}, contents);
    ASSERT_LT(queue.end_record(lsn, lsn + 1)->offset, 32 * kKiB);
    queue.release_records(lsn + 1);
    ASSERT_FALSE(queue.contains_record(lsn));
  }
  EXPECT_TRUE(queue.contains_record(1));
  EXPECT_TRUE(queue.contains_any_record(1, 2000));
  EXPECT_FALSE(queue.contains_any_record(2, 2000));
}

}  // namespace
}  // namespace tessdb
