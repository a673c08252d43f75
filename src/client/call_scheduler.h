#pragma once

#include <boost/intrusive/list.hpp>
#include <vector>

#include "client/program_call.h"

namespace tessdb {

// Owns the ProgramCalls and starts them in batches, so that many share one system call and packet
// for each worker. The delay between batches grows with the number of unanswered requests.
class CallScheduler {
 public:
  explicit CallScheduler(ClientComponents& client) : client_(client) {}
  CallScheduler(const CallScheduler&) = delete;
  CallScheduler& operator=(const CallScheduler&) = delete;
  ~CallScheduler();

  ProgramCall& acquire_call();
  void recycle(ProgramCall& call);

  // Resumes `call` with the next batch.
  void enqueue(ProgramCall& call) { queued_calls_.push_back(&call); }
  // Returns kNever if no call is queued.
  [[nodiscard]] TimePoint get_next_batch_time() const;
  void run_batch();

 private:
  ClientComponents& client_;
  boost::intrusive::list<ProgramCall> all_calls_;  // Owns its elements.
  std::vector<ProgramCall*> free_calls_;
  std::vector<ProgramCall*> queued_calls_;
  std::vector<ProgramCall*> running_batch_;
  TimePoint last_batch_time_{};
};

}  // namespace tessdb
