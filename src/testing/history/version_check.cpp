#include <algorithm>
#include <map>

#include "testing/history/analysis.h"

namespace tessdb::history {
namespace {

struct Version {
  const AnalyzedOperation* writer = nullptr;  // nullptr for the initial state.
  KeyState state = kInitialState;
  // Bounds that hold for this version given the order of all versions, so each is monotonic.
  Timestamp earliest_time = 0;
  Timestamp latest_time = std::numeric_limits<Timestamp>::min();
  Epoch minimum_epoch;
};

// The versions of one key in one generation; the index is the sequence. They start with those that
// survive to the end of the history, and continue with those that the next recovery discarded.
struct VersionChain {
  std::vector<Version> versions{1};
  std::size_t surviving_count = 1;
  // Discarded writes whose clients received no answer may follow the last version.
  std::vector<const Operation*> unknown_writes;

  [[nodiscard]] bool is_open() const { return !unknown_writes.empty(); }
  // Returns the number of leading versions that satisfy the monotonic `predicate`.
  template <typename Predicate>
  [[nodiscard]] std::size_t count_leading(Predicate predicate) const {
    return std::partition_point(versions.begin() + 1, versions.end(), predicate) - versions.begin();
  }
  [[nodiscard]] const AnalyzedOperation* find_writer(std::size_t sequence) const {
    return sequence < versions.size() ? versions[sequence].writer : nullptr;
  }
};

// A half-open range of sequences.
struct VersionRange {
  std::size_t begin = 0;
  std::size_t end = 0;

  [[nodiscard]] bool is_empty() const { return begin >= end; }
};

bool matches_state(const Operation& operation, Key key, const KeyState& state) {
  return std::all_of(operation.reads.begin(), operation.reads.end(), [&](const Read& read) {
    return read.key != key ||
           (read.minimum <= state[read.field] && state[read.field] <= read.maximum);
  });
}

// Shrinks `range` until its first and last version agree with what `operation` read.
VersionRange find_matches(const VersionChain& chain, VersionRange range, const Operation& operation,
                          Key key) {
  while (!range.is_empty() && !matches_state(operation, key, chain.versions[range.begin].state)) {
    ++range.begin;
  }
  while (!range.is_empty() && !matches_state(operation, key, chain.versions[range.end - 1].state)) {
    --range.end;
  }
  return range;
}

// Returns the versions of `range` that can be the last one of `epoch`.
VersionRange restrict_to_epoch(const VersionChain& chain, VersionRange range, Epoch epoch) {
  std::size_t count =
      chain.count_leading([&](const Version& version) { return version.minimum_epoch <= epoch; });
  range.end = std::min(range.end, count);
  while (count > 1 && !chain.find_writer(count - 1)->has_epoch()) {
    --count;
  }
  range.begin = std::max(range.begin, count - 1);
  return range;
}

// Returns true if a write of an epoch after that of `operation` produced what it read in version
// `sequence`. Writes of fields that it did not read do not count.
bool depends_on_later_epoch(const VersionChain& chain, std::size_t sequence,
                            const Operation& operation, Key key) {
  for (; operation.epoch != Epoch{} && chain.versions[sequence].minimum_epoch > operation.epoch;
       --sequence) {
    if (!matches_state(operation, key, chain.versions[sequence - 1].state)) {
      return true;
    }
  }
  return false;
}

// Returns true if each field that `operation` read can follow from the last version and some of the
// unknown writes.
bool can_result_from_unknown_writes(const VersionChain& chain, const Operation& operation,
                                    Key key) {
  return std::ranges::all_of(operation.reads, [&](const Read& read) {
    if (read.key != key) {
      return true;
    }
    std::int64_t minimum = chain.versions.back().state[read.field];
    std::int64_t maximum =
        minimum + (read.field == kSequence ? std::ssize(chain.unknown_writes) : 0);
    for (const Operation* writer : chain.unknown_writes) {
      for (const Write& write : writer->writes) {
        if (write.key != key || write.field != read.field) {
          continue;
        }
        if (read.field == kBalance) {
          (write.value < 0 ? minimum : maximum) += write.value;
        } else if (read.minimum <= write.value && write.value <= read.maximum) {
          return true;
        }
      }
    }
    return read.minimum <= maximum && minimum <= read.maximum;
  });
}

class VersionChecker {
 public:
  explicit VersionChecker(Analysis& analysis) : analysis_(analysis) {}

  // Precondition: generations are checked in ascending order.
  void check_generation(const std::vector<LedgerEntry>& ledger,
                        const std::vector<const AnalyzedOperation*>& operations) {
    for (const LedgerEntry& entry : ledger) {
      append_version(entry);
      chains_[entry.key].surviving_count = chains_[entry.key].versions.size();
    }
    for (const LedgerEntry& entry : list_lost_writes(operations)) {
      append_version(entry);
    }
    for (auto& [key, chain] : chains_) {
      propagate_latest_times(chain);
    }
    for (const AnalyzedOperation* reader : operations) {
      check_reads(*reader);
    }
    for (auto& [key, chain] : chains_) {
      chain.versions.resize(chain.surviving_count);
      chain.unknown_writes.clear();
    }
  }

 private:
  // Returns the discarded writes whose position is known, and opens the chains of the others.
  std::vector<LedgerEntry> list_lost_writes(
      const std::vector<const AnalyzedOperation*>& operations) {
    std::vector<LedgerEntry> entries;
    for (const AnalyzedOperation* writer : operations) {
      const Operation& operation = *writer->operation;
      if (!writer->may_be_lost || operation.completion == Completion::kRejected ||
          operation.completion == Completion::kFailed) {
        continue;
      }
      for (const Key key : list_keys(operation.writes)) {
        const auto sequence = std::find_if(
            operation.reads.begin(), operation.reads.end(),
            [&](const Read& read) { return read.key == key && read.field == kSequence; });
        if (writer->was_executed() && sequence != operation.reads.end()) {
          entries.push_back({key, sequence->minimum + 1, operation.id});
        } else {
          chains_[key].unknown_writes.push_back(&operation);
        }
      }
    }
    std::sort(entries.begin(), entries.end());
    return entries;
  }

  void append_version(const LedgerEntry& entry) {
    VersionChain& chain = chains_[entry.key];
    const AnalyzedOperation& writer = *analysis_.find_operation(entry.writer);
    const Operation& operation = *writer.operation;
    Version version = chain.versions.back();
    if (chain.is_open() && entry.sequence > std::ssize(chain.versions)) {
      chain.unknown_writes.push_back(&operation);
      return;
    }
    if (entry.sequence != std::ssize(chain.versions) ||
        !matches_state(operation, entry.key, version.state)) {
      analysis_.add_violation("serializability",
                              fmt::format("a write did not start from the state {} of key {}",
                                          fmt::join(version.state, ","), entry.key),
                              {version.writer, &writer});
    }
    if (writer.has_epoch() && operation.epoch < version.minimum_epoch) {
      analysis_.add_violation("P2", "a write has a lower epoch than one that it depends on",
                              {version.writer, &writer});
    }
    analysis_.add_precedence(version.writer, &writer, "was overwritten by");
    version.writer = &writer;
    version.earliest_time = std::max(version.earliest_time, writer.earliest_time);
    version.minimum_epoch = std::max(version.minimum_epoch, operation.epoch);
    ++version.state[kSequence];
    for (const Write& write : operation.writes) {
      if (write.key == entry.key) {
        std::int64_t& value = version.state[write.field];
        value = write.field == kBalance ? value + write.value : write.value;
      }
    }
    chain.versions.push_back(version);
  }

  static void propagate_latest_times(VersionChain& chain) {
    Timestamp latest_time = kNoCompletion;
    for (auto version = chain.versions.rbegin(); version->writer != nullptr; ++version) {
      latest_time = std::min(latest_time, version->writer->latest_time);
      version->latest_time = latest_time;
    }
  }

  void check_reads(const AnalyzedOperation& reader) {
    const Operation& operation = *reader.operation;
    if (!reader.was_executed()) {
      return;
    }
    // append_version has checked the reads of the keys that the operation wrote.
    const std::vector<Key> written_keys = operation.completion == Completion::kRejected
                                              ? std::vector<Key>{}
                                              : list_keys(operation.writes);
    for (const Key key : list_keys(operation.reads)) {
      if (std::find(written_keys.begin(), written_keys.end(), key) == written_keys.end()) {
        check_read(reader, key, chains_[key]);
      }
    }
  }

  void check_read(const AnalyzedOperation& reader, Key key, const VersionChain& chain) {
    const VersionRange concurrent{chain.count_leading([&](const Version& v) {
                                    return v.latest_time < reader.earliest_time;
                                  }) - 1,
                                  chain.count_leading([&](const Version& v) {
                                    return v.earliest_time <= reader.latest_time;
                                  })};
    const Operation& operation = *reader.operation;
    if (chain.is_open() && reader.may_be_lost && concurrent.end == chain.versions.size() &&
        can_result_from_unknown_writes(chain, operation, key)) {
      return;
    }
    const bool is_snapshot = operation.kind == OperationKind::kSnapshot;
    const VersionRange matches = find_matches(
        chain, is_snapshot ? restrict_to_epoch(chain, concurrent, operation.epoch) : concurrent,
        operation, key);
    if (matches.is_empty() || depends_on_later_epoch(chain, matches.begin, operation, key)) {
      report_mismatch(reader, key, chain, concurrent);
    } else {
      analysis_.add_precedence(chain.find_writer(matches.begin), &reader, "was read by");
      analysis_.add_precedence(&reader, chain.find_writer(matches.end), "did not see");
    }
  }

  void report_mismatch(const AnalyzedOperation& reader, Key key, const VersionChain& chain,
                       VersionRange concurrent) {
    const auto has_match = [&](VersionRange range) {
      return !find_matches(chain, range, *reader.operation, key).is_empty();
    };
    const auto [promise, cause] =
        has_match(concurrent)              ? std::pair("P2", "disagrees with its epoch")
        : has_match({0, concurrent.begin}) ? std::pair("P4", "is stale")
                                           : std::pair("P3", "matches no committed state");
    analysis_.add_violation(
        promise,
        fmt::format("a read of key {} {}; expected a sequence from {} (state {}) to {}", key, cause,
                    concurrent.begin, fmt::join(chain.versions[concurrent.begin].state, ","),
                    concurrent.end - 1),
        {&reader, chain.find_writer(concurrent.begin), chain.find_writer(concurrent.begin + 1)});
  }

  Analysis& analysis_;
  std::map<Key, VersionChain> chains_;
};

}  // namespace

void check_versions(Analysis& analysis) {
  struct Generation {
    std::vector<LedgerEntry> ledger;
    std::vector<const AnalyzedOperation*> operations;
  };
  std::map<std::uint32_t, Generation> generations;
  for (const LedgerEntry& entry : analysis.ledger) {
    generations[analysis.find_operation(entry.writer)->generation].ledger.push_back(entry);
  }
  for (const AnalyzedOperation& analyzed : analysis.operations) {
    generations[analyzed.generation].operations.push_back(&analyzed);
  }
  VersionChecker checker(analysis);
  for (const auto& [number, generation] : generations) {
    checker.check_generation(generation.ledger, generation.operations);
  }
}

}  // namespace tessdb::history
