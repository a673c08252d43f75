#include <map>

#include "protocol/session_owner.h"
#include "testing/history/analysis.h"

namespace tessdb::history {
namespace {

// For each epoch that a query reported durable, lost or unknown, that query. Unless a history
// was discarded, an unknown epoch must have all its acknowledged commits.
using EpochAnswers = std::map<Epoch, const AnalyzedOperation*>;

void check_ledger(Analysis& analysis) {
  std::map<OperationId, std::vector<Key>> keys_by_writer;
  const LedgerEntry* previous = nullptr;
  for (const LedgerEntry& entry : analysis.ledger) {
    const bool is_first = previous == nullptr || previous->key != entry.key;
    const std::int64_t expected = is_first ? 1 : previous->sequence + 1;
    if (entry.sequence != expected) {
      analysis.add_violation(
          "serializability",
          fmt::format("the ledger of key {} continues with sequence {}; expected {}", entry.key,
                      entry.sequence, expected),
          {is_first ? nullptr : analysis.find_operation(previous->writer),
           analysis.find_operation(entry.writer)});
    }
    keys_by_writer[entry.writer].push_back(entry.key);
    previous = &entry;
  }
  for (const auto& [id, keys] : keys_by_writer) {
    AnalyzedOperation* writer = analysis.find_operation(id);
    if (writer == nullptr) {
      analysis.add_violation("P3",
                             fmt::format("the ledger has write {}, which no client sent", id));
      continue;
    }
    writer->is_in_ledger = true;
    const std::vector<Key> expected = list_keys(writer->operation->writes);
    if (!std::is_permutation(keys.begin(), keys.end(), expected.begin(), expected.end())) {
      analysis.add_violation("P3", "a transaction is partially applied", {writer});
    }
  }
}

EpochAnswers collect_epoch_answers(Analysis& analysis) {
  EpochAnswers answers;
  for (const AnalyzedOperation& query : analysis.operations) {
    const Answer answer = query.operation->answer;
    if (answer != Answer::kDurable && answer != Answer::kLost && answer != Answer::kUnknown) {
      continue;
    }
    const AnalyzedOperation* first = answers.emplace(query.operation->epoch, &query).first->second;
    if (first->operation->answer != answer) {
      analysis.add_violation("P2", "an epoch has two final statuses", {first, &query});
    } else if (first == &query && answer == Answer::kLost && !analysis.options.allows_lost_epochs) {
      analysis.add_violation("P1", "an epoch is lost although no group was lost", {&query});
    } else if (first == &query && answer == Answer::kUnknown &&
               !analysis.options.allows_unknown_epochs && !analysis.options.discard_time) {
      analysis.add_violation("P2", "an epoch is unknown although no process was declared stopped",
                             {&query});
    }
  }
  const AnalyzedOperation* lost = nullptr;
  for (const auto& [epoch, query] : answers) {
    if (query->operation->answer == Answer::kLost) {
      lost = query;
    } else if (lost != nullptr && lost->generation == epoch.generation) {
      analysis.add_violation("P2", "an epoch before a durable one is lost", {lost, query});
    }
  }
  return answers;
}

void set_lost_flag(Analysis& analysis, const EpochAnswers& answers, AnalyzedOperation& analyzed) {
  if (!analyzed.has_epoch()) {
    const bool is_last_generation =
        answers.empty() || analyzed.generation >= answers.rbegin()->first.generation;
    analyzed.may_be_lost =
        analysis.options.allows_lost_epochs && !analyzed.is_in_ledger && !is_last_generation;
  } else if (const auto answer = answers.find(analyzed.operation->epoch); answer != answers.end()) {
    analyzed.may_be_lost = answer->second->operation->answer == Answer::kLost;
  } else {
    analysis.add_violation("P2", "an epoch became neither durable nor lost", {&analyzed});
  }
}

void check_write_reply(Analysis& analysis, const AnalyzedOperation& write) {
  const Completion completion = write.operation->completion;
  if (write.is_in_ledger) {
    if (completion == Completion::kRejected || completion == Completion::kFailed) {
      analysis.add_violation("P6", "a transaction that was reported as failed committed", {&write});
    } else if (write.may_be_lost) {
      analysis.add_violation("P2", "a transaction of a lost epoch survived", {&write});
    }
  } else if (completion == Completion::kSucceeded &&
             (write.operation->is_durable || !write.may_be_lost)) {
    analysis.add_violation(analysis.options.allows_lost_epochs ? "P2" : "P1",
                           "an acknowledged commit is missing", {&write});
  }
}

// The epoch in which a query was answered is durable, so no later transaction has a lower one.
bool may_have_expired(const Analysis& analysis, const AnalyzedOperation& write,
                      const AnalyzedOperation& query) {
  const std::optional<std::uint64_t> epoch_count = analysis.options.retained_epoch_count;
  if (!epoch_count) {
    return false;
  }
  Epoch last_retained_epoch = get_opening_epoch(write.operation->transaction_id.session);
  last_retained_epoch.number += *epoch_count;
  return std::ranges::none_of(analysis.operations, [&](const AnalyzedOperation& later) {
    return later.operation->kind == OperationKind::kTransaction && later.has_epoch() &&
           later.operation->start_time > query.latest_time &&
           later.operation->epoch <= last_retained_epoch;
  });
}

// `reporter` is `write` itself, or a query of its outcome. Precondition: `write` is in the ledger.
void check_reported_result(Analysis& analysis, const EpochAnswers& answers,
                           const AnalyzedOperation& write, const AnalyzedOperation& reporter) {
  const Operation& report = *reporter.operation;
  if (const auto answer = answers.find(report.result_epoch);
      answer != answers.end() && answer->second->operation->answer == Answer::kLost) {
    analysis.add_violation("P2", "a surviving commit was reported in a lost epoch",
                           {&write, &reporter});
  }
  const bool has_other_epoch = write.has_epoch() && write.operation->epoch != report.result_epoch;
  for (const Read& read : report.result_reads) {
    const LedgerEntry expected{read.key, read.minimum + 1, write.operation->id};
    if (has_other_epoch || !std::ranges::binary_search(analysis.ledger, expected)) {
      analysis.add_violation("P3", "an outcome has the result of another execution",
                             {&write, &reporter});
    }
  }
}

void check_outcome_queries(Analysis& analysis, const EpochAnswers& answers) {
  for (const AnalyzedOperation& query : analysis.operations) {
    const Answer answer = query.operation->answer;
    AnalyzedOperation* write = analysis.find_operation(query.operation->target);
    if (write == nullptr || answer == Answer::kNone) {
      continue;
    }
    write->latest_time = std::min(write->latest_time, query.latest_time);
    if (answer == Answer::kExpired ? !may_have_expired(analysis, *write, query)
                                   : write->is_in_ledger != (answer == Answer::kCommitted)) {
      analysis.add_violation("P6", "an outcome disagrees with the final data", {write, &query});
    } else if (answer == Answer::kCommitted) {
      check_reported_result(analysis, answers, *write, query);
    }
  }
  for (const AnalyzedOperation& write : analysis.operations) {
    if (!write.operation->writes.empty() && write.latest_time == kNoCompletion) {
      analysis.add_violation("P6", "a transaction has no final outcome", {&write});
    }
  }
}

}  // namespace

void check_outcomes(Analysis& analysis) {
  check_ledger(analysis);
  const EpochAnswers answers = collect_epoch_answers(analysis);
  for (AnalyzedOperation& analyzed : analysis.operations) {
    if (analyzed.operation->completion == Completion::kInvalid) {
      analysis.add_violation("answer", "a request received an impossible answer", {&analyzed});
    }
    set_lost_flag(analysis, answers, analyzed);
    if (!analyzed.operation->writes.empty()) {
      check_write_reply(analysis, analyzed);
    }
    if (analyzed.is_in_ledger) {
      check_reported_result(analysis, answers, analyzed, analyzed);
    }
  }
  check_outcome_queries(analysis, answers);
}

}  // namespace tessdb::history
