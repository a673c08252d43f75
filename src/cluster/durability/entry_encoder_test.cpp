#include "cluster/durability/entry_encoder.h"

#include <gtest/gtest.h>

#include "cluster/durability/entry_compression.h"
#include "cluster/replication/log_buffer.h"

namespace tessdb {
namespace {

TEST(EntryEncoderTest, RecordsOutliveTheTrimmingOfTheLog) {
  LogBuffer log;
  SharedRecords records;
  Buffer expected;
  for (Lsn lsn = 1; lsn <= 200; ++lsn) {
    const std::string payload(lsn, static_cast<char>(lsn));
    const LogRecord record{RecordType::kFirstStateRecord, {Term{1}, lsn}, payload};
    log.append(record);
    append_log_record(expected, record);
    records.append_records(log.get_storage(lsn), log.read(lsn - 1, lsn, kKiB).bytes);
    log.trim(kKiB, lsn);
  }
  log.reset({});
  const DurabilitySettings settings;
  EntryEncoder encoder(settings);
  AppendEntry request;
  encoder.encode_records(records, nullptr, request);
  Buffer storage;
  EXPECT_TRUE(*decompress_records(request.entry, storage) == expected.get_view());
}

TEST(EntryEncoderTest, LeavesRecordsBeyondTheBudgetToTheLogThread) {
  const DurabilitySettings settings{.worker_compression_bytes = 3 * kKiB};
  EntryEncoder encoder(settings);
  const auto storage = std::make_shared<Buffer>();
  storage->append(std::string(2 * kKiB, 'r'));
  SharedRecords records;
  records.append_records(storage, storage->get_view());
  const auto is_compressed = [&] {
    AppendEntry request;
    encoder.encode_records(records, nullptr, request);
    EXPECT_EQ(request.attributes.needs_compression, request.entry.uncompressed_bytes == 0);
    return !request.attributes.needs_compression;
  };
  EXPECT_TRUE(is_compressed());
  EXPECT_FALSE(is_compressed());
  encoder.reset_budget();
  EXPECT_TRUE(is_compressed());
}

TEST(EntryEncoderTest, WakesTheLogThreadWhenTheLastPartitionClosesAnEpoch) {
  const DurabilitySettings settings;
  EntryEncoder encoder(settings);
  encoder.set_partition_count(2);
  const auto record_close = [&](Epoch epoch) {
    return encoder.record_entry({{.needs_compression = false}, {.closed_epoch = epoch}});
  };
  EXPECT_FALSE(record_close({1, 1}));
  EXPECT_FALSE(record_close({}));
  EXPECT_TRUE(record_close({1, 1}));
  EXPECT_FALSE(record_close({1, 3}));
  EXPECT_TRUE(record_close({1, 2}));
  EXPECT_TRUE(record_close({1, 3}));
}

}  // namespace
}  // namespace tessdb
