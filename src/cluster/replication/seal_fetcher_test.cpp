#include "cluster/replication/seal_fetcher.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

// Returns a witness log with a record of each of `terms`, of which the first is committed, after
// its truncation to a seal that ends at `end`.
LogSummary truncate_log(const std::vector<std::uint32_t>& terms, LogPosition end) {
  View view{.topology = Topology::make_uniform({.group_count = 1}),
            .groups = {{.seal = Seal{.state = SealState::kSealed, .partitions = {{.end = end}}}}}};
  Buffer records;
  Lsn lsn = 0;
  for (const std::uint32_t term : terms) {
    append_log_record(records, {RecordType::kTermStart, {{term}, ++lsn}});
  }
  ReplicaLog log;
  log.start_witness_log({});
  log.append_encoded(records.get_view());
  log.advance_commit(1);
  truncate_to_seal(view, PartitionId{0}, log);
  return log.summarize();
}

TEST(TruncateToSealTest, CommitsTheRecordsOfTheLastTermUpToTheEnd) {
  EXPECT_EQ(truncate_log({1, 2, 2}, {{2}, 5}).commit, (LogPosition{{2}, 3}));
  EXPECT_EQ(truncate_log({1, 2, 2}, {{2}, 2}).get_tail(), (LogPosition{{2}, 2}));
}

TEST(TruncateToSealTest, KeepsTheRecordsOfEarlierTermsUncommitted) {
  const LogSummary summary = truncate_log({1, 2, 2}, {{3}, 5});
  EXPECT_EQ(summary.commit, (LogPosition{{1}, 1}));
  EXPECT_EQ(summary.get_tail(), (LogPosition{{2}, 3}));
}

TEST(TruncateToSealTest, DiscardsTheRecordsOfLaterTerms) {
  EXPECT_EQ(truncate_log({1, 2, 3}, {{2}, 5}).get_tail(), (LogPosition{{2}, 2}));
}

}  // namespace
}  // namespace tessdb
