#include "cluster/replication/log_buffer.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

constexpr ByteView kPayload = "0123456789";
constexpr std::size_t kRecordSize = kRecordHeaderSize + kPayload.size();

// Returns a log with the given last LSN of each term.
LogBuffer make_log(const std::vector<LogPosition>& term_ends) {
  LogBuffer log;
  for (const LogPosition end : term_ends) {
    while (log.get_tail().lsn < end.lsn) {
      log.append({RecordType::kFirstStateRecord, {end.term, log.get_tail().lsn + 1}, kPayload});
    }
  }
  return log;
}

TEST(LogBufferTest, ReadsEveryRecordOnceAcrossChunks) {
  const LogBuffer log = make_log({{{1}, 400}, {{3}, 1000}});
  LogBuffer copy;
  while (copy.get_tail().lsn < 1000) {
    const RecordRange range = log.read(copy.get_tail().lsn, 1000, 5 * kRecordSize);
    EXPECT_LE(range.bytes.size(), 5 * kRecordSize);
    copy.append_encoded(range.bytes);
    EXPECT_EQ(copy.get_tail(), log.get_position(range.last_lsn));
  }
  EXPECT_EQ(log.read(7, 1000, 1).last_lsn, 8);
  EXPECT_EQ(log.count_bytes_after(990), 10 * kRecordSize);
}

TEST(LogBufferTest, CountsLargeRecordsAfterATrimAndATruncation) {
  const std::string large_payload(100 * kKiB, 'p');
  const std::size_t large_size = kRecordHeaderSize + large_payload.size();
  LogBuffer log;
  for (Lsn lsn = 1; lsn <= 9; ++lsn) {
    log.append(
        {RecordType::kFirstStateRecord, {{1}, lsn}, lsn % 3 == 2 ? large_payload : kPayload});
  }
  for (Lsn lsn = 0; lsn <= 9; ++lsn) {
    EXPECT_EQ(log.count_large_bytes_after(lsn), (10 - lsn) / 3 * large_size) << lsn;
  }
  log.trim(0, 4);
  log.truncate_after(7);
  EXPECT_EQ(log.count_large_bytes_after(4), large_size);
  EXPECT_EQ(log.count_large_bytes_after(5), 0);
}

TEST(LogBufferTest, TruncationRestoresTheEarlierTerm) {
  LogBuffer log = make_log({{{1}, 400}, {{3}, 1000}});
  log.truncate_after(399);
  EXPECT_EQ(log.get_tail(), (LogPosition{{1}, 399}));
  log.append({RecordType::kTermStart, {{2}, 400}, {}});
  EXPECT_EQ(log.count_bytes_after(0), 399 * kRecordSize + kRecordHeaderSize);
}

TEST(LogBufferTest, TrimKeepsRecordsAboveTheLimit) {
  LogBuffer log = make_log({{{1}, 400}, {{3}, 1000}});
  log.trim(0, 600);
  EXPECT_GT(log.get_base().lsn, 400);
  EXPECT_LE(log.get_base().lsn, 600);
  EXPECT_EQ(log.get_base().term, Term{3});
}

TEST(LogBufferTest, FindsTheCommonPrefix) {
  LogBuffer log = make_log({{{1}, 400}, {{3}, 1000}});
  EXPECT_EQ(log.find_common_prefix(make_log({{{1}, 300}}).summarize(100)), 300);
  EXPECT_EQ(log.find_common_prefix(make_log({{{1}, 450}}).summarize(100)), 400);
  EXPECT_EQ(log.find_common_prefix(make_log({{{1}, 350}, {{2}, 500}}).summarize(100)), 350);
  EXPECT_EQ(log.find_common_prefix(make_log({{{1}, 350}, {{2}, 500}}).summarize(350)), 350);
  EXPECT_EQ(log.find_common_prefix(make_log({{{1}, 450}}).summarize(450)), std::nullopt);
  log.trim(0, 600);
  EXPECT_EQ(log.find_common_prefix(make_log({{{1}, 300}}).summarize(100)), std::nullopt);
}

TEST(LogBufferTest, CopiesPiecesInBothDirectionsAcrossChunks) {
  constexpr std::size_t kRecordSize = 100;
  LogBuffer buffer;
  buffer.reset({Term{1}, 10});
  const std::string payload(kRecordSize - kRecordHeaderSize, 'x');
  for (Lsn lsn = 11; lsn <= 110; ++lsn) {
    buffer.append({RecordType::kFirstStateRecord, {Term{1}, lsn}, payload});
  }
  const auto get_range = [&](Lsn lsn, ReadDirection direction, std::size_t target_bytes) {
    const LogPiece piece = buffer.copy_piece(lsn, direction, target_bytes);
    EXPECT_EQ(piece.records.size(), (piece.last_lsn - piece.base.lsn) * kRecordSize);
    return std::pair(piece.base.lsn, piece.last_lsn);
  };
  using Range = std::pair<Lsn, Lsn>;
  EXPECT_EQ(get_range(21, ReadDirection::kForward, 3000), Range(20, 50));
  EXPECT_EQ(get_range(100, ReadDirection::kForward, 3000), Range(99, 110));
  EXPECT_EQ(get_range(100, ReadDirection::kBackward, 3000), Range(70, 100));
  EXPECT_EQ(get_range(20, ReadDirection::kBackward, 3000), Range(10, 20));
  EXPECT_EQ(get_range(20, ReadDirection::kBackward, 1), Range(19, 20));
  EXPECT_EQ(get_range(10, ReadDirection::kBackward, 3000), Range(0, 0));
  EXPECT_EQ(get_range(111, ReadDirection::kForward, 3000), Range(0, 0));
}

}  // namespace
}  // namespace tessdb
