#include "testing/history/discarded_history.h"

#include <map>

#include "protocol/session_owner.h"

namespace tessdb::history {

History remove_revoked_answers(History history, Timestamp discard_time) {
  std::erase_if(history.operations, [&](const Operation& operation) {
    return operation.answer != Answer::kNone && operation.start_time < discard_time;
  });
  std::map<Epoch, Answer> revoked_epochs;
  for (const Operation& query : history.operations) {
    if (query.answer == Answer::kLost || query.answer == Answer::kUnknown) {
      revoked_epochs[query.epoch] = query.answer;
    }
  }
  Timestamp fork_time = kNoCompletion;
  std::uint32_t fork_generation = 0;
  for (const Operation& operation : history.operations) {
    if (const auto revoked = revoked_epochs.find(operation.epoch);
        revoked != revoked_epochs.end() && revoked->second == Answer::kUnknown) {
      fork_time = std::min(fork_time, operation.start_time);
      fork_generation = operation.epoch.generation;
    }
  }
  std::erase_if(history.operations, [&](const Operation& operation) {
    return operation.answer == Answer::kNone && operation.transaction_id == TransactionId{} &&
           revoked_epochs.contains(operation.epoch);
  });
  for (Operation& write : history.operations) {
    // The recorder keeps no epoch of a conflict.
    if (write.completion == Completion::kFailed && write.end_time > fork_time &&
        fork_generation != 0 &&
        get_opening_epoch(write.transaction_id.session).generation == fork_generation) {
      write.completion = Completion::kUnknown;
    }
    const auto revoked = revoked_epochs.find(write.epoch);
    if (write.answer != Answer::kNone || revoked == revoked_epochs.end()) {
      continue;
    }
    write.reads.clear();
    write.absent_alias = write.duplicate_alias = 0;
    write.is_durable = false;
    if (revoked->second == Answer::kUnknown) {
      write.completion = Completion::kUnknown;
      write.epoch = {};
    }
  }
  return history;
}

}  // namespace tessdb::history
