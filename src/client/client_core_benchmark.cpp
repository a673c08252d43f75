// The core's CPU time for each transaction, without system calls. The argument is the number of
// pending transactions. The mix is 30% reads by unique key, 15% other reads and 55% writes.

#include <benchmark/benchmark.h>

#include <random>

#include "client/test_cluster.h"

namespace tessdb {
namespace {

constexpr std::int64_t kKeyCount = 500'000;

class EchoCluster final : public ScriptedCluster {
 public:
  EchoCluster() : ScriptedCluster({.max_pending_per_partition = SIZE_MAX, .max_batch_delay = 0s}) {
    client->list_tables_async([](const auto& /*tables*/) {});
    run_for();
  }

  void run_transactions(std::int64_t count) {
    for (pending_count_ = 0; pending_count_ < count; ++pending_count_) {
      start_transaction();
    }
    for (client->poll(now); pending_count_ > 0; client->poll(now)) {
      answer_requests();
    }
  }

 private:
  void start_transaction() {
    const auto key = static_cast<std::int64_t>(random_() % kKeyCount);
    const auto percentile = random_() % 100;
    const auto count_result = [this](const TransactionResult& result) {
      TESSDB_CHECK(result.is_ok());
      --pending_count_;
    };
    if (percentile < 30) {
      client->execute_async(unique_read_, {std::to_string(key)}, {}, count_result);
    } else {
      client->execute_async(percentile < 45 ? read_ : debit_, {key}, {}, count_result);
    }
  }

  void answer_requests() {
    for (auto& [worker, requests] : send_buffers_) {
      Buffer& replies = replies_[worker];
      replies.clear();
      for (ByteView bytes = requests.get_view(); const auto frame = consume_frame(bytes);) {
        append_reply(replies, *frame);
      }
      requests.clear();
      for (ByteView bytes = replies.get_view(); const auto frame = consume_frame(bytes);) {
        client->handle_message({.sender = worker, .type = frame->type, .payload = frame->payload},
                               now);
      }
    }
  }

  void append_reply(Buffer& output, const Frame& request) const {
    const auto request_id = Decoder(request.payload).read<RequestId>();
    if (request.type == ExecuteRequest::kType) {
      append_frame(output, ExecuteReply{.request_id = request_id, .results = {results_}});
    } else if (request.type == HintRequest::kType) {
      append_frame(output, HintReply{request_id, {request.payload.substr(0, 8)}});
    } else if (request.type == Ping::kType) {
      append_frame(output, Pong{});
    }
  }

  const PreparedTransaction unique_read_ = make_balance_read(select_by_phone());
  const PreparedTransaction read_ = make_balance_read();
  const PreparedTransaction debit_ = make_debit();
  const std::string results_ = encode_result(1);
  std::minstd_rand random_;
  std::int64_t pending_count_ = 0;
  std::map<Endpoint, Buffer> replies_;
};

void execute_transactions(benchmark::State& state) {
  EchoCluster cluster;
  // Fills the hint cache, and scatters the pooled objects as a long run does.
  for (std::int64_t count = 0; count < 4 * kKeyCount; count += state.range(0)) {
    cluster.run_transactions(state.range(0));
  }
  while (state.KeepRunningBatch(state.range(0))) {
    cluster.run_transactions(state.range(0));
  }
}

BENCHMARK(execute_transactions)->Arg(256)->Arg(4096)->Arg(131072)->Iterations(2'000'000);

}  // namespace
}  // namespace tessdb
