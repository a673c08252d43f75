#pragma once

#include <array>
#include <span>
#include <vector>

#include "benchmarks/bench/client_set.h"
#include "benchmarks/load_generator/open_loop.h"

namespace tessdb::bench {

struct DriverContext {
  std::size_t thread_index;
  Duration timeout;
  ClientSet& clients;
  Random& random;
  Recorder& recorder;
};

// Tracks the pending transactions of a workload, and records their latencies and verdicts.
// `Request` holds what the workload needs to check an answer. It has the members `type` (an
// enumeration), `scheduled_time` and `groups`, and a to_string overload.
template <typename Request>
class WorkloadDriver : public Driver {
 public:
  explicit WorkloadDriver(const DriverContext& context) : context_(context) {}
  ~WorkloadDriver() override {
    requests_.clear();
    context_.clients.close_clients();
  }

  void poll(TimePoint deadline) final {
    context_.clients.poll(deadline);
    record_completions();
  }
  [[nodiscard]] std::size_t get_pending_count() const final {
    return requests_.size() - free_indexes_.size();
  }

 protected:
  // Returns the verdict on `result`, or std::nullopt if it continued the transaction with
  // `execute`.
  virtual std::optional<Verdict> check_result(const Request& request,
                                              const TransactionResult& result) = 0;

  // Called for a transaction that may have committed, or that committed without results.
  virtual void record_unknown_outcome(const Request& /*request*/,
                                      const TransactionResult& /*result*/) {}

  [[nodiscard]] auto get_only_type() const {
    using Type = decltype(Request::type);
    return only_type_index_ ? std::optional(static_cast<Type>(*only_type_index_)) : std::nullopt;
  }

  void execute(const Request& request, const PreparedTransaction& transaction,
               Parameters parameters) {
    context_.clients.choose_client().execute_async(transaction, parameters, get_options(request),
                                                   track_request(request));
  }

  // The timeout is what remains of that of `request`. The result is valid until the next call.
  const TransactionOptions& get_options(const Request& request) {
    const Duration age = std::max<Duration>(last_result_time_ - request.scheduled_time, 0s);
    options_.timeout = std::max<Duration>(context_.timeout - age, 1us);
    return options_;
  }

  // Counts `request` as pending until the returned callback receives its result.
  TransactionCallback track_request(const Request& request) {
    if (free_indexes_.empty()) {
      free_indexes_.push_back(requests_.size());
      requests_.emplace_back();
    }
    const std::uint32_t index = free_indexes_.back();
    free_indexes_.pop_back();
    requests_[index] = request;
    return [this, index](const TransactionResult& result) { handle_result(index, result); };
  }

  static Verdict judge_answer(bool is_right) {
    return is_right ? Verdict::kRightAnswer : Verdict::kWrongAnswer;
  }

  // For an error that the workload does not expect: one that depends on the rows is a wrong answer.
  static Verdict judge_error(ErrorCode code) {
    switch (code) {
      case ErrorCode::kOutcomeUnknown:
        return Verdict::kUnknownOutcome;
      case ErrorCode::kConditionFailed:
      case ErrorCode::kDuplicateKey:
      case ErrorCode::kNullViolation:
      case ErrorCode::kOverflow:
        return Verdict::kWrongAnswer;
      default:
        return Verdict::kError;
    }
  }

  const DriverContext context_;

 private:
  struct Completion {
    TimePoint scheduled_time;
    std::uint8_t type_index;
    Verdict verdict;
    std::optional<TouchedGroups> groups;
  };
  // One clock read, after the last of them, ends the latency of this many transactions.
  static constexpr std::size_t kMaxCompletionCount = 32;

  void handle_result(std::uint32_t index, const TransactionResult& result) {
    if (requests_.empty()) {
      return;  // The destructor cancels the transactions that were recorded as dropped.
    }
    const Request request = requests_[index];
    free_indexes_.push_back(index);
    const std::optional<Verdict> verdict = result.is_ok() && !result.has_results()
                                               ? Verdict::kUnknownOutcome
                                               : check_result(request, result);
    if (!verdict) {
      return;
    }
    if (*verdict == Verdict::kUnknownOutcome) {
      record_unknown_outcome(request, result);
    }
    Completion& completion = completions_[completion_count_++];
    completion.scheduled_time = request.scheduled_time;
    completion.type_index = static_cast<std::uint8_t>(request.type);
    completion.verdict = *verdict;
    completion.groups = request.groups;
    if (completion_count_ == kMaxCompletionCount) {
      record_completions();
    }
    if (*verdict == Verdict::kWrongAnswer) {
      context_.recorder.record_failure(
          "wrong_answer", to_string(request) + " returned " + to_string(result.get_status()));
    } else if (*verdict != Verdict::kRightAnswer) {
      context_.recorder.record_failure(to_string(result.get_code()),
                                       result.get_status().get_message());
    } else if (result.is_ok() && result.get_id()) {
      context_.recorder.record_commit_epoch(result.get_epoch());
      if (last_result_time_ >= next_sample_time_) {
        sample_durable_latency(result.get_epoch());
      }
    }
  }

  void record_completions() {
    last_result_time_ = std::chrono::steady_clock::now();
    for (const Completion& completion :
         std::span(completions_).first(std::exchange(completion_count_, 0))) {
      context_.recorder.record_transaction(completion.type_index, completion.scheduled_time,
                                           last_result_time_, completion.verdict,
                                           completion.groups);
    }
  }

  void sample_durable_latency(Epoch commit_epoch) {
    constexpr Duration kSampleInterval = 13ms;  // Shares no factor with the epoch interval.
    next_sample_time_ = last_result_time_ + kSampleInterval;
    context_.clients.get_client(0).wait_until_durable_async(
        commit_epoch, [this, commit_time = std::chrono::steady_clock::now()](const Status& status) {
          if (status.is_ok()) {
            context_.recorder.record_durable_latency(std::chrono::steady_clock::now() -
                                                     commit_time);
          }
        });
  }

  std::vector<Request> requests_;
  std::vector<std::uint32_t> free_indexes_;
  std::array<Completion, kMaxCompletionCount> completions_{};
  std::size_t completion_count_ = 0;
  TransactionOptions options_;
  TimePoint next_sample_time_ = context_.thread_index == 0 ? TimePoint() : kNever;
  TimePoint last_result_time_;  // Stands in for the current time, to save a clock read.
};

}  // namespace tessdb::bench
