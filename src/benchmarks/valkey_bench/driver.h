#pragma once

#include <sys/epoll.h>

#include <deque>

#include "benchmarks/load_generator/open_loop.h"
#include "benchmarks/valkey_bench/steps.h"

namespace tessdb::bench::valkey {

struct DriverOptions {
  double zipf_exponent = 0.9;
  Duration flush_interval{};  // For each shard.
  // WAIT blocks its connection, so each batch of writes takes one of these additional connections
  // and ends with WAIT 1. With 0, replication is asynchronous.
  std::size_t wait_connection_count = 2;
};

// Runs the telco workload against Valkey Cluster on one thread. It busy-polls, which gave Valkey
// its best result. A lost connection ends the program.
class ValkeyDriver final : public Driver {
 public:
  ValkeyDriver(const Keyspace& keyspace, DriverOptions options, Random& random, Recorder& recorder);

  void start_transaction(TimePoint scheduled_time) override;
  void poll(TimePoint deadline) override;
  [[nodiscard]] std::size_t get_pending_count() const override { return pending_count_; }

 private:
  struct SentStep {
    Step step;
    Verdict verdict = Verdict::kError;
    bool is_rejected = false;
  };

  struct Pipeline {
    Connection connection;
    bool ends_with_wait = false;
    std::deque<SentStep> steps{};
    std::size_t answered_count = 0;  // Steps that have their reply and await that of WAIT.
  };

  // The queue of one shard for the steps that need WAIT, or for those that do not.
  struct SendQueue {
    std::vector<Step> steps;
    std::deque<Pipeline> pipelines;
    TimePoint flush_time;
  };

  void open_pipeline(SendQueue& queue, std::uint16_t port, bool ends_with_wait);
  void enqueue_step(const Step& step);
  void flush_queue(SendQueue& queue, TimePoint now);
  void receive_replies(Pipeline& pipeline);
  void complete_step(const SentStep& sent, TimePoint now);

  const Keyspace& keyspace_;
  const DriverOptions options_;
  Random& random_;
  Recorder& recorder_;
  telco::RequestGenerator generator_;
  FileDescriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  std::vector<std::array<SendQueue, 2>> queues_;  // Indexed by shard, and by the need for WAIT.
  std::size_t pending_count_ = 0;
};

}  // namespace tessdb::bench::valkey
