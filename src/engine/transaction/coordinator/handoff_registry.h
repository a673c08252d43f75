#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "engine/transaction/primary_partition.h"

namespace tessdb {

// `position` is the initiator's last one, in its current term.
constexpr AttemptId make_handoff_attempt(PartitionId decider, Term decider_term,
                                         PartitionId initiator, LogPosition position) {
  return {decider, decider_term, make_row_version(position), 0, initiator};
}

// What one primary knows about the attempts that it has handed off or received. A received attempt
// must run at most once, and never after a participant was told that it aborted. The attempts of
// one initiator have ascending numbers, so one watermark for each initiator enforces both. A new
// primary has no watermarks, so it runs no attempt that names an earlier term.
class HandoffRegistry {
 public:
  explicit HandoffRegistry(const PrimaryPartition& primary)
      : primary_(primary),
        first_term_(primary.log.get_term()),
        peers_(primary.environment.topology.get_partition_count()) {}

  // Maps an attempt to the number of the transaction that runs it or waits for its decision.
  void add_attempt(const AttemptId& attempt, std::uint64_t number) { numbers_[attempt] = number; }
  void remove_attempt(const AttemptId& attempt) { numbers_.erase(attempt); }
  [[nodiscard]] std::optional<std::uint64_t> find_number(const AttemptId& attempt) const;

  // Returns true if this primary could still run `attempt`, now or in a later term.
  [[nodiscard]] bool is_open(const AttemptId& attempt) const;
  // Ends is_open for `attempt` and all earlier ones of its initiator.
  void close_attempt(const AttemptId& attempt);

  // For an initiator. Returns true unless the decider has been sent this program in its term.
  bool record_program(const AttemptId& attempt, std::uint64_t program_key);

  // For a decider. Returns the program of `handoff`, or nullptr if it is unknown.
  InternedProgram* find_program(const Handoff& handoff, const ExecuteRequest& request);

  // Keeps a vote that has overtaken its Handoff.
  void add_early_vote(const Vote& vote);
  // Returns encoded Votes.
  Buffer take_early_votes(const AttemptId& attempt);

 private:
  struct Peer {
    std::uint64_t closed_number = 0;  // As an initiator.
    // As a decider.
    Term program_term;
    absl::InlinedVector<std::uint64_t, 8> program_keys;
  };

  using VoteMap = boost::unordered_flat_map<AttemptId, Buffer>;

  const PrimaryPartition& primary_;
  const Term first_term_;
  boost::unordered_flat_map<AttemptId, std::uint64_t> numbers_;
  std::vector<Peer> peers_;  // Indexed by PartitionId.
  boost::unordered_flat_map<std::uint64_t, ProgramPointer> programs_by_key_;
  // Losing a vote only restarts its attempt, so the older map is discarded at each rotation.
  VoteMap early_votes_;
  VoteMap older_early_votes_;
  TimePoint next_rotation_time_;
};

}  // namespace tessdb
