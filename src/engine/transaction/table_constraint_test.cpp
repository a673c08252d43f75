// Foreign keys and partial unique indexes hold for writes that no gateway has checked.

#include <gtest/gtest.h>

#include <random>

#include "engine/program/annotations.h"
#include "engine/program/table_objects.h"
#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

enum class ChildAccess : std::uint8_t { kScan, kIndex, kPrefix };

// Rows of `line` refer to `plan`, and its active ones have distinct numbers.
struct ConstraintCluster : AccountCluster {
  using Rows = std::map<std::int64_t, std::vector<std::int64_t>>;  // By ID. Null is -1.

  void create_tables(const std::string& action, ChildAccess access = ChildAccess::kIndex,
                     const std::string& parent_column = "id") {
    change_schema(CreateTable{{.name = "plan",
                               .columns = {{"id"}, {"code"}, {"until", ValueType::kTimestamp}},
                               .primary_key = {"id"},
                               .unique_keys = {{"code", {"code"}}},
                               .expiry_column = "until"}});
    TableSchema line{.name = "line",
                     .columns = {{"id"}, {"plan"}, {"number"}, {"state"}, {"serial"}},
                     .primary_key = {"id"},
                     .unique_keys = {{"serial", {"serial"}}},
                     .indexes = {{"active", {"number"}, column("state") == 1}}};
    if (access == ChildAccess::kIndex) {
      line.indexes.push_back({"by_plan", {"plan"}});
    } else if (access == ChildAccess::kPrefix) {
      line.primary_key = {"plan", "id"};
      line.partition_key = {"plan"};
    }
    add_encoded_annotation(line.columns[1], "foreign_key",
                           ForeignKey{"line_plan", {"plan"}, "plan", {parent_column}, action});
    change_schema(CreateTable{line});
    add_constraint({"line", "active", TableAddition::Kind::kPartialKey, {"number"}});
  }

  void change_schema(const CatalogChange& change) {
    const RequestId request_id = send_schema_change(change);
    run_for(100ms);
    ASSERT_EQ(find_code(request_id), ErrorCode::kOk);
  }

  void add_constraint(const TableAddition& addition) {
    change_schema(ChangeSqlObjects{{{get_addition_name(addition), "", encode_addition(addition)}}});
  }

  Status execute_program(const Program& program) {
    return get_answer(send_program(program)).status;
  }

  Rows read_rows(const std::string& table, const std::vector<std::string>& columns) {
    Program read;
    std::vector<Expression> values = {column("id")};
    for (const std::string& name : columns) {
      values.push_back(coalesce(column(name), -1));
    }
    read.read(table, by_key_range()).returning(values);
    const std::vector<std::int64_t> cells = get_values(send_program(read));
    Rows rows;
    for (auto row = cells.begin(); row != cells.end(); row += std::ssize(values)) {
      rows[*row] = {row + 1, row + std::ssize(values)};
    }
    return rows;
  }
};

struct TableConstraintTest : ::testing::Test, ConstraintCluster {};

TEST_F(TableConstraintTest, ChecksFollowAllOperations) {
  create_tables("");
  Program orphan;
  orphan.insert("plan", {2});
  orphan.insert("line", {1}).set("plan", 7);
  const RequestId refused = send_program(orphan);
  EXPECT_EQ(get_answer(refused).status.get_code(), ErrorCode::kCheckViolation);
  EXPECT_EQ(get_answer(refused).failed_operation_index, 1U);
  EXPECT_NE(get_answer(refused).status.get_message().find("line_plan"), std::string::npos);
  orphan.insert("plan", {7});
  EXPECT_EQ(execute_program(orphan).get_code(), ErrorCode::kOk);

  Program removal;
  removal.erase("plan", by_key_range());
  EXPECT_EQ(execute_program(removal).get_code(), ErrorCode::kCheckViolation);
  removal.erase("line", {1});
  EXPECT_EQ(execute_program(removal).get_code(), ErrorCode::kOk);
}

TEST_F(TableConstraintTest, MarkedWritesAndUnchangedKeysAreNotChecked) {
  create_tables("");
  Program violations;
  for (const std::int64_t id : {1, 2}) {
    violations.insert("line", {id}).set("plan", 7).set("number", 5).set("state", 1);
    violations.operations.back().conditions.push_back(make_gateway_marker());
  }
  ASSERT_EQ(execute_program(violations).get_code(), ErrorCode::kOk);
  Program rewrite;
  rewrite.upsert("line", {1}).set("plan", 7).set("number", 5).set("state", 1).set("serial", 3);
  EXPECT_EQ(execute_program(rewrite).get_code(), ErrorCode::kOk);
}

TEST_F(TableConstraintTest, CascadeFollowsAChainIntoAReferenceTable) {
  create_tables("CASCADE", ChildAccess::kPrefix);
  change_schema(CreateTable{{.name = "option",
                             .columns = {{"id"}, {"serial"}, {"base"}},
                             .primary_key = {"id"},
                             .is_reference = true}});
  for (const ForeignKey& key :
       {ForeignKey{"option_line", {"serial"}, "line", {"serial"}, "CASCADE"},
        ForeignKey{"option_base", {"base"}, "option", {"id"}, "CASCADE"}}) {
    add_constraint({"option", key.name, TableAddition::Kind::kForeignKey, key.columns, "", key});
  }
  Program rows;
  for (const std::int64_t id : {1, 2}) {
    rows.insert("plan", {id});
    rows.insert("line", {id, id}).set("serial", 10 * id);
    rows.insert("option", {id}).set("serial", 10 * id).set("base", id + 2);
    rows.insert("option", {id + 2}).set("base", id);
  }
  ASSERT_EQ(execute_program(rows).get_code(), ErrorCode::kOk);
  Program removal;
  removal.erase("plan", {1});
  ASSERT_EQ(execute_program(removal).get_code(), ErrorCode::kOk);
  EXPECT_EQ(read_rows("line", {}), (Rows{{2, {}}}));
  EXPECT_EQ(read_rows("option", {}), (Rows{{2, {}}, {4, {}}}));
}

TEST_F(TableConstraintTest, ReferencedRowOutlivesItsExpiryAndDelaysNoOther) {
  create_tables("");
  Program rows;
  for (std::int64_t id = 1; id <= 40; ++id) {
    rows.insert("plan", {id}).set("until", Timestamp());
  }
  rows.insert("line", {1}).set("plan", 17);
  ASSERT_EQ(execute_program(rows).get_code(), ErrorCode::kOk);
  run_for(2s);
  EXPECT_EQ(read_rows("plan", {}), (Rows{{17, {}}}));
  Program removal;
  removal.erase("line", {1});
  ASSERT_EQ(execute_program(removal).get_code(), ErrorCode::kOk);
  run_for(2s);
  EXPECT_EQ(read_rows("plan", {}), Rows());
}

TEST(TableConstraintScaleTest, ErasedRowsShareOneScanOfAnUnindexedTable) {
  for (const std::string action : {"", "CASCADE", "SET NULL"}) {
    SCOPED_TRACE(action);
    ConstraintCluster cluster;
    cluster.create_tables(action, ChildAccess::kScan);
    Program rows;
    Program removal;
    for (std::int64_t id = 0; id < 1000; ++id) {
      rows.insert("plan", {id});
      rows.insert("line", {id}).set("plan", action.empty() ? 999 : id);
      if (id < 400) {
        removal.erase("plan", {id});
      }
    }
    ASSERT_EQ(cluster.execute_program(rows).get_code(), ErrorCode::kOk);
    ASSERT_EQ(cluster.execute_program(removal).get_code(), ErrorCode::kOk);
    const ConstraintCluster::Rows lines = cluster.read_rows("line", {"plan"});
    EXPECT_EQ(lines.size(), action == "CASCADE" ? 600U : 1000U);
    EXPECT_EQ(std::ranges::count_if(lines, [](const auto& line) { return line.second[0] < 0; }),
              action == "SET NULL" ? 400 : 0);
  }
}

TEST(TableConstraintScaleTest, DeleteActionsFetchNoLongValues) {
  for (const std::string action : {"CASCADE", "SET NULL"}) {
    SCOPED_TRACE(action);
    ConstraintCluster cluster;
    cluster.create_tables(action);
    cluster.change_schema(AddColumn{"line", {"body", ValueType::kText}});
    Program plan;
    plan.insert("plan", {1});
    ASSERT_EQ(cluster.execute_program(plan).get_code(), ErrorCode::kOk);
    for (std::int64_t id = 0; id < 150; ++id) {
      Program line;
      line.insert("line", {id}).set("plan", 1).set("body", std::string(200'000, 'x'));
      ASSERT_EQ(cluster.execute_program(line).get_code(), ErrorCode::kOk);
    }
    Program removal;
    removal.erase("plan", {1});
    const RequestId request_id = cluster.send_program(removal);
    cluster.run_for(500ms);
    ASSERT_EQ(cluster.find_code(request_id), ErrorCode::kOk);
    Program read;
    read.read("line", by_key_range())
        .skip_unless(column("body") == std::string(200'000, 'x'))
        .limit_rows(1)
        .end_at({1})
        .returning({coalesce(column("plan"), -1)});
    EXPECT_EQ(cluster.get_values(cluster.send_program(read)),
              std::vector<std::int64_t>(action == "CASCADE" ? 0 : 1, -1));
    EXPECT_EQ(cluster.read_rows("line", {}).size(), action == "CASCADE" ? 0U : 150U);
  }
}

TEST(TableConstraintScaleTest, ReferencedExpiredRowsAreRetriedWithBackoff) {
  for (const ChildAccess access : {ChildAccess::kScan, ChildAccess::kIndex, ChildAccess::kPrefix}) {
    SCOPED_TRACE(static_cast<int>(access));
    ConstraintCluster cluster;
    cluster.create_tables("", access, access == ChildAccess::kIndex ? "code" : "id");
    Program rows;
    for (std::int64_t id = 0; id < 200; ++id) {
      rows.insert("plan", {id}).set("code", id).set("until", Timestamp());
      if (id % 10 == 0) {
        access == ChildAccess::kPrefix ? rows.insert("line", {id, id})
                                       : rows.insert("line", {id}).set("plan", id);
      }
    }
    ASSERT_EQ(cluster.execute_program(rows).get_code(), ErrorCode::kOk);
    cluster.run_for(10s);
    EXPECT_EQ(cluster.read_rows("plan", {}).size(), 20U);
    const std::int64_t previous_count = cluster.sum_counter("expired_rows_total");
    cluster.run_for(5s);
    EXPECT_LE(cluster.sum_counter("expired_rows_total") - previous_count, 3 * 20);
  }
}

TEST_F(TableConstraintTest, ReferencedTableKeepsItsRowsInSchemaChanges) {
  create_tables("CASCADE");
  Program rows;
  rows.insert("plan", {1});
  rows.insert("line", {1}).set("plan", 1);
  ASSERT_EQ(execute_program(rows).get_code(), ErrorCode::kOk);
  for (const CatalogChange& change :
       {CatalogChange(TruncateTable{"plan"}), {DropTable{"plan"}}, {ReplaceTables{{{"plan"}}}}}) {
    const RequestId request_id = send_schema_change(change);
    run_for(100ms);
    EXPECT_EQ(find_code(request_id), ErrorCode::kFailedPrecondition);
  }
  change_schema(TruncateTable{"line"});
  change_schema(TruncateTable{"plan"});
  change_schema(ReplaceTables{{{"plan"}, {"line"}}});
}

// What a program must do to the rows of ConstraintCluster, with an index of `line` or without one.
class ConstraintModel {
 public:
  using Rows = ConstraintCluster::Rows;

  ConstraintModel(std::string action, bool refers_to_code)
      : action_(std::move(action)), refers_to_code_(refers_to_code) {}

  void add_random_operation(std::mt19937& random, Program& program) {
    const auto draw = [&](std::int64_t count) {
      return static_cast<std::int64_t>(random() % count);
    };
    const std::int64_t id = draw(6);
    if (const std::int64_t kind = draw(8); kind < 2) {
      plans[id] = {draw(8)};
      program.upsert("plan", {id}).set("code", plans[id][0]);
    } else if (kind == 2) {
      plans.erase(id);
      program.erase("plan", {id});
    } else if (kind == 3) {
      lines.erase(id);
      program.erase("line", {id});
    } else {
      const std::vector<std::int64_t>& row = lines[id] = {draw(7) - 1, draw(3), draw(2)};
      program.upsert("line", {id})
          .set("plan", row[0] < 0 ? Value() : Value(row[0]))
          .set("number", row[1])
          .set("state", row[2])
          .set("serial", id);
    }
  }

  // Returns false if the program must fail.
  bool finish_program(const ConstraintModel& previous) {
    std::set<std::int64_t> keys;
    std::set<std::int64_t> codes;
    for (const auto& [id, row] : plans) {
      keys.insert(refers_to_code_ ? row[0] : id);
      codes.insert(row[0]);
    }
    for (const auto& [id, row] : previous.plans) {
      if (const std::int64_t key = refers_to_code_ ? row[0] : id;
          !plans.contains(id) && !keys.contains(key)) {
        apply_action(key);
      }
    }
    std::set<std::int64_t> numbers;
    return codes.size() == plans.size() && std::ranges::all_of(lines, [&](const auto& line) {
             const std::vector<std::int64_t>& row = line.second;
             return (row[0] < 0 || keys.contains(row[0])) &&
                    (row[2] != 1 || numbers.insert(row[1]).second);
           });
  }

  Rows plans;
  Rows lines;

 private:
  void apply_action(std::int64_t key) {
    std::erase_if(lines,
                  [&](const auto& line) { return action_ == "CASCADE" && line.second[0] == key; });
    for (auto& [id, row] : lines) {
      row[0] = action_ == "SET NULL" && row[0] == key ? -1 : row[0];
    }
  }

  std::string action_;
  bool refers_to_code_;
};

TEST(TableConstraintModelTest, RandomProgramsCommitExactlyIfTheyKeepTheConstraints) {
  for (std::uint32_t seed = 0; seed < 12; ++seed) {
    const std::string action = std::array{"", "CASCADE", "SET NULL"}[seed % 3];
    const bool refers_to_code = seed / 3 % 2 == 1;
    ConstraintCluster cluster;
    cluster.create_tables(action, seed < 6 ? ChildAccess::kIndex : ChildAccess::kScan,
                          refers_to_code ? "code" : "id");
    std::mt19937 random(seed);
    ConstraintModel model(action, refers_to_code);
    for (int step = 0; step < 200; ++step) {
      SCOPED_TRACE(fmt::format("seed {}, step {}", seed, step));
      ConstraintModel next = model;
      Program program;
      for (std::uint32_t count = 1 + random() % 3; count > 0; --count) {
        next.add_random_operation(random, program);
      }
      const bool is_valid = next.finish_program(model);
      const Status status = cluster.execute_program(program);
      ASSERT_EQ(status.is_ok(), is_valid) << status.get_message();
      model = is_valid ? next : model;
      ASSERT_EQ(cluster.read_rows("plan", {"code"}), model.plans);
      ASSERT_EQ(cluster.read_rows("line", {"plan", "number", "state"}), model.lines);
    }
  }
}

}  // namespace
}  // namespace tessdb::transaction_testing
