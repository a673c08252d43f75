#include "benchmarks/valkey_bench/driver.h"

namespace tessdb::bench::valkey {
namespace {

using enum telco::TransactionType;

void exit_on_error(const Status& status) {
  if (!status.is_ok()) {
    fmt::print(stderr, "error: {}\n", status.get_message());
    std::quick_exit(1);
  }
}

}  // namespace

ValkeyDriver::ValkeyDriver(const Keyspace& keyspace, DriverOptions options, Random& random,
                           Recorder& recorder)
    : keyspace_(keyspace),
      options_(options),
      random_(random),
      recorder_(recorder),
      generator_(keyspace.get_population(), options.zipf_exponent, /*second_zipf_exponent=*/0),
      queues_(keyspace.get_primary_ports().size()) {
  for (std::size_t shard = 0; shard < queues_.size(); ++shard) {
    for (std::size_t index = 0; index <= options.wait_connection_count; ++index) {
      open_pipeline(queues_[shard][index > 0], keyspace.get_primary_ports()[shard], index > 0);
    }
  }
}

void ValkeyDriver::open_pipeline(SendQueue& queue, std::uint16_t port, bool ends_with_wait) {
  Result<Connection> connection = Connection::open(port);
  exit_on_error(connection.get_status());
  Pipeline& pipeline =
      queue.pipelines.emplace_back(Pipeline{std::move(*connection), ends_with_wait});
  epoll_event event{.events = EPOLLIN, .data = {.ptr = &pipeline}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, pipeline.connection.get_descriptor(), &event) != 0) {
    exit_on_error(make_system_error("watch", "a connection"));
  }
}

void ValkeyDriver::start_transaction(TimePoint scheduled_time) {
  ++pending_count_;
  Step step{generator_.draw_request(scheduled_time, random_)};
  if (step.request.type == kReadBalances) {
    step.parallel_verdict = std::make_shared<Verdict>(Verdict::kRightAnswer);
    enqueue_step(step);
    step.is_second = true;
  }
  enqueue_step(step);
}

void ValkeyDriver::enqueue_step(const Step& step) {
  const bool needs_wait = step.is_write() && options_.wait_connection_count > 0;
  queues_[step.get_shard(keyspace_)][needs_wait].steps.push_back(step);
}

void ValkeyDriver::poll(TimePoint /*deadline*/) {
  const TimePoint now = std::chrono::steady_clock::now();
  for (auto& shard_queues : queues_) {
    for (SendQueue& queue : shard_queues) {
      flush_queue(queue, now);
    }
  }
  std::array<epoll_event, 64> events;
  const int event_count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
  for (int index = 0; index < event_count; ++index) {
    receive_replies(*static_cast<Pipeline*>(events[index].data.ptr));
  }
}

void ValkeyDriver::flush_queue(SendQueue& queue, TimePoint now) {
  for (Pipeline& pipeline : queue.pipelines) {
    const bool is_blocked = pipeline.ends_with_wait && !pipeline.steps.empty();
    if (now >= queue.flush_time && !queue.steps.empty() && !is_blocked) {
      for (Step& step : queue.steps) {
        step.add_command(pipeline.connection, random_);
        pipeline.steps.push_back({std::move(step)});
      }
      if (pipeline.ends_with_wait) {
        pipeline.connection.add_command({"WAIT", "1", "0"});
      }
      queue.steps.clear();
      queue.flush_time = now + options_.flush_interval;
    }
    exit_on_error(pipeline.connection.send_commands(/*may_block=*/false));
  }
}

void ValkeyDriver::receive_replies(Pipeline& pipeline) {
  exit_on_error(pipeline.connection.receive_replies(/*may_block=*/false));
  const TimePoint now = std::chrono::steady_clock::now();
  while (const std::optional<Reply> reply = pipeline.connection.take_next_reply()) {
    const bool is_wait_reply = pipeline.answered_count == pipeline.steps.size();
    if (reply->is_error) {
      recorder_.record_failure("valkey_error", reply->values[0]);
    } else if (!is_wait_reply) {
      SentStep& sent = pipeline.steps[pipeline.answered_count];
      sent.verdict =
          sent.step.is_answer_right(*reply) ? Verdict::kRightAnswer : Verdict::kWrongAnswer;
      sent.is_rejected = reply->values[0] == kRejection;
    }
    pipeline.answered_count += !is_wait_reply;
    while (pipeline.answered_count > 0 && (is_wait_reply || !pipeline.ends_with_wait)) {
      complete_step(pipeline.steps.front(), now);
      pipeline.steps.pop_front();
      --pipeline.answered_count;
    }
  }
}

void ValkeyDriver::complete_step(const SentStep& sent, TimePoint now) {
  const telco::Request& request = sent.step.request;
  Verdict verdict = sent.verdict;
  const bool has_succeeded = verdict == Verdict::kRightAnswer && !sent.is_rejected;
  if (const std::shared_ptr<Verdict>& parallel_verdict = sent.step.parallel_verdict) {
    verdict = *parallel_verdict = std::max(*parallel_verdict, verdict);
    if (parallel_verdict.use_count() > 1) {
      return;
    }
  } else if (has_succeeded && request.type == kReserveCredit) {
    generator_.open_session(request, request.amount, /*generation=*/0);
  } else if (has_succeeded && !sent.step.is_second &&
             (request.type == kRouteCall || request.type == kTransferCredit)) {
    enqueue_step({.request = request, .is_second = true});
    return;
  }
  --pending_count_;
  recorder_.record_transaction(static_cast<std::size_t>(request.type), request.scheduled_time, now,
                               verdict);
}

}  // namespace tessdb::bench::valkey
