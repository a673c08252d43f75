#include "engine/transaction/coordinator/delegated_write.h"

namespace tessdb {

DelegatedWrite::DelegatedWrite(const HomeServices& home, std::uint64_t number,
                               const Handoff& handoff, TransactionRequest&& request)
    : DependentTransaction(home, number, std::move(request)), attempt_id_(handoff.attempt) {
  adopt_attempt(handoff);
}

// The other reasons concern this primary or this attempt's deadline, so the initiator retries.
void DelegatedWrite::refuse(RefusalReason reason, const Status& status) {
  if (reason == RefusalReason::kGroupOffline || reason == RefusalReason::kOverloaded ||
      reason == RefusalReason::kInvalid || reason == RefusalReason::kNotServing) {
    abort_attempt(
        DeciderRefusal{reason, status.get_code(), status.get_message(), environment_.view.number});
  }
  RunningTransaction::refuse(reason, status);
}

bool DelegatedWrite::raise_budget() {
  refuse(RefusalReason::kOverloaded,
         {ErrorCode::kLimitExceeded, "the transaction exceeds the budget of a handoff"});
  return true;
}

bool DelegatedWrite::run_stage() {
  if (!environment_.admit_remote_write(get_age())) {
    refuse(RefusalReason::kNotServing, environment_.write_admission.get_refusal());
    return false;
  }
  if (primary_.log.is_congested()) {
    retry_attempt();
    return false;
  }
  if (!execute_program()) {
    return false;
  }
  const ExecutionOutput& output = environment_.evaluator.get_output();
  if (lacks_rows()) {
    return fetch_rows(output.missing_accesses, StepKind::kPrepare).has_value();
  }
  store_outcome();
  finish_delegated_write(output.write_set.get_view(), output.remote_writes.get_view());
  return false;
}

}  // namespace tessdb
