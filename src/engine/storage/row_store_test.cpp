#include <gtest/gtest.h>

#include <random>
#include <set>

#include "engine/storage/row_memory.h"
#include "engine/storage/table_scan.h"
#include "engine/storage/table_store.h"
#include "engine/storage/test_database.h"

namespace tessdb {
namespace {

// Everything in which two replicas must agree.
auto describe_store(const RowStore& store) {
  std::vector<TableStore::StripeVersions> stripes;
  for (TableId id{1}; id < store.get_catalog().get_next_table_id(); ++id.value) {
    if (const TableStore* table = store.find_table(id)) {
      stripes.push_back(table->list_stripe_versions());
    }
  }
  return std::tuple(TestDatabase::compute_digest(store), store.get_logical_bytes(),
                    store.get_row_count(), stripes);
}

class RowStoreTest : public testing::Test {
 protected:
  struct LogEntry {
    Catalog catalog;
    std::string write_set;
    RowVersion version;
  };

  RowStoreTest() {
    create_test_tables(database_);
    write_random_rows(3000);
  }

  // Writes rows of all partitioned tables, including the last column, with varying sizes.
  LogEntry write_random_rows(int count, int erase_percent = 25) {
    Program program;
    for (const auto& [name, table] : database_.get_catalog().get_tables()) {
      for (int index = 0; index < count && !table->schema.is_reference; ++index) {
        const KeySelector key = table->is_ordered() ? KeySelector{random_() % 50, random_() % 40}
                                                    : KeySelector{random_() % 2000};
        const ColumnSchema& last = table->schema.columns.back();
        if (static_cast<int>(random_() % 100) < erase_percent) {
          program.erase(name, key);
        } else if (random_() % 2 == 0) {
          program.upsert(name, key).set(
              last.name, ValueView(last.type, std::string(random_() % 4 * 30, 'a' + index % 26)));
        } else {
          program.upsert(name, key).set(table->schema.columns[2].name, random_() % 1000);
        }
      }
    }
    EXPECT_EQ(to_string(database_.commit(program)), "ok");
    return {database_.get_catalog(),
            std::string(database_.executors[0].get_output().write_set.get_view()),
            database_.version};
  }

  void change_catalog(const CatalogChange& change) {
    ASSERT_TRUE(database_.change_catalog(change).is_ok());
  }

  void change_catalog_randomly(int step) {
    const std::string table = random_() % 2 == 0 ? "account" : "session";
    if (step % 7 == 3) {
      change_catalog(
          AddColumn{table, {fmt::format("c{}", random_()), ValueType::kText, true, "default"}});
    } else if (step == 40) {
      change_catalog(DropTable{"session"});
      change_catalog(CreateTable{make_session_schema()});
    }
  }

  static void replay_entry(const LogEntry& entry, RowStore& store) {
    store.set_catalog(entry.catalog);
    store.release_dropped_tables();
    ASSERT_TRUE(store.apply(entry.write_set, entry.version, nullptr));
  }

  static std::unique_ptr<TableScan> open_scan(const RowStore& store, const std::string& table,
                                              std::size_t memory_limit = kGiB) {
    Program program;
    program.scan(table).skip_unless(column("id") % parameter(0) != 0).returning_all_columns();
    return *TableScan::create(store, *compile_program(program, store.get_catalog()),
                              encode_to_string(ValueView(3)), memory_limit);
  }

  std::unique_ptr<TableScan> open_scan(const std::string& table, std::size_t memory_limit = kGiB) {
    return open_scan(store_, table, memory_limit);
  }

  void omit_later_writes(TableScan& scan, bool has_snapshot_writes = true) {
    database_.observe_write_set = [=, this, &scan](ByteView write_set) {
      scan.preserve_rows(write_set, database_.version, has_snapshot_writes);
    };
  }

  // Returns the progress after the page.
  static std::optional<TableScanProgress> read_page(TableScan& scan,
                                                    std::multiset<std::string>& rows) {
    Buffer page;
    std::optional<TableScanProgress> progress = *scan.read_page(page, 4000);
    ResultSet results;
    EXPECT_TRUE(results.parse(page.get_view()).is_ok());
    for (const ResultRow& row : results[0].get_rows()) {
      rows.insert(encode_to_string(row));
    }
    return progress;
  }

  static std::multiset<std::string> read_all_pages(TableScan& scan,
                                                   const std::function<void()>& run_between_pages) {
    std::multiset<std::string> rows;
    for (std::optional<TableScanProgress> progress(std::in_place); progress;
         progress = read_page(scan, rows)) {
      scan.set_progress(*progress);
      run_between_pages();
    }
    return rows;
  }

  // Returns a replica of `store_` with another hash order.
  std::unique_ptr<RowStore> copy_store(std::uint64_t hash_seed) {
    auto replica = std::make_unique<RowStore>(hash_seed);
    replica->set_catalog(store_.get_catalog());
    RowSnapshotCursor cursor(store_);
    for (Buffer piece; cursor.read_piece(piece, kMiB); piece.clear()) {
      EXPECT_TRUE(replica->install_piece(piece.get_view()).is_ok());
    }
    return replica;
  }

  TestDatabase database_;
  RowStore& store_ = database_.stores[0];
  std::mt19937 random_{1};
};

TEST_F(RowStoreTest, RevertRestoresRowsVersionsAndCatalog) {
  const auto initial_state = describe_store(store_);
  std::vector<std::pair<Catalog, std::string>> history;
  for (int step = 0; step < 50; ++step) {
    const Catalog catalog = store_.get_catalog();
    change_catalog_randomly(step);
    database_.undo.clear();
    write_random_rows(50);
    write_random_rows(50);
    history.emplace_back(catalog, database_.undo.get_view());
  }
  for (; !history.empty(); history.pop_back()) {
    store_.revert(history.back().second);
    store_.set_catalog(history.back().first);
  }
  EXPECT_EQ(describe_store(store_), initial_state);
}

TEST_F(RowStoreTest, MalformedUpdateChangesNothing) {
  Program program;
  program.upsert("account", {1}).set("balance", 5);
  ASSERT_TRUE(database_.commit(program).is_ok());
  const auto initial_state = describe_store(store_);
  const TableId table = (*store_.get_catalog().find_table("account"))->id;
  Buffer key;
  append_key_value(key, 1);
  const std::string valid = encode_to_string(ColumnWrite{2, 6});
  const auto apply_update = [&](const std::string& payload, Buffer& undo) {
    return store_.apply(
        encode_to_string(RowWrite{WriteKind::kUpdate, table, key.get_view(), payload}),
        database_.version + 1, &undo);
  };
  Buffer undo;
  for (const std::string& suffix :
       {valid, encode_to_string(ColumnWrite{3, 7}), encode_to_string(ColumnWrite{4}),
        encode_to_string(ColumnWrite{3, Bytes{"data"}}).substr(0, 5)}) {
    EXPECT_FALSE(apply_update(valid + suffix, undo));
    EXPECT_TRUE(undo.empty());
    EXPECT_EQ(describe_store(store_), initial_state);
  }
  EXPECT_TRUE(apply_update(valid, undo));
  EXPECT_NE(describe_store(store_), initial_state);
}

TEST_F(RowStoreTest, FuzzySnapshotRestoresAsCheckpointAndAsCopy) {
  for (const std::size_t piece_size : {8000, 5000, 2000}) {
    RowStore copy(2), restored(4);
    copy.set_catalog(store_.get_catalog());
    restored.set_catalog(store_.get_catalog());
    std::vector<LogEntry> log;
    RowSnapshotCursor cursor(store_);
    for (Buffer piece; cursor.read_piece(piece, piece_size); piece.clear()) {
      ASSERT_TRUE(copy.install_piece(piece.get_view()).is_ok());
      ASSERT_TRUE(restored.install_piece(piece.get_view()).is_ok());
      change_catalog_randomly(static_cast<int>(log.size()));
      store_.release_dropped_tables();
      log.push_back(write_random_rows(40));
      replay_entry(log.back(), copy);
    }
    for (const LogEntry& entry : log) {
      replay_entry(entry, restored);
    }
    EXPECT_EQ(describe_store(copy), describe_store(store_));
    EXPECT_EQ(describe_store(restored), describe_store(store_));
  }
}

TEST_F(RowStoreTest, CursorsEndAlthoughRowsAreAppendedFasterThanTheyAreRead) {
  constexpr int kMaxStepCount = 200;
  int next_number = 0;
  const auto append_rows = [&] {
    Program program;
    for (int count = 0; count < 400; ++count) {
      program.insert("session", {1000, next_number++});
    }
    EXPECT_TRUE(database_.commit(program).is_ok());
    return std::string(database_.executors[0].get_output().write_set.get_view());
  };
  RowStore copy(2);
  copy.set_catalog(store_.get_catalog());
  const std::uint64_t expected_digest = TestDatabase::compute_digest(store_);
  RowSnapshotCursor snapshot(store_);
  DigestCursor digest(store_);
  const auto scan = open_scan("session");
  database_.observe_write_set = [&](ByteView write_set) {
    digest.begin_write(write_set);
    scan->preserve_rows(write_set, database_.version, true);
  };
  std::array has_more{true, true, true};
  const std::array expected{false, false, false};
  for (int step = 0; step < kMaxStepCount && has_more != expected; ++step) {
    Buffer piece, page;
    const std::optional<TableScanProgress> progress = *scan->read_page(page, 4000);
    if (progress) {
      scan->set_progress(*progress);
    }
    has_more = {snapshot.read_piece(piece, 16000), digest.digest_rows(16000), progress.has_value()};
    ASSERT_TRUE(!has_more[0] || copy.install_piece(piece.get_view()).is_ok());
    const std::string write_set = append_rows();
    digest.finish_write(write_set);
    ASSERT_TRUE(copy.apply(write_set, database_.version, nullptr));
  }
  EXPECT_EQ(has_more, expected);
  EXPECT_EQ(digest.get_digest(), expected_digest);
  EXPECT_EQ(describe_store(copy), describe_store(store_));
}

TEST_F(RowStoreTest, ScanShowsItsSnapshotWhileTheIndexGrowsAndShrinks) {
  for (const char* table : {"account", "session"}) {
    const auto expected_rows = read_all_pages(*open_scan(table), [] {});
    ASSERT_GT(expected_rows.size(), 500);
    const auto scan = open_scan(table);
    omit_later_writes(*scan, false);
    write_random_rows(300);
    omit_later_writes(*scan);
    change_catalog(AddColumn{table, {"added", ValueType::kText}});
    int step = 0;
    EXPECT_EQ(read_all_pages(*scan, [&] { write_random_rows(600, step++ % 20 < 10 ? 100 : 0); }),
              expected_rows);
    database_.observe_write_set = nullptr;
    write_random_rows(3000);
  }
}

TEST_F(RowStoreTest, ScanKeepsOnlyTheOverwrittenColumnsOfWideRows) {
  constexpr int kRowCount = 200;
  change_catalog(CreateTable{{.name = "wide",
                              .columns = {{"id", ValueType::kInt64},
                                          {"balance", ValueType::kInt64},
                                          {"state", ValueType::kText},
                                          {"profile", ValueType::kText}},
                              .primary_key = {"id"}}});
  const auto set_column = [&](const std::string& name, const Expression& value) {
    Program program;
    for (int id = 0; id < kRowCount; ++id) {
      program.upsert("wide", {id}).set(name, value);
    }
    ASSERT_TRUE(database_.commit(program).is_ok());
  };
  set_column("profile", std::string(2000, 'x'));
  const auto expected_rows = read_all_pages(*open_scan("wide"), [] {});
  const auto scan = open_scan("wide", std::size_t{kRowCount} * 300);
  omit_later_writes(*scan);
  set_column("balance", 1);
  std::string state;
  EXPECT_EQ(read_all_pages(*scan, [&] { set_column("state", state += "s"); }), expected_rows);
}

TEST_F(RowStoreTest, ScanFailsAtItsMemoryLimit) {
  const auto scan = open_scan("account", 1000);
  omit_later_writes(*scan);
  write_random_rows(100);
  Buffer page;
  EXPECT_EQ(scan->read_page(page, 1).get_code(), ErrorCode::kOutOfMemory);
}

TEST_F(RowStoreTest, ScanNeedsNoMemoryForRowsThatAreInsertedAfterItsEpoch) {
  const auto expected_rows = read_all_pages(*open_scan("account"), [] {});
  const auto scan = open_scan("account", 0);
  omit_later_writes(*scan);
  Program insert;
  Program update;
  Program erase;
  for (int id = 10'000; id < 10'300; ++id) {
    insert.upsert("account", {id}).set("data", Bytes{"first"});
    update.update("account", {id}).set("data", Bytes{"second"});
    erase.erase("account", {id});
  }
  for (const Program* program : {&insert, &update, &erase, &insert}) {
    ASSERT_TRUE(database_.commit(*program).is_ok());
  }
  ASSERT_TRUE(scan->get_error().is_ok());
  EXPECT_EQ(read_all_pages(*scan, [] {}), expected_rows);
}

TEST_F(RowStoreTest, ScanKeepsTheRowsOfADroppedTableUntilItEnds) {
  const auto expected_rows = read_all_pages(*open_scan("account"), [] {});
  auto scan = open_scan("account");
  omit_later_writes(*scan);
  write_random_rows(500);
  database_.observe_write_set = nullptr;
  change_catalog(DropTable{"account"});
  store_.release_dropped_tables();
  EXPECT_EQ(scan->check_table_exists().get_code(), ErrorCode::kSchemaChanged);
  EXPECT_EQ(read_all_pages(*scan, [&] { store_.free_garbage(); }), expected_rows);
  EXPECT_GT(store_.get_pinned_bytes(), 0);
  scan.reset();
  while (store_.free_garbage()) {
  }
  EXPECT_EQ(store_.get_pinned_bytes() + store_.get_garbage_bytes(), 0);
}

TEST_F(RowStoreTest, ReplicasWithDifferentHashOrdersContinueEachOthersScan) {
  for (const char* table : {"account", "session"}) {
    const auto expected_rows = read_all_pages(*open_scan(table), [] {});
    const std::array replicas = {copy_store(10), copy_store(20), copy_store(30)};
    std::vector<std::unique_ptr<TableScan>> scans;
    scans.reserve(replicas.size());
    for (const auto& replica : replicas) {
      scans.push_back(open_scan(*replica, table));
    }
    std::multiset<std::string> rows;
    for (std::optional<TableScanProgress> progress(std::in_place); progress;) {
      const LogEntry entry = write_random_rows(100, 40);
      const std::size_t reader_index = random_() % scans.size();
      for (std::size_t index = 0; index < scans.size(); ++index) {
        scans[index]->preserve_rows(entry.write_set, entry.version, true);
        replay_entry(entry, *replicas[index]);
        if (std::multiset<std::string> lost_rows; index == reader_index || random_() % 2 == 0) {
          scans[index]->set_progress(*progress);
          read_page(*scans[index], lost_rows);
        }
      }
      progress = read_page(*scans[reader_index], rows);
    }
    EXPECT_EQ(rows, expected_rows);
  }
}

TEST_F(RowStoreTest, ReplicaFreesTheImagesOfRowsThatAnotherOneHasReturned) {
  const std::unique_ptr<RowStore> replica = copy_store(10);
  const auto reader = open_scan("account");
  const auto copy = open_scan(*replica, "account");
  omit_later_writes(*reader);
  const LogEntry entry = write_random_rows(3000);
  copy->preserve_rows(entry.write_set, entry.version, true);
  replay_entry(entry, *replica);
  const std::size_t initial_bytes = copy->get_image_bytes();
  std::multiset<std::string> rows;
  while (const std::optional<TableScanProgress> progress = read_page(*reader, rows)) {
    reader->set_progress(*progress);
    copy->set_progress(*progress);
    EXPECT_LE(copy->get_image_bytes(), reader->get_image_bytes() + initial_bytes / 8);
  }
}

TEST_F(RowStoreTest, DigestIgnoresConcurrentWrites) {
  const std::uint64_t expected_digest = TestDatabase::compute_digest(store_);
  const std::uint64_t expected_row_count = store_.get_row_count();
  DigestCursor cursor(store_);
  database_.observe_write_set = [&](ByteView write_set) { cursor.begin_write(write_set); };
  while (cursor.digest_rows(5000)) {
    cursor.finish_write(write_random_rows(50).write_set);
  }
  EXPECT_EQ(cursor.get_digest(), expected_digest);
  EXPECT_EQ(cursor.get_row_count(), expected_row_count);
  EXPECT_NE(TestDatabase::compute_digest(store_), expected_digest);
}

TEST_F(RowStoreTest, ClearFreesMemoryIncrementally) {
  Program program;
  for (int id = 0; id < 2000; ++id) {
    program.upsert("account", {id}).set("data", parameter(0));
  }
  ASSERT_TRUE(database_.commit(program, {Bytes{std::string(10000, 'x')}}).is_ok());
  store_.clear();
  EXPECT_EQ(describe_store(store_), describe_store(RowStore()));
  EXPECT_GT(store_.get_memory().get_allocated_bytes(), 19 * kMiB);
  int step_count = 0;
  while (store_.free_garbage(100)) {
    ++step_count;
  }
  EXPECT_GT(step_count, 30);
  // The allocators keep their small first chunks and one free huge page.
  EXPECT_LE(store_.get_memory().get_allocated_bytes(), 4 * kMiB + 64 * kKiB);
}

class ExpiryIndexTest : public RowStoreTest {
 protected:
  static Value make_time(int seconds) { return Timestamp(std::chrono::seconds(seconds)); }

  std::vector<std::int64_t> list_due_ids(int seconds) {
    const TableStore& rows = *store_.find_table((*store_.get_catalog().find_table("event"))->id);
    std::vector<std::int64_t> ids;
    const auto add_id = [&](const Row& row) {
      ids.push_back(rows.get_table().layout.read_column(row.get_body().data(), 0).get_int64());
      return ids.size() % 64 != 0;
    };
    for (std::optional<std::uint64_t> position = 0; position;) {
      position = rows.find_expiry_index()->visit_due_rows(Timestamp(std::chrono::seconds(seconds)),
                                                          *position, add_id);
    }
    std::ranges::sort(ids);
    return ids;
  }
};

TEST_F(ExpiryIndexTest, FollowsEveryKindOfWrite) {
  change_catalog(CreateTable{
      {.name = "event",
       .columns = {{"id"}, {"expires_at", ValueType::kTimestamp}, {"note", ValueType::kText}},
       .primary_key = {"id"},
       .expiry_column = "expires_at"}});
  std::mt19937 random(1);
  std::map<std::int64_t, std::optional<int>> seconds_by_id;
  for (int step = 0; step < 20'000; ++step) {
    const std::int64_t id = random() % 1000;
    const auto seconds =
        random() % 8 == 0 ? std::nullopt : std::optional<int>(2 * (random() % 50) - 10);
    const Value time = seconds ? make_time(*seconds) : Value();
    const std::string note(random() % 3, 'x');
    Program program;
    if (!seconds_by_id.contains(id)) {
      program.insert("event", {id}).set("expires_at", time).set("note", note);
      seconds_by_id[id] = seconds;
    } else if (random() % 4 == 0) {
      program.erase("event", {id});
      seconds_by_id.erase(id);
    } else if (random() % 3 == 0) {
      program.update("event", {id}).set("note", note);
    } else {
      program.update("event", {id}).set("expires_at", time).set("note", note);
      seconds_by_id[id] = seconds;
    }
    ASSERT_TRUE(database_.commit(program).is_ok());
  }
  for (const int now : {1, 41, 201}) {
    std::vector<std::int64_t> expected;
    for (const auto& [id, seconds] : seconds_by_id) {
      if (seconds && *seconds <= now) {
        expected.push_back(id);
      }
    }
    EXPECT_EQ(list_due_ids(now), expected);
  }
}

}  // namespace
}  // namespace tessdb
