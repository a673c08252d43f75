#include "client/call_scheduler.h"

#include "client/client_components.h"

namespace tessdb {
namespace {

static_assert(sizeof(ProgramCall) <= Request::kPrefetchedSize);

constexpr std::size_t kMaxFreeCallCount = 32768;
// A shorter sleep costs more than the system calls that it saves.
constexpr Duration kMinBatchDelay = 50us;

}  // namespace

CallScheduler::~CallScheduler() {
  all_calls_.clear_and_dispose(std::default_delete<ProgramCall>());
}

ProgramCall& CallScheduler::acquire_call() {
  if (free_calls_.empty()) {
    all_calls_.push_back(*std::make_unique<ProgramCall>(client_).release());
    return all_calls_.back();
  }
  if (free_calls_.size() > Request::kPrefetchDistance) {
    free_calls_.rbegin()[Request::kPrefetchDistance]->prefetch();
  }
  ProgramCall& call = *free_calls_.back();
  free_calls_.pop_back();
  return call;
}

void CallScheduler::recycle(ProgramCall& call) {
  if (free_calls_.size() < kMaxFreeCallCount && call.is_reusable()) {
    free_calls_.push_back(&call);
  } else {
    all_calls_.erase_and_dispose(all_calls_.iterator_to(call), std::default_delete<ProgramCall>());
  }
}

TimePoint CallScheduler::get_next_batch_time() const {
  if (queued_calls_.empty()) {
    return kNever;
  }
  const ClientOptions& options = client_.context.options;
  const Duration delay =
      std::min(options.max_batch_delay,
               options.batch_delay_per_request * client_.router.get_unanswered_count());
  return delay < kMinBatchDelay ? client_.context.now : last_batch_time_ + delay;
}

void CallScheduler::run_batch() {
  last_batch_time_ = client_.context.now;
  client_.group_confirmer.start_batch(client_.read_confirmer.start_batch(), queued_calls_.size());
  client_.hint_prefetcher.prefetch_all();
  running_batch_.swap(queued_calls_);
  for (std::size_t index = 0; index < running_batch_.size(); ++index) {
    if (index + Request::kPrefetchDistance < running_batch_.size()) {
      running_batch_[index + Request::kPrefetchDistance]->prefetch();
    }
    running_batch_[index]->resume();
  }
  running_batch_.clear();
  client_.group_confirmer.finish_batch();
}

}  // namespace tessdb
