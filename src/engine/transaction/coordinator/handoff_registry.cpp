#include "engine/transaction/coordinator/handoff_registry.h"

namespace tessdb {
namespace {

constexpr std::size_t kMaxSentProgramCount = 32;
constexpr Duration kEarlyVoteRetention = 1s;

}  // namespace

std::optional<std::uint64_t> HandoffRegistry::find_number(const AttemptId& attempt) const {
  const auto entry = numbers_.find(attempt);
  return entry == numbers_.end() ? std::nullopt : std::optional(entry->second);
}

bool HandoffRegistry::is_open(const AttemptId& attempt) const {
  const std::size_t initiator = attempt.initiator.value().value;
  return attempt.term >= first_term_ && initiator < peers_.size() &&
         attempt.transaction_number > peers_[initiator].closed_number;
}

void HandoffRegistry::close_attempt(const AttemptId& attempt) {
  std::uint64_t& closed_number = peers_.at(attempt.initiator.value().value).closed_number;
  closed_number = std::max(closed_number, attempt.transaction_number);
}

bool HandoffRegistry::record_program(const AttemptId& attempt, std::uint64_t program_key) {
  Peer& peer = peers_[attempt.decider.value];
  if (std::exchange(peer.program_term, attempt.term) != attempt.term ||
      peer.program_keys.size() > kMaxSentProgramCount) {
    peer.program_keys.clear();
  }
  const bool is_new = std::ranges::count(peer.program_keys, program_key) == 0;
  if (is_new) {
    peer.program_keys.push_back(program_key);
  }
  return is_new;
}

InternedProgram* HandoffRegistry::find_program(const Handoff& handoff,
                                               const ExecuteRequest& request) {
  ProgramRegistry& programs = primary_.environment.programs;
  if (handoff.program_key == 0) {
    return &programs.intern_program(request.inline_program);
  }
  if (handoff.program.empty()) {
    const auto entry = programs_by_key_.find(handoff.program_key);
    return entry == programs_by_key_.end() ? nullptr : entry->second.get();
  }
  // It holds what the initiators believe it to hold, unless their programs keep changing.
  if (programs_by_key_.size() >= 2 * kMaxSentProgramCount * peers_.size()) {
    programs_by_key_.clear();
  }
  InternedProgram& program = programs.intern_program(handoff.program);
  programs_by_key_[handoff.program_key] = &program;
  return &program;
}

void HandoffRegistry::add_early_vote(const Vote& vote) {
  const WorkerEnvironment& environment = primary_.environment;
  if (environment.now >= next_rotation_time_) {
    next_rotation_time_ = environment.now + kEarlyVoteRetention;
    std::swap(early_votes_, older_early_votes_);
    early_votes_.clear();
  }
  encode(early_votes_[vote.id.attempt], vote);
}

Buffer HandoffRegistry::take_early_votes(const AttemptId& attempt) {
  Buffer votes;
  for (VoteMap* map : {&older_early_votes_, &early_votes_}) {
    if (const auto entry = map->find(attempt); entry != map->end()) {
      entry->second.append(votes.get_view());
      votes = std::move(entry->second);
      map->erase(entry);
    }
  }
  return votes;
}

}  // namespace tessdb
