#include <gtest/gtest.h>

#include <map>
#include <random>

#include "engine/program/key_encoding.h"
#include "engine/storage/range_set.h"
#include "engine/storage/table_range.h"
#include "engine/storage/test_database.h"

namespace tessdb {
namespace {

using OptionalInt = std::optional<std::int64_t>;

struct ModelRow {
  std::int64_t id = 0;
  OptionalInt group;
  OptionalInt rank;
  std::int64_t amount = 0;
};

Expression make_literal(OptionalInt value) {
  return value ? Expression(*value) : Expression(std::nullopt);
}

const std::vector<IndexSchema>& get_item_indexes() {
  static const std::vector<IndexSchema> kIndexes{{"by_group", {"group", "rank"}},
                                                 {"positive", {"rank"}, column("amount") > 0},
                                                 {"by_id", {"id"}}};
  return kIndexes;
}

TableSchema make_item_schema(bool has_indexes, bool is_reference = false) {
  return {.name = "item",
          .columns = {{"id"}, {"group"}, {"rank"}, {"amount"}},
          .primary_key = {"id"},
          .is_reference = is_reference,
          .indexes = has_indexes ? get_item_indexes() : std::vector<IndexSchema>()};
}

// Adds random operations to programs, and predicts their results with a std::map.
class RangeModel {
 public:
  explicit RangeModel(std::uint32_t seed) : random_(seed) {}

  void add_point_write(Program& program) {
    const ModelRow row{draw(60), draw_nullable(4), draw_nullable(8), draw(5) - 2};
    if (draw(4) == 0) {
      program.erase("item", {row.id});
      rows_.erase(row.id);
      return;
    }
    program.upsert("item", {row.id})
        .set("group", make_literal(row.group))
        .set("rank", make_literal(row.rank))
        .set("amount", row.amount);
    rows_[row.id] = row;
  }

  // Returns the expected rows. `index` is empty for a key range.
  std::string add_range_operation(Program& program, const std::string& index) {
    const Query query{.index = index,
                      .group = index == "by_group" && draw(3) > 0 ? draw(4) : OptionalInt(),
                      .start = draw_bound(index),
                      .end = draw_bound(index),
                      .is_start_exclusive = draw(2) == 0,
                      .is_end_exclusive = draw(2) == 0,
                      .is_descending = draw(2) == 0,
                      .has_filter = draw(2) == 0,
                      .limit = draw(2) == 0 ? draw(6) : OptionalInt()};
    const std::int64_t kind = draw(10);
    KeySelector key = by_index(index);
    if (query.group) {
      key.values.emplace_back(*query.group);
    }
    OperationBuilder operation = kind == 0 ? program.erase("item", key)
                                 : kind <= 2
                                     ? program.update("item", key).set("rank", column("rank") + 1)
                                     : program.read("item", key);
    describe_query(query, operation);
    std::string expected;
    for (const ModelRow& row : select_rows(query)) {
      expected += fmt::format("{},{};", row.id, row.amount);
      if (kind == 0) {
        rows_.erase(row.id);
      } else if (kind <= 2 && row.rank) {
        rows_[row.id].rank = *row.rank + 1;
      }
    }
    return expected;
  }

  std::int64_t draw(std::int64_t count) { return static_cast<std::int64_t>(random_()) % count; }

 private:
  struct Query {
    std::string index;
    OptionalInt group;
    OptionalInt start;
    OptionalInt end;
    bool is_start_exclusive = false;
    bool is_end_exclusive = false;
    bool is_descending = false;
    bool has_filter = false;
    OptionalInt limit;
  };

  OptionalInt draw_nullable(std::int64_t count) {
    return draw(6) == 0 ? OptionalInt() : draw(count);
  }
  OptionalInt draw_bound(const std::string& index) {
    return draw(2) == 0 ? OptionalInt() : draw(index.empty() || index == "by_id" ? 60 : 8);
  }

  static void describe_query(const Query& query, OperationBuilder& operation) {
    operation.returning_columns({"id", "amount"}).limit_rows(make_literal(query.limit));
    if (query.start) {
      query.is_start_exclusive ? operation.start_after({*query.start})
                               : operation.start_at({*query.start});
    }
    if (query.end) {
      query.is_end_exclusive ? operation.end_before({*query.end}) : operation.end_at({*query.end});
    }
    if (query.is_descending) {
      operation.order_descending();
    }
    if (query.has_filter) {
      operation.skip_unless(column("id") % 13 == 0);
    }
  }

  static bool is_selected(const Query& query, const ModelRow& row) {
    const OptionalInt value = query.index == "by_group"   ? (query.group ? row.rank : row.group)
                              : query.index == "positive" ? row.rank
                                                          : row.id;
    const std::int64_t sign = query.is_descending ? -1 : 1;
    const auto is_within = [&](OptionalInt bound, std::int64_t direction, bool is_exclusive) {
      return !bound || (value && direction * (*value - *bound) >= (is_exclusive ? 1 : 0));
    };
    return (!query.group || row.group == query.group) &&
           (query.index != "positive" || row.amount > 0) &&
           (!query.has_filter || row.id % 13 == 0) &&
           is_within(query.start, sign, query.is_start_exclusive) &&
           is_within(query.end, -sign, query.is_end_exclusive);
  }

  [[nodiscard]] std::vector<ModelRow> select_rows(const Query& query) const {
    std::vector<ModelRow> rows;
    for (const auto& [id, row] : rows_) {
      if (is_selected(query, row)) {
        rows.push_back(row);
      }
    }
    std::ranges::sort(rows, {}, [&](const ModelRow& row) {
      const bool uses_rank = query.index == "by_group" || query.index == "positive";
      return std::tuple(query.index == "by_group" ? row.group.value_or(INT64_MAX) : 0,
                        uses_rank ? row.rank.value_or(INT64_MAX) : 0, row.id);
    });
    if (query.is_descending) {
      std::ranges::reverse(rows);
    }
    rows.resize(std::min<std::size_t>(rows.size(), query.limit.value_or(INT64_MAX)));
    return rows;
  }

  std::mt19937 random_;
  std::map<std::int64_t, ModelRow> rows_;
};

void commit_point_write(TestDatabase& database, RangeModel& model) {
  Program program;
  model.add_point_write(program);
  ASSERT_TRUE(database.commit(program).is_ok());
}

void compare_with_model(TestDatabase& database, RangeModel& model,
                        const std::vector<std::string>& indexes) {
  for (int round = 0; round < 1500; ++round) {
    Program program;
    std::map<std::size_t, std::string> expected_by_operation;
    for (std::int64_t count = 1 + model.draw(5); count > 0; --count) {
      if (const std::size_t index = program.operations.size(); model.draw(2) == 0) {
        expected_by_operation[index] =
            model.add_range_operation(program, indexes[model.draw(std::ssize(indexes))]);
      } else {
        model.add_point_write(program);
      }
    }
    ASSERT_EQ(to_string(database.commit(program)), "ok");
    for (const auto& [index, expected] : expected_by_operation) {
      ASSERT_EQ(TestDatabase::format_rows(database.results[index]), expected) << round;
    }
  }
}

class RangeTest : public testing::TestWithParam<std::uint16_t> {
 protected:
  TestDatabase database_{GetParam()};
  RangeModel model_{GetParam()};
};

INSTANTIATE_TEST_SUITE_P(PartitionCounts, RangeTest, testing::Values(1, 2, 5));

TEST_P(RangeTest, IndexesAgreeWithTheModel) {
  ASSERT_TRUE(database_.change_catalog(CreateTable{make_item_schema(true)}).is_ok());
  compare_with_model(database_, model_, {"by_group", "positive", "by_id", ""});
}

TEST_P(RangeTest, PagesThatTheBudgetTruncatesAgreeWithTheModel) {
  ASSERT_TRUE(database_.change_catalog(CreateTable{make_item_schema(true)}).is_ok());
  database_.fetch_budget.row_count = 3;
  compare_with_model(database_, model_, {"by_group", "positive", "by_id"});
}

TEST_P(RangeTest, IndexesOfAReferenceTableAgreeWithTheModel) {
  ASSERT_TRUE(database_.change_catalog(CreateTable{make_item_schema(true, true)}).is_ok());
  compare_with_model(database_, model_, {"by_group", "positive", ""});
}

TEST_P(RangeTest, KeyRangesWithoutAnIndexAgreeWithTheModel) {
  ASSERT_TRUE(database_.change_catalog(CreateTable{make_item_schema(false)}).is_ok());
  compare_with_model(database_, model_, {""});
}

TEST_P(RangeTest, IndexesThatAreBuiltDuringWritesAgreeWithTheModel) {
  ASSERT_TRUE(database_.change_catalog(CreateTable{make_item_schema(false)}).is_ok());
  for (const IndexSchema& index : get_item_indexes()) {
    for (int count = 0; count < 200; ++count) {
      commit_point_write(database_, model_);
    }
    ASSERT_TRUE(database_.change_catalog(CreateIndex{"item", index}).is_ok());
    Program probe;
    probe.read("item", by_index(index.name)).limit_rows(0);
    EXPECT_EQ(database_.query_rows(probe), "failed_precondition");
    for (RowStore& store : database_.stores) {
      while (store.update_indexes(1, true)) {
        commit_point_write(database_, model_);
      }
    }
    EXPECT_EQ(database_.query_rows(probe), "");
  }
  compare_with_model(database_, model_, {"by_group", "positive", "by_id"});
}

// Observes ranges of one store, to check what their versions and conflict tests say about writes.
class RangeVersionTest : public testing::Test {
 protected:
  struct Observation {
    std::string encoded_range;
    std::string rows;
    RowVersion version = 0;
  };

  void SetUp() override {
    ASSERT_TRUE(database_.change_catalog(CreateTable{make_item_schema(true)}).is_ok());
  }

  static const TableStore& get_items(const RowStore& store) {
    return *store.find_table((*store.get_catalog().find_table("item"))->id);
  }

  static Observation observe_range(const RowStore& store, std::string encoded_range) {
    Observation observation{std::move(encoded_range)};
    const TableRange range(get_items(store), observation.encoded_range);
    range.visit_rows([&](const Row& row) {
      observation.rows += encode_to_string(row.get_key(), row.version);
      return true;
    });
    std::int64_t row_budget = kMaxTotalRowCount;
    observation.version = range.compute_version(row_budget);
    return observation;
  }

  Observation observe_random_range(std::int64_t width = 1) {
    const Index& index = get_items(database_.stores[0]).get_table().indexes[model_.draw(3)];
    const auto encode_bound = [&](std::int64_t value) {
      Buffer key;
      key.append({&kIndexValueMarker, index.is_key_order ? 0U : 1U});
      append_key_value(key, index.is_key_order ? 8 * value : value);
      return std::string(key.get_view());
    };
    const std::int64_t lowest = model_.draw(7);
    return observe_range(
        database_.stores[0],
        encode_to_string(RangeRead{index.id, encode_bound(lowest), encode_bound(lowest + width),
                                   model_.draw(2) == 0,
                                   static_cast<std::uint32_t>(1 + model_.draw(12))}));
  }

  // Returns an index into `observations`.
  std::optional<std::uint64_t> find_changed_range(std::span<const Observation> observations,
                                                  ByteView write_set) {
    const RowStore& store = database_.stores[0];
    Buffer reads;
    for (std::size_t index = 0; index < observations.size(); ++index) {
      encode(reads, RowRead{.table = get_items(store).get_id(),
                            .key_hash = index,
                            .key = observations[index].encoded_range});
    }
    std::int64_t step_budget = INT64_MAX;
    return RangeSet(reads.get_view()).find_changed_range(store, write_set, {}, step_budget);
  }

  TestDatabase database_;
  RangeModel model_{1};
};

TEST_F(RangeVersionTest, EveryChangeOfARangeIsPredictedAndRaisesItsVersion) {
  int unaffected_count = 0;
  for (int round = 0; round < 5000; ++round) {
    const Observation before = observe_random_range();
    bool is_predicted = false;
    database_.observe_write_set = [&](ByteView write_set) {
      is_predicted = find_changed_range({&before, 1}, write_set).has_value();
    };
    commit_point_write(database_, model_);
    const Observation after = observe_range(database_.stores[0], before.encoded_range);
    ASSERT_EQ(is_predicted, after.rows != before.rows) << round;
    ASSERT_TRUE(!is_predicted || after.version == database_.version) << round;
    unaffected_count += after.version == before.version ? 1 : 0;
  }
  EXPECT_GT(unaffected_count, 4000);
}

TEST_F(RangeVersionTest, SetOfRangesFindsAChangedOne) {
  for (int round = 0; round < 3000; ++round) {
    std::vector<Observation> observations(1 + model_.draw(8));
    std::ranges::generate(observations, [&] { return observe_random_range(1 + model_.draw(4)); });
    std::optional<std::uint64_t> predicted_index;
    database_.observe_write_set = [&](ByteView write_set) {
      predicted_index = find_changed_range(observations, write_set);
    };
    commit_point_write(database_, model_);
    const auto is_changed = [&](const Observation& before) {
      return observe_range(database_.stores[0], before.encoded_range).rows != before.rows;
    };
    ASSERT_TRUE(predicted_index ? is_changed(observations[*predicted_index])
                                : std::ranges::none_of(observations, is_changed))
        << round;
  }
}

TEST_F(RangeVersionTest, ReplicaFromAFuzzySnapshotHasTheEntriesAndHidesNoChange) {
  for (int round = 0; round < 300; ++round) {
    std::vector<Observation> observations(20);
    std::ranges::generate(observations, [&] { return observe_random_range(); });
    commit_point_write(database_, model_);
    RowStore replica;
    replica.set_catalog(database_.get_catalog());
    std::vector<std::pair<std::string, RowVersion>> log;
    database_.observe_write_set = [&](ByteView write_set) {
      log.emplace_back(write_set, database_.version);
    };
    RowSnapshotCursor cursor(database_.stores[0]);
    for (Buffer piece; cursor.read_piece(piece, 4 * kKiB); piece.clear()) {
      ASSERT_TRUE(replica.install_piece(piece.get_view()).is_ok());
      commit_point_write(database_, model_);
    }
    database_.observe_write_set = nullptr;
    for (const auto& [write_set, version] : log) {
      ASSERT_TRUE(replica.apply(write_set, version, nullptr));
    }
    for (const Observation& before : observations) {
      const Observation after = observe_range(replica, before.encoded_range);
      ASSERT_EQ(after.rows, observe_range(database_.stores[0], before.encoded_range).rows);
      ASSERT_TRUE(after.rows == before.rows || after.version > before.version) << round;
    }
  }
}

TEST_F(RangeVersionTest, RevertedWritesRestoreTheEntries) {
  for (int round = 0; round < 500; ++round) {
    commit_point_write(database_, model_);
    const Observation before = observe_random_range();
    database_.undo.clear();
    for (int count = 0; count < 10; ++count) {
      commit_point_write(database_, model_);
    }
    database_.stores[0].revert(database_.undo.get_view());
    ASSERT_EQ(observe_range(database_.stores[0], before.encoded_range).rows, before.rows);
  }
}

TEST(PrefixBoundsTest, ExaminesOnlyTheRowsBetweenBothBounds) {
  TestDatabase database(3);
  create_test_tables(database);
  for (std::int64_t number = 0; number <= std::int64_t{kMaxExaminedRowCount};) {
    Program program;
    while (program.operations.size() < 8192) {
      program.insert("session", {1, number++});
    }
    ASSERT_TRUE(database.commit(program).is_ok());
  }
  for (const KeySelector& key : {by_prefix({1}), by_key_range({1})}) {
    Program program;
    OperationBuilder read = program.read("session", key).returning_columns({"number"});
    EXPECT_EQ(database.query_rows(program), "limit_exceeded");
    read.start_at({10}).end_before({13});
    EXPECT_EQ(database.query_rows(program), "10;11;12;");
    read.order_descending();
    EXPECT_EQ(database.query_rows(program), "");
    read.start_after({13}).end_at({11});
    EXPECT_EQ(database.query_rows(program), "12;11;");
  }
}

TEST(IndexMemoryTest, EntriesCountTowardTheLimitUntilTheIndexIsFreed) {
  TestDatabase database;
  ASSERT_TRUE(database.change_catalog(CreateTable{make_item_schema(true)}).is_ok());
  RangeModel model(1);
  for (int count = 0; count < 100; ++count) {
    commit_point_write(database, model);
  }
  const RowStore& store = database.stores[0];
  EXPECT_GT(store.get_used_bytes(), store.get_logical_bytes());
  for (const IndexSchema& index : get_item_indexes()) {
    ASSERT_TRUE(database.change_catalog(DropIndex{"item", index.name}).is_ok());
  }
  while (database.stores[0].update_indexes(64, false)) {
  }
  EXPECT_EQ(store.get_used_bytes(), store.get_logical_bytes());

  ASSERT_TRUE(database.change_catalog(CreateIndex{"item", get_item_indexes()[0]}).is_ok());
  while (database.stores[0].update_indexes(1, false)) {
  }
  Program probe;
  probe.read("item", by_index("by_group")).limit_rows(0);
  EXPECT_EQ(database.query_rows(probe), "out_of_memory");
}

TEST(OwnWriteTest, IndexFindsRowWrittenByKeyInEveryPartition) {
  TestDatabase database(3);
  ASSERT_TRUE(database.change_catalog(CreateTable{make_item_schema(true)}).is_ok());
  Program insertion;
  insertion.insert("item", {parameter(0)}).set("group", parameter(0)).set("amount", 100);
  Program charge;
  charge.update("item", {parameter(0)}).set("amount", column("amount") - 30);
  charge.update("item", by_index("by_group", {parameter(0)})).set("amount", column("amount") + 5);
  Program query;
  query.read("item", {parameter(0)}).returning({column("amount")});
  for (std::int64_t id = 0; id < 50; ++id) {
    ASSERT_TRUE(database.commit(insertion, {id}).is_ok());
    ASSERT_TRUE(database.commit(charge, {id}).is_ok());
    EXPECT_EQ(database.query_rows(query, {id}), "75;") << "id " << id;
  }
}

}  // namespace
}  // namespace tessdb
