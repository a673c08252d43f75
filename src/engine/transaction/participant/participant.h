#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "engine/transaction/slices/slice_service.h"

namespace tessdb {

// The participant of two-phase commit at one primary. It never decides a prepare by itself: it
// waits for a Resolution, which StatusPoller asks for, or reads the seal of an offline home.
class Participant {
 public:
  Participant(PrimaryPartition& primary, SliceService& slices)
      : primary_(primary), slices_(slices) {}

  // Votes, or queues the step as a lock waiter.
  void handle_step(const ParticipantRequest& step);
  void handle_resolution(const Resolution& resolution);
  // Precondition: `attempt` has committed, and has no prepare here.
  void acknowledge_decision(const AttemptId& attempt);

  // Resolves the prepares whose home is sealed: with its decision, or else by an abort.
  // `resolve` must pass each resolution on to handle_resolution. Returns false if it had to ask a
  // holder for a decision; the request or its answer may be lost.
  bool resolve_from_seals(absl::FunctionRef<void(const Resolution&)> resolve);

 private:
  // Returns false if this partition cannot run `step` now, or cannot decode it.
  bool bind_step(const ParticipantRequest& step, LocalWork& work);
  // Returns null if the program of `step` is invalid.
  const CompiledProgram* compile_step(const ParticipantRequest& step, LocalWork& work);
  [[nodiscard]] bool could_fill_queues(const ParticipantRequest& step) const;
  [[nodiscard]] bool must_wait_for_catalog(const ParticipantRequest& step) const;
  void run_read(const ParticipantRequest& step, const LocalWork& work);
  void run_prepare(const ParticipantRequest& step, const LocalWork& work);
  // Returns the vote for the last evaluation, valid until the next one.
  Vote build_vote(const ParticipantRequest& step);
  void wait_for_key(const ParticipantRequest& step, std::uint64_t key_hash, bool excludes_others,
                    ByteView ranges = {}, const LockList& locks = {});

  void wait_for_lease(const ParticipantRequest& step, const LeaseTable::Conflict& conflict);
  // The decision's writes go with this partition's prepare at `first_index`.
  void resolve_prepare(const Prepare& prepare, const std::optional<Decision>& decision,
                       std::size_t first_index);

  PrimaryPartition& primary_;
  SliceService& slices_;
  // Set during a step that has only some operations of its request.
  std::shared_ptr<const CompiledProgram> partial_program_;
  std::optional<ProgramPart> part_;
};

// Keeps the strongest lock of each key.
void merge_locks(LockList& locks);
// Returns the strongest lock of each key.
LockList collect_locks(const LocalWork& work, bool allows_exclusive);
// Returns the first lock of `record` for which it must wait.
std::optional<Lock> find_blocked_lock(const PrimaryPartition& primary, const PrepareRecord& record);

// Tells the coordinator that `step` was not evaluated.
void decline_step(WorkerEnvironment& environment, const ParticipantRequest& step,
                  VoteKind kind = VoteKind::kRetry);

}  // namespace tessdb
