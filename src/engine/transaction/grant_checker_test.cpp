#include <gtest/gtest.h>

#include "engine/program/sequences.h"
#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

using enum Privilege;

struct AccessCase {
  std::string name;
  std::set<Privilege> required;
  std::function<void(Program&)> build;
};

std::vector<AccessCase> list_access_cases() {
  return {
      {"read", {kSelect}, [](Program& program) { program.read("account", {1}); }},
      {"range", {kSelect}, [](Program& program) { program.read("account", by_key_range()); }},
      {"insert", {kInsert}, [](Program& program) { program.insert("account", {50}); }},
      {"insert that returns",
       {kInsert, kSelect},
       [](Program& program) { program.insert("account", {51}).returning_all_columns(); }},
      {"insert that reads",
       {kInsert, kSelect},
       [](Program& program) { program.insert("account", {1}).set("balance", column("balance")); }},
      {"update", {kUpdate, kSelect}, [](Program& program) { program.update("account", {1}); }},
      {"upsert",
       {kInsert, kUpdate, kSelect},
       [](Program& program) { program.upsert("account", {1}); }},
      {"erase", {kDelete, kSelect}, [](Program& program) { program.erase("account", {60}); }}};
}

// The parameter has one bit for each privilege on a table.
class GrantCheckerTest : public testing::TestWithParam<int> {
 protected:
  void grant_privileges(const std::string& table) {
    for (const Privilege privilege : {kSelect, kInsert, kUpdate, kDelete}) {
      if ((GetParam() >> static_cast<int>(privilege) & 1) != 0) {
        granted_.insert(privilege);
        for (PartitionId partition; partition.value < cluster_.ids.size(); ++partition.value) {
          cluster_.get_primary(partition).grants.insert({privilege, table});
        }
      }
    }
    cluster_.role = Role::kRestricted;
  }

  bool is_permitted(const Program& program, const std::vector<ValueView>& parameters = {}) {
    const auto refusal = cluster_.find_answer<Refusal>(
        cluster_.send_request(cluster_.build_request(program, parameters)));
    EXPECT_TRUE(!refusal || refusal->status.get_code() == ErrorCode::kPermissionDenied);
    return !refusal;
  }

  AccountCluster cluster_;
  std::set<Privilege> granted_;
};

INSTANTIATE_TEST_SUITE_P(PrivilegeSets, GrantCheckerTest, testing::Range(0, 16));

TEST_P(GrantCheckerTest, EachOperationNeedsExactlyItsPrivileges) {
  grant_privileges("account");
  for (const auto& [name, required, build] : list_access_cases()) {
    Program program;
    build(program);
    EXPECT_EQ(is_permitted(program), std::ranges::includes(granted_, required)) << name;
  }
}

TEST_P(GrantCheckerTest, SequenceOnlyAdvances) {
  cluster_.send_schema_change(
      CreateTable{{.name = "call",
                   .columns = {{.name = "id", .computed_default = next_value()}},
                   .primary_key = {"id"}}});
  grant_privileges("call");
  const Program reservation = build_sequence_reservation("call", "id", kSequenceMargins.back());
  EXPECT_EQ(is_permitted(reservation, {10, 1, {}, 1}), granted_.contains(kInsert));
  EXPECT_FALSE(is_permitted(reservation, {-10, 1, {}, 1}));
  EXPECT_EQ(is_permitted(build_sequence_advance("call", "id"), {1000}), granted_.contains(kUpdate));
}

}  // namespace
}  // namespace tessdb::transaction_testing
