#include "cluster/log_reader/log_cursor.h"

#include <gmock/gmock.h>

#include "cluster/durability/data_directory.h"
#include "testing/sim_kernel/disk.h"

namespace tessdb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Term kTerm{3};

class LogCursorTest : public testing::Test {
 protected:
  // Appends an entry with one state record at `first_lsn`, and the record that closes `epoch`.
  void append_epoch(Lsn first_lsn, Epoch epoch, Term term = kTerm) {
    Buffer records;
    append_log_record(records, {RecordType::kFirstStateRecord, {term, first_lsn}, "row"});
    append_log_record(records,
                      {RecordType::kEpochClose, {term, first_lsn + 1}, encode_to_string(epoch)});
    const std::string entry = encode_to_string(LogEntry{
        {}, {5}, epoch.generation, first_lsn, first_lsn + 1, epoch, 0, {records.get_view()}});
    ASSERT_TRUE(directory_->append_entries(std::vector<ByteView>{entry}).is_ok());
  }

  // Returns the LSNs of the reply, which stays in `reply_`.
  std::vector<Lsn> read_after(LogPosition position, Epoch durable,
                              std::vector<Epoch> restart_epochs = {}) {
    const ReadLogRequest request{.generation = durable.generation, .position = position};
    reply_ = cursor_.read(plan_log_read({{}, request, durable, std::move(restart_epochs)},
                                        directory_->get_images({})));
    std::vector<Lsn> lsns;
    for (ByteView records = reply_.records; !records.empty();) {
      lsns.push_back(consume_log_record(records).value().position.lsn);
    }
    return lsns;
  }

  ClusterConfig config_;
  sim::Disk disk_{1};
  std::unique_ptr<FileSystem> files_ = disk_.mount();
  std::unique_ptr<DataDirectory> directory_ = *DataDirectory::open(*files_, config_, {1});
  LogCursor cursor_{*files_, 4 * kKiB, refuse_format_upgrade};
  ReadLogReply reply_;
};

TEST_F(LogCursorTest, ReturnsOnlyTheRecordsOfDurableEpochs) {
  append_epoch(1, {1, 1});
  append_epoch(3, {1, 2});
  append_epoch(5, {1, 3});
  EXPECT_THAT(read_after({}, {1, 2}), ElementsAre(1, 2, 3, 4));
  EXPECT_EQ(reply_.complete_epoch, (Epoch{1, 2}));
  EXPECT_EQ(reply_.range.last_lsn, 6);
  EXPECT_THAT(read_after({kTerm, 4}, {1, 2}), IsEmpty());
  EXPECT_THAT(read_after({kTerm, 4}, {1, 3}), ElementsAre(5, 6));
  EXPECT_THAT(read_after({kTerm, 1}, {1, 1}), ElementsAre(2));
}

TEST_F(LogCursorTest, ReturnsNothingToAConsumerThatIsAheadOfTheDurableEpoch) {
  append_epoch(1, {1, 1});
  append_epoch(3, {1, 2});
  append_epoch(5, {1, 3});
  EXPECT_THAT(read_after({kTerm, 4}, {1, 1}), IsEmpty());
}

TEST_F(LogCursorTest, ReturnsNoRecordThatARecoveryReplaces) {
  append_epoch(1, {1, 1});
  append_epoch(3, {1, 2});
  EXPECT_THAT(read_after({kTerm, 2}, {2, 1}, {{1, 1}}), IsEmpty());
  EXPECT_EQ(reply_.status.get_code(), ErrorCode::kUnavailable);

  append_epoch(3, {2, 1}, Term{4});
  EXPECT_THAT(read_after({kTerm, 2}, {2, 1}, {{1, 1}}), ElementsAre(3, 4));
  EXPECT_THAT(read_after({kTerm, 4}, {2, 1}, {{1, 1}}), IsEmpty());
  EXPECT_EQ(reply_.status.get_code(), ErrorCode::kConflict);
}

TEST_F(LogCursorTest, ComparesTheTermOfItsLastRecordAfterADeclarationHasReplacedIt) {
  append_epoch(1, {1, 1});
  append_epoch(3, {1, 2});
  EXPECT_THAT(read_after({}, {1, 2}), ElementsAre(1, 2, 3, 4));
  append_epoch(3, {2, 1}, Term{4});
  append_epoch(5, {2, 2}, Term{4});
  EXPECT_THAT(read_after({kTerm, 4}, {2, 2}, {{1, 1}}), IsEmpty());
  EXPECT_EQ(reply_.status.get_code(), ErrorCode::kConflict);
}

TEST_F(LogCursorTest, ReturnsEveryRecordOnceInRepliesOfBoundedSize) {
  constexpr std::uint64_t kEpochCount = 500;
  for (std::uint64_t number = 1; number <= kEpochCount; ++number) {
    append_epoch(2 * number - 1, {1, number});
  }
  for (Lsn last_lsn = 0; last_lsn < 2 * kEpochCount;) {
    const std::vector<Lsn> lsns =
        read_after({last_lsn == 0 ? Term{} : kTerm, last_lsn}, {1, kEpochCount});
    ASSERT_FALSE(lsns.empty()) << reply_.status.get_message();
    ASSERT_EQ(lsns.front(), last_lsn + 1);
    ASSERT_LE(reply_.records.size(), 9 * kKiB);
    last_lsn += lsns.size();
    ASSERT_EQ(lsns.back(), last_lsn);
    EXPECT_EQ(reply_.complete_epoch == Epoch{}, last_lsn < 2 * kEpochCount);
  }
}

}  // namespace
}  // namespace tessdb
