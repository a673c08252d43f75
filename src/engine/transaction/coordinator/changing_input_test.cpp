// Transactions whose references or unique keys are changed by other writes before each round.

#include <gmock/gmock.h>

#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

using ::testing::ElementsAre;

// The balance of ids[0] is the key of an account in another partition.
struct ChangingInputTest : ::testing::Test, AccountCluster {
  ChangingInputTest() { change_reference(); }

  void TearDown() override {
    release_held_frames();
    run_for(50ms);
    EXPECT_EQ(count_prepares(), 0);
  }

  void change_reference() {
    Program program;
    program.update("account", {ids[0]}).set("balance", allocate_key({2}));
    send_program(program);
  }
  // Calls `change` whenever steps or handoffs are in flight to another node. Returns the number of
  // those rounds.
  int count_rounds(const TestRequest& request, const std::function<void()>& change) {
    constexpr int kMaxRoundCount = 40;
    should_hold = [](const SentFrame& frame) {
      return frame.type == ParticipantRequest::kType && frame.sender != frame.receiver;
    };
    const RequestId send = send_request(request);
    int round_count = 0;
    for (; round_count < kMaxRoundCount && !find_code(send); ++round_count) {
      change();
      for (SentFrame& frame : std::exchange(held_frames, {})) {
        deliver_frame(std::move(frame));
      }
      run_for(1ms);
    }
    EXPECT_EQ(find_code(send), ErrorCode::kOk);
    return round_count;
  }
  int count_rounds(const TestRequest& request) {
    return count_rounds(request, [this] { change_reference(); });
  }

  Program make_referencing_write() {
    Program program;
    const auto home = program.update("account", {ids[0]}).set("note", "n").set_as_home();
    program.upsert("account", {home.get_column("balance")}).set("note", "n");
    return program;
  }
  // Returns a request for the owner of the phone "1", whose hint is the row ids[hinted_index].
  TestRequest build_stale_request(const Program& program, std::size_t hinted_index) {
    assign_phone(ids[hinted_index]);
    BoundProgram bound;
    const auto compiled = compile_program(program, get_state({0}).get_catalog());
    EXPECT_TRUE(bound.set_parameters(**compiled, {}).is_ok());
    const IndexKey entry = *bound.get_index_key((*compiled)->unique_key_operations.front());
    const RequestId lookup = send_request(HintRequest{
        make_header(get_topology().get_partition(entry.get_hash())), entry.index, {entry.key}});
    const UniqueKeyHint hint = get_answer<HintReply>(lookup).primary_key.bytes;
    TestRequest request = build_request(program, {}, encode_to_string(hint));
    assign_phone(ids[3]);
    return request;
  }
  void assign_phone(std::int64_t owner) {
    Program program;
    for (const std::int64_t id : ids) {
      program.update("account", {id}).set("phone", id == owner ? Value("1") : Value());
    }
    ASSERT_EQ(find_code(send_program(program)), ErrorCode::kOk);
  }
};

TEST_F(ChangingInputTest, WriteLocksAReferenceThatKeepsChanging) {
  EXPECT_LE(count_rounds(build_request(make_referencing_write())), 6);
}

TEST_F(ChangingInputTest, HandoffEndsIfTheDecidersReferenceKeepsChanging) {
  TestRequest request = build_request(make_referencing_write());
  request.fields.header.partition = {1};
  request.fields.identity = allocate_identity({1});
  request.fields.decider = PartitionId{0};
  EXPECT_LE(count_rounds(request), 10);
}

TEST_F(ChangingInputTest, ReadLocksAReferenceThatKeepsChanging) {
  Program program;
  program.read("account", {program.read("account", {ids[0]}).get_column("balance")});
  EXPECT_LE(count_rounds(build_request(program)), 7);
}

TEST_F(ChangingInputTest, WriteLocksARangeThatKeepsGettingNewFirstRows) {
  ASSERT_EQ(find_code(send_schema_change(CreateTable{{.name = "job",
                                                      .columns = {{"queue"}, {"due"}, {"owner"}},
                                                      .primary_key = {"queue", "due"},
                                                      .partition_key = {"queue"},
                                                      .indexes = {{"by_due", {"due"}}}}})),
            ErrorCode::kOk);
  std::int64_t due = 0;
  const auto add_job = [&] {
    Program insert;
    insert.insert("job", {allocate_key({0}), --due}).set("owner", allocate_key({2}));
    send_program(insert);
  };
  add_job();
  Program program;
  program.update("account", {ids[0]}).set("note", "n").set_as_home();
  const auto job = program.read("job", by_index("by_due")).limit_rows(1);
  program.upsert("account", {job.get_column("owner")}).set("note", "n");
  EXPECT_LE(count_rounds(build_request(program), add_job), 8);
}

TEST_F(ChangingInputTest, HotHomeRowIsNotLockedWhileItsReferenceStays) {
  Program program;
  Expression key =
      program.update("account", {ids[0]}).set("note", "n").set_as_home().get_column("id") * 0;
  for (int count = 0; count < 6; ++count) {
    key =
        program.upsert("account", {key + allocate_key({1})}).set("note", "n").get_column("id") * 0;
  }
  count_rounds(build_request(program));
  EXPECT_EQ(sum_counter("home_lock_rounds_total"), 0);
}

TEST_F(ChangingInputTest, ResendFollowsTheIndexInsteadOfAStaleHint) {
  Program read;
  read.read("account", by_unique_key("phone", {"1"})).returning_columns({"id"});
  Program write;
  write.update("account", by_unique_key("phone", {"1"})).set("note", "n").returning_columns({"id"});
  Program stale_home = write;
  stale_home.update("account", {ids[0]}).set("note", "n");
  Program stale_participant;
  stale_participant.update("account", {ids[0]}).set("note", "n").set_as_home();
  stale_participant.operations.push_back(write.operations.front());
  for (const Program& program : {read, write, stale_home, stale_participant}) {
    TestRequest request = build_stale_request(program, 1);
    EXPECT_EQ(find_refusal(send_request(request)), RefusalReason::kStaleHint);
    request.fields.flags.age_milliseconds = 1;
    const RequestId resend = send_request(request);
    ASSERT_EQ(find_code(resend), ErrorCode::kOk);
    EXPECT_THAT(get_values(resend), ElementsAre(ids[3]));
  }
}

}  // namespace
}  // namespace tessdb::transaction_testing
