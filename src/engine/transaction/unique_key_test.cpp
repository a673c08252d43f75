#include <gmock/gmock.h>

#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

using ::testing::ElementsAre;

struct UniqueKeyTest : ::testing::Test, AccountCluster {
  struct IndexEntry {
    TableId index;
    std::string key;
    PartitionId partition;
  };

  static Program make_lookup(const std::string& phone) {
    Program program;
    program.read("account", by_unique_key("phone", {phone})).returning_columns({"id"});
    return program;
  }

  static Program make_assignment(std::int64_t id, const std::string& phone) {
    Program program;
    program.update("account", {id}).set("phone", phone);
    return program;
  }

  IndexEntry locate_entry(const std::string& phone) {
    const auto program = compile_program(make_lookup(phone), get_state({0}).get_catalog());
    BoundProgram bound;
    EXPECT_TRUE(bound.set_parameters(**program, {}).is_ok());
    const IndexKey entry = *bound.get_index_key(0);
    return {entry.index, std::string(entry.key), get_topology().get_partition(entry.get_hash())};
  }

  // Returns a new phone number whose index entry is in `partition`.
  std::string allocate_phone(PartitionId partition) {
    while (locate_entry(std::to_string(++last_phone)).partition != partition) {
    }
    return std::to_string(last_phone);
  }

  std::string fetch_hint(const std::string& phone) {
    const IndexEntry entry = locate_entry(phone);
    const ByteView key =
        get_answer<HintReply>(
            send_request(HintRequest{make_header(entry.partition), entry.index, {entry.key}}))
            .primary_key.bytes;
    return encode_to_string(key.empty() ? UniqueKeyHint() : key);
  }

  std::vector<std::int64_t> find_owners(const std::string& phone) {
    return get_values(send_request(build_request(make_lookup(phone), {}, fetch_hint(phone))));
  }

  int last_phone = 0;
};

TEST_F(UniqueKeyTest, RejectsDuplicatesWhereverTheEntryIs) {
  for (const PartitionId partition : {PartitionId{0}, PartitionId{1}, PartitionId{2}}) {
    const std::string phone = allocate_phone(partition);
    EXPECT_EQ(find_code(send_program(make_assignment(ids[0], phone))), ErrorCode::kOk);
    TestRequest duplicate = build_request(make_assignment(ids[1], phone));
    EXPECT_EQ(find_code(send_request(duplicate)), ErrorCode::kDuplicateKey);
    duplicate.fields.mode = ExecuteMode::kDryRun;
    duplicate.fields.identity.reset();
    EXPECT_EQ(find_code(send_request(duplicate)), ErrorCode::kDuplicateKey);
    EXPECT_THAT(find_owners(phone), ElementsAre(ids[0]));
  }
  EXPECT_EQ(count_prepares(), 0);
}

TEST_F(UniqueKeyTest, DuplicateIsNotReportedForAnUpsertThatKeepsTheKey) {
  Program program = make_assignment(ids[0], "1");
  program.update("account", {ids[1]}).set("phone", "1");
  program.upsert("account", {ids[0]}).set("phone", "2").set_on_conflict("note", "a");
  const RequestId request = send_program(program);
  EXPECT_EQ(find_code(request), ErrorCode::kDuplicateKey);
  EXPECT_EQ(get_answer(request).failed_operation_index, 1);
}

TEST_F(UniqueKeyTest, DuplicateIsNotReportedForAnAssignmentOfAnotherKey) {
  ASSERT_EQ(find_code(send_schema_change(
                CreateTable{{.name = "card",
                             .columns = {{"id"}, {"code"}, {"pin"}},
                             .primary_key = {"id"},
                             .unique_keys = {{"code", {"code"}}, {"pin", {"pin"}}}}})),
            ErrorCode::kOk);
  Program program;
  program.insert("card", {1}).set("code", 1);
  program.insert("card", {2}).set("code", 2);
  program.update("card", {2}).set("code", 1);
  program.update("card", {2}).set("pin", 2);
  program.update("card", {1}).set("pin", 1);
  const RequestId request = send_program(program);
  EXPECT_EQ(find_code(request), ErrorCode::kDuplicateKey);
  EXPECT_EQ(get_answer(request).failed_operation_index, 2);
}

TEST_F(UniqueKeyTest, SwapsValuesBetweenPartitions) {
  const std::string first = allocate_phone({2});
  const std::string second = allocate_phone({0});
  send_program(make_assignment(ids[0], first));
  send_program(make_assignment(ids[2], second));
  Program swap = make_assignment(ids[0], second);
  swap.update("account", {ids[2]}).set("phone", first);
  EXPECT_EQ(find_code(send_program(swap)), ErrorCode::kOk);
  EXPECT_THAT(find_owners(first), ElementsAre(ids[2]));
  EXPECT_THAT(find_owners(second), ElementsAre(ids[0]));
}

TEST_F(UniqueKeyTest, FollowsAnEntryThatTheHintLacksAndRefusesAHintOfAnotherRow) {
  const std::string phone = allocate_phone({2});
  const auto look_up_after_assignment = [&](const std::string& new_phone) {
    const std::string hint = fetch_hint(phone);
    send_program(make_assignment(ids[0], new_phone));
    return send_request(build_request(make_lookup(phone), {}, hint));
  };
  EXPECT_THAT(get_values(look_up_after_assignment(phone)), ElementsAre(ids[0]));
  EXPECT_EQ(find_refusal(look_up_after_assignment(allocate_phone({3}))), RefusalReason::kStaleHint);
  EXPECT_THAT(find_owners(phone), ElementsAre());
}

TEST_F(UniqueKeyTest, RetriesIfTheColumnChangesAfterItsPreRead) {
  const std::string slow_phone = allocate_phone({2});
  const std::string fast_phone = allocate_phone({3});
  hold_messages<Vote>();
  const RequestId slow = send_program(make_assignment(ids[0], slow_phone));
  should_hold = nullptr;
  EXPECT_EQ(find_code(send_program(make_assignment(ids[0], fast_phone))), ErrorCode::kOk);
  release_held_frames();
  run_for(1ms);
  EXPECT_EQ(find_code(slow), ErrorCode::kOk);
  EXPECT_THAT(find_owners(slow_phone), ElementsAre(ids[0]));
  EXPECT_THAT(find_owners(fast_phone), ElementsAre());
}

TEST_F(UniqueKeyTest, RowExpiryDeletesRowsAndTheirEntries) {
  send_schema_change(CreateTable{{.name = "token",
                                  .columns = {{"id"}, {"code"}, {"until", ValueType::kTimestamp}},
                                  .primary_key = {"id"},
                                  .unique_keys = {{"code", {"code"}}},
                                  .expiry_column = "until"}});
  const auto insert_token = [&](std::int64_t id, std::int64_t code, Duration lifetime) {
    const Timestamp until(
        std::chrono::duration_cast<Timestamp::duration>(get_time().time_since_epoch() + lifetime));
    Program program;
    program.insert("token", {id}).set("code", code).set("until", until);
    return find_code(send_program(program));
  };
  for (std::int64_t id = 0; id < 20; ++id) {
    ASSERT_EQ(insert_token(id, id + 100, id < 10 ? 500ms : 1h), ErrorCode::kOk);
  }
  run_for(1100ms);
  for (std::int64_t id = 0; id < 20; ++id) {
    const ErrorCode expected = id < 10 ? ErrorCode::kOk : ErrorCode::kDuplicateKey;
    EXPECT_EQ(insert_token(id + 1000, id + 100, 1h), expected);
    EXPECT_EQ(insert_token(id, id + 2000, 1h), expected);
  }
}

TEST_F(UniqueKeyTest, WriteCommitsAlthoughOthersChangeItsKeyInEveryRound) {
  for (const bool is_planned : {false, true}) {
    Program program = make_assignment(ids[0], allocate_phone({2}));
    if (is_planned) {
      program.update("account", {ids[1]}).set("note", "n");
    }
    // Only the steps of this write are slow. It is the first one to send any.
    std::optional<std::uint64_t> slow_number;
    should_hold = [&](const SentFrame& frame) {
      if (frame.type != ParticipantRequest::kType) {
        return false;
      }
      const std::uint64_t number =
          Decoder(frame.payload).read<ParticipantRequest>().id.attempt.transaction_number;
      slow_number = slow_number.value_or(number);
      return number == slow_number;
    };
    const RequestId write = send_program(program);
    for (int round = 0; round < 20 && !find_code(write); ++round) {
      send_program(make_assignment(ids[0], allocate_phone({3})));
      for (SentFrame& frame : std::exchange(held_frames, {})) {
        deliver_frame(std::move(frame));
      }
      run_for(1ms);
    }
    EXPECT_EQ(find_code(write), ErrorCode::kOk) << is_planned;
    release_held_frames();
    run_for(50ms);
    EXPECT_EQ(count_prepares(), 0);
  }
}

}  // namespace
}  // namespace tessdb::transaction_testing
