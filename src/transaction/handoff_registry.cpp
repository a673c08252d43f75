#include "transaction/handoff_registry.h"

namespace tessdb {

std::optional<std::uint64_t> HandoffRegistry::find_number(const AttemptId& attempt) const {
  const auto entry = numbers_.find(attempt);
  return entry == numbers_.end() ? std::nullopt : std::optional(entry->second);
}

bool HandoffRegistry::is_open(const AttemptId& attempt) const {
  const auto closed = closed_numbers_.find(find_initiator(attempt).value());
  return attempt.term >= first_term_ &&
         (closed == closed_numbers_.end() || attempt.transaction_number > closed->second);
}

void HandoffRegistry::close_attempt(const AttemptId& attempt) {
  std::uint64_t& closed_number = closed_numbers_[find_initiator(attempt).value()];
  closed_number = std::max(closed_number, attempt.transaction_number);
}

void HandoffRegistry::add_early_vote(const Vote& vote) {
  const WorkerEnvironment& environment = primary_.environment;
  if (environment.now >= next_rotation_time_) {
    next_rotation_time_ = environment.now + environment.settings.attempt_timeout;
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
