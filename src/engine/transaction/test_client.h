#pragma once

// A client of TestCluster that builds requests and never retries, and a table of accounts.

#include "engine/program/bound_program.h"
#include "engine/program/change_request.h"
#include "engine/transaction/test_cluster.h"
#include "tessdb/result_set.h"

namespace tessdb::transaction_testing {

// An ExecuteRequest that owns its bytes.
struct TestRequest {
  [[nodiscard]] ExecuteRequest get_message() const {
    ExecuteRequest message = fields;
    message.inline_program = program;
    message.hints = hints;
    message.read_set = read_set;
    message.parameters = {parameters};
    return message;
  }

  ExecuteRequest fields;
  std::string program;
  std::string parameters;
  std::string hints;
  std::string read_set;
};

inline TableSchema make_account_schema() {
  return {.name = "account",
          .columns = {{"id"}, {"balance"}, {"phone", ValueType::kText}, {"note", ValueType::kText}},
          .primary_key = {"id"},
          .unique_keys = {{"phone", {"phone"}}}};
}

inline Program make_insert(std::int64_t id, std::int64_t balance, const Value& phone = {}) {
  Program program;
  program.insert("account", {id}).set("balance", balance).set("phone", phone);
  return program;
}

// Returns the new balance.
inline Program make_debit(const Expression& id, std::int64_t amount) {
  Program program;
  program.update("account", {id})
      .abort_unless(column("balance") >= amount)
      .set("balance", column("balance") - amount)
      .returning_columns({"balance"});
  return program;
}

// The home is the partition of `source`.
inline Program make_transfer(const Expression& source, const Expression& destination,
                             std::int64_t amount) {
  Program program = make_debit(source, amount);
  program.update("account", {destination})
      .abort_unless(row_exists())
      .set("balance", column("balance") + amount);
  return program;
}

// The partition of `first` hands the write to that of `second`, which alone can compute the key
// `third`. Precondition: the first two balances are 100.
inline Program make_chained_update(std::int64_t first, std::int64_t second, std::int64_t third) {
  Program program;
  const Expression first_balance = program.read("account", {first}).get_column("balance");
  const auto decided = program.update("account", {first_balance - 100 + second}).set("note", "a");
  program.update("account", {decided.get_column("balance") - 100 + third}).set("note", "b");
  return program;
}

inline Program make_read(const std::vector<Expression>& ids,
                         const std::string& column_name = "balance") {
  Program program;
  for (const Expression& id : ids) {
    program.read("account", {id}).returning_columns({column_name});
  }
  return program;
}

class TestClient {
 public:
  explicit TestClient(TestCluster& cluster) : cluster_(cluster) {}

  // Routes `program` with the catalog of partition 0. A write gets the next ID of its home.
  TestRequest build_request(const Program& program, const std::vector<ValueView>& parameters = {},
                            const std::string& hints = {}) {
    Buffer encoded_parameters;
    encode_parameters(encoded_parameters, parameters);
    TestRequest request{
        {}, encode_to_string(program), std::string(encoded_parameters.get_view()), hints};
    const auto compiled = compile_program(program, cluster_.get_state({0}).get_catalog());
    TESSDB_CHECK(compiled.is_ok(), "{}", compiled.get_status());
    BoundProgram bound;
    const Status status =
        bound.bind(**compiled, request.parameters, hints, cluster_.get_topology());
    TESSDB_CHECK(status.is_ok(), "{}", status);
    request.fields.header = make_header(bound.get_home());
    request.fields.schema_version = (*compiled)->get_schema_version();
    if (!(*compiled)->is_read_only) {
      request.fields.mode = ExecuteMode::kWrite;
      request.fields.identity = allocate_identity(bound.get_home());
    }
    return request;
  }

  static RequestHeader make_header(PartitionId partition) { return {0, partition, 10'000}; }
  WriteIdentity allocate_identity(PartitionId home) { return {session, next_sequences_[home]++}; }

  // Sends `request` under a new request ID, by default to its primary, and runs the cluster.
  template <typename M>
  RequestId send_request(M request, const TestNode* receiver = nullptr) {
    request.header.request_id = ++last_request_id_;
    const TestNode& node =
        receiver != nullptr ? *receiver : cluster_.get_primary(request.header.partition);
    cluster_.deliver_frame({kClient, node.endpoint, M::kType, encode_to_string(request)}, role);
    cluster_.run_until_idle();
    return last_request_id_;
  }
  RequestId send_request(const TestRequest& request) { return send_request(request.get_message()); }
  RequestId send_program(const Program& program) { return send_request(build_request(program)); }
  RequestId send_schema_change(const CatalogChange& change, PartitionId home = {0}) {
    return send_request(SchemaChangeRequest{
        make_header(home), allocate_identity(home), {encode_to_string(change)}});
  }

  RequestId send_checked_change(const CatalogChange& change, const ChangeOptions& options) {
    return send_request(SchemaChangeRequest{
        make_header({0}), allocate_identity({0}), {encode_to_string(change, options)}});
  }

  // The result points into the cluster's client_frames.
  template <typename M>
  [[nodiscard]] std::optional<M> find_answer(RequestId request_id) const {
    for (const SentFrame& frame : cluster_.client_frames) {
      if (frame.type == M::kType && Decoder(frame.payload).read<RequestId>() == request_id) {
        return decode<M>(frame.payload);
      }
    }
    return std::nullopt;
  }
  // Throws if the request has no answer of type M.
  template <typename M = ExecuteReply>
  [[nodiscard]] M get_answer(RequestId request_id) const {
    return find_answer<M>(request_id).value();
  }
  // Both return std::nullopt if the request has no such answer.
  [[nodiscard]] std::optional<ErrorCode> find_code(RequestId request_id) const {
    const auto reply = find_answer<ExecuteReply>(request_id);
    return reply ? std::optional(reply->status.get_code()) : std::nullopt;
  }
  [[nodiscard]] std::optional<RefusalReason> find_refusal(RequestId request_id) const {
    const auto refusal = find_answer<Refusal>(request_id);
    return refusal ? std::optional(refusal->reason) : std::nullopt;
  }

  // Returns the int64 values of all rows of all operations.
  static std::vector<std::int64_t> parse_values(ByteView results) {
    ResultSet result_set;
    TESSDB_CHECK(result_set.parse(results).is_ok());
    std::vector<std::int64_t> values;
    for (const OperationResult& result : result_set) {
      for (const ResultRow& row : result.get_rows()) {
        std::transform(row.begin(), row.end(), std::back_inserter(values),
                       std::mem_fn(&ValueView::get_int64));
      }
    }
    return values;
  }
  [[nodiscard]] std::vector<std::int64_t> get_values(RequestId request_id) const {
    return parse_values(get_answer(request_id).results.bytes);
  }

  // Returns an account ID of `partition` that no earlier call returned.
  std::int64_t allocate_key(PartitionId partition) {
    while (build_request(make_read({++last_key_})).fields.header.partition != partition) {
    }
    return last_key_;
  }

  SessionId session{{1, 1}, 42};
  Role role = Role::kAdmin;

 private:
  TestCluster& cluster_;
  RequestId last_request_id_ = 0;
  std::map<PartitionId, std::uint32_t> next_sequences_;
  std::int64_t last_key_ = 0;
};

// A cluster of 4 partitions. Account ids[p] is in partition p and has a balance of 100.
struct AccountCluster : TestCluster, TestClient {
  explicit AccountCluster(const TransactionSettings& settings = {})
      : TestCluster(settings), TestClient(static_cast<TestCluster&>(*this)) {
    TESSDB_CHECK(find_code(send_schema_change(CreateTable{make_account_schema()})) ==
                 ErrorCode::kOk);
    for (PartitionId partition; partition.value < ids.size(); ++partition.value) {
      ids[partition.value] = allocate_key(partition);
      TESSDB_CHECK(find_code(send_program(make_insert(ids[partition.value], 100))) ==
                   ErrorCode::kOk);
    }
  }

  std::vector<std::int64_t> read_balances() {
    return get_values(send_program(make_read({ids.begin(), ids.end()})));
  }
  std::size_t count_prepares() {
    std::size_t count = 0;
    for (PartitionId partition; partition.value < ids.size(); ++partition.value) {
      count += get_state(partition).get_open_prepares().size();
    }
    return count;
  }
  template <typename M>
  void hold_messages() {
    should_hold = [](const SentFrame& frame) { return frame.type == M::kType; };
  }
  void announce_epoch(std::uint64_t announced, std::uint64_t durable = 0) {
    broadcast_message(EpochUpdate{{1, announced}, {1, durable}, {1, durable}});
    run_until_idle();
  }

  std::array<std::int64_t, 4> ids{};
};

}  // namespace tessdb::transaction_testing
