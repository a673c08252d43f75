// The CPU cost of transactions without sockets: primaries, backups and the test network together.

#include <benchmark/benchmark.h>
#include <spdlog/spdlog.h>

#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

constexpr std::size_t kBatchSize = 64;
constexpr PartitionId kHome{0};

// `program` gets an account of the home and, if `is_remote`, one of another group as parameters.
void run_batches(benchmark::State& state, const Program& program, bool is_remote) {
  spdlog::set_level(spdlog::level::off);
  AccountCluster cluster;
  std::vector<TestRequest> requests;
  while (requests.size() < kBatchSize) {
    std::vector<ValueView> ids = {cluster.allocate_key(kHome)};
    if (is_remote) {
      ids.emplace_back(cluster.allocate_key({2}));
    }
    for (const ValueView id : ids) {
      cluster.send_program(make_insert(id.get_int64(), std::int64_t{1} << 40));
    }
    requests.push_back(cluster.build_request(program, ids));
  }
  const Endpoint home = cluster.get_primary(kHome).endpoint;
  cluster.deliver_frame({kClient, home, RegisterProgram::kType,
                         encode_to_string(RegisterProgram{1, {requests[0].program}})});
  Buffer payload;
  while (state.KeepRunningBatch(kBatchSize)) {
    cluster.client_frames.clear();
    for (const TestRequest& request : requests) {
      ExecuteRequest message = request.get_message();
      message.program_id = 1;
      message.inline_program = {};
      if (message.identity) {
        WriteIdentity identity = cluster.allocate_identity(kHome);
        identity.acknowledged_below = identity.sequence - kBatchSize;
        message.identity = identity;
      }
      payload.clear();
      encode(payload, message);
      cluster.deliver_frame(
          {kClient, home, ExecuteRequest::kType, std::string(payload.get_view())});
    }
    cluster.run_for(1ms);
    TESSDB_CHECK(cluster.client_frames.size() == kBatchSize &&
                 cluster.find_code(0) == ErrorCode::kOk);
  }
}

BENCHMARK_CAPTURE(run_batches, read, make_read({parameter(0)}), false);
BENCHMARK_CAPTURE(run_batches, debit, make_debit(parameter(0), 1), false);
BENCHMARK_CAPTURE(run_batches, read_two_partitions, make_read({parameter(0), parameter(1)}), true);
BENCHMARK_CAPTURE(run_batches, transfer, make_transfer(parameter(0), parameter(1), 1), true);

}  // namespace
}  // namespace tessdb::transaction_testing
