#include <gtest/gtest.h>

#include "testing/sim/cluster.h"

namespace tessdb::sim {
namespace {

// Clients keep six slow workers saturated with writes of a few of kKeyCount counters, so that some
// counter of each partition is always locked. The parameter is the seed.
class StarvationScenarioTest : public testing::TestWithParam<int> {
 protected:
  static constexpr std::int64_t kKeyCount = 48;
  static constexpr int kWriterCount = 48;

  void SetUp() override {
    ASSERT_TRUE(cluster_.start().is_ok());
    ASSERT_TRUE(create_table("counter").is_ok());
    for (const NodeId node : cluster_.list_processes()) {
      cluster_.get_simulation().set_service_time(node, {.per_packet = 100us, .per_frame = 200us});
    }
    for (int index = 0; index < kWriterCount; ++index) {
      repeat_narrow_writes();
    }
    cluster_.run_for(200ms);
  }

  void TearDown() override { is_running_ = false; }

  AsyncClient& get_client() {
    return cluster_.get_client(random_.draw_element(cluster_.get_client_hosts())).get_library();
  }

  static void add_increment(Program& program, std::int64_t key) {
    program.upsert("counter", {key}).set("value", coalesce(column("value"), 0) + 1);
  }

  Status execute_program(const Program& program) {
    get_client().execute_async(program, {}, {}, [this](const TransactionResult& result) {
      status_ = result.get_status();
    });
    return wait_for_status();
  }

  Status write_all_keys() {
    Program program;
    for (std::int64_t key = 0; key < kKeyCount; ++key) {
      add_increment(program, key);
    }
    return execute_program(program);
  }

  Status create_table(const std::string& name) {
    get_client().create_table_async({name, {{"id"}, {"value"}}, {"id"}},
                                    [this](const auto& result) { status_ = result.get_status(); });
    return wait_for_status();
  }

  void repeat_schema_changes() {
    cluster_.get_simulation().get_scheduler().schedule_after(100ms, [this] {
      get_client().create_table_async({fmt::format("table_{}", ++table_count_), {{"id"}}, {"id"}},
                                      [this](const auto&) {
                                        if (is_running_) {
                                          repeat_schema_changes();
                                        }
                                      });
    });
  }

 private:
  void repeat_narrow_writes() {
    Program program;
    for (int count = random_.draw_between(2, 3); count > 0; --count) {
      add_increment(program, random_.draw_between(0, kKeyCount - 1));
    }
    get_client().execute_async(program, {}, {}, [this](const TransactionResult&) {
      if (is_running_) {
        repeat_narrow_writes();
      }
    });
  }

  Status wait_for_status() {
    EXPECT_TRUE(cluster_.run_until([&] { return status_.has_value(); }, 1min));
    return std::exchange(status_, std::nullopt).value();
  }

  bool is_running_ = true;
  int table_count_ = 0;
  std::optional<Status> status_;
  Random random_{static_cast<std::uint64_t>(GetParam())};
  Cluster cluster_{{.seed = random_.draw_bits(), .shape = {.group_count = 3}}};
};

TEST_P(StarvationScenarioTest, WriteOfAllKeysCommits) {
  const Status status = write_all_keys();
  EXPECT_TRUE(status.is_ok()) << status.get_message();
}

TEST_P(StarvationScenarioTest, WriteOfAllKeysCommitsBetweenSchemaChanges) {
  repeat_schema_changes();
  const Status status = write_all_keys();
  EXPECT_TRUE(status.is_ok()) << status.get_message();
}

TEST_P(StarvationScenarioTest, ReadOfAllKeysSucceeds) {
  Program program;
  for (std::int64_t key = 0; key < kKeyCount; ++key) {
    program.read("counter", {key});
  }
  const Status status = execute_program(program);
  EXPECT_TRUE(status.is_ok()) << status.get_message();
}

TEST_P(StarvationScenarioTest, SchemaChangeCommits) {
  const Status status = create_table("tariff_zone");
  EXPECT_TRUE(status.is_ok()) << status.get_message();
}

INSTANTIATE_TEST_SUITE_P(Seeds, StarvationScenarioTest, testing::Range(0, 16));

}  // namespace
}  // namespace tessdb::sim
