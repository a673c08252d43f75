#include "engine/transaction/maintenance/epoch_logger.h"

#include "protocol/epoch_numbers.h"

namespace tessdb {
namespace {

// Retained data is freed at most this fraction of its retention late.
constexpr std::uint64_t kExpiryChecksPerRetention = 16;

// A close record repeats decisions of this size, plus a fraction of the records since the last
// repetition. Slow deliveries would otherwise enlarge the log that delays them.
constexpr std::size_t kAlwaysRepeatedBytes = 1 * kKiB;
constexpr std::size_t kLogBytesPerRepeatedByte = 16;

// Exceeds the epochs between an announcement and its durability in a healthy cluster.
constexpr std::uint64_t kMinLagCount = 4;

// Precondition: `first` <= `last`, and `first` is not lost.
std::uint64_t count_epochs(Epoch first, Epoch last, const View& view) {
  std::uint64_t count = 0;
  for (; last.generation > first.generation; last = view.restart_epochs[last.generation - 2]) {
    count += last.number - get_epoch_offset(view, last);
  }
  return count + last.number - first.number;
}

// Returns the last epoch that ended at least `age` before `epoch` began, or the zero epoch.
Epoch find_older_epoch(Epoch epoch, Duration age, std::span<const EpochInterval> intervals,
                       const View& view) {
  for (;; intervals = intervals.first(intervals.size() - 1)) {
    const auto [first, nanoseconds] = intervals.back();
    const Epoch older = subtract_epochs(epoch, age / (nanoseconds * 1ns) + 1, view);
    if (older >= first || intervals.size() == 1) {
      return older;
    }
    if (first <= epoch && !is_epoch_lost(view.restart_epochs, first)) {
      age -= static_cast<std::int64_t>(count_epochs(first, epoch, view)) * nanoseconds * 1ns;
      epoch = first;
    }
  }
}

}  // namespace

Epoch subtract_epochs(Epoch epoch, std::uint64_t count, const View& view) {
  while (epoch.number - get_epoch_offset(view, epoch) <= count) {
    if (epoch.generation < 2 || epoch.generation > view.get_generation()) {
      return {};
    }
    count -= epoch.number - get_epoch_offset(view, epoch);
    epoch = view.restart_epochs[epoch.generation - 2];
  }
  return {epoch.generation, epoch.number - count};
}

EpochLogger::EpochLogger(PrimaryPartition& primary)
    : primary_(primary), first_epoch_(get_first_epoch(primary.environment.view)) {
  if (const std::optional<Seal>& seal = primary_.environment.view.get_group(primary_.id).seal) {
    first_epoch_ = std::max(first_epoch_, seal->resume_epoch);
    primary_.advance_epoch_without_time(first_epoch_);
  }
  primary_.advance_epoch(first_epoch_);
  last_expiry_check_ = primary_.state.get_epoch();
  advance_to_announced_epoch();
}

// A partition advances only when its ack set has confirmed the previous advance.
void EpochLogger::report_durable_lag() const {
  WorkerEnvironment& environment = primary_.environment;
  const DurabilitySettings& settings = environment.context.config.durability;
  const Epoch announced = environment.epochs.announced;
  const auto lags_by = [&](Epoch epoch, Duration duration) {
    const auto count = std::max<std::uint64_t>(duration / settings.epoch_interval, kMinLagCount);
    return epoch.generation == announced.generation && epoch.number + count <= announced.number;
  };
  if (lags_by(environment.epochs.durable, settings.max_durable_lag / 6)) [[unlikely]] {
    environment.admission.record_durable_lag(
        lags_by(primary_.state.get_epoch(), settings.max_durable_lag / 30), environment.now);
  }
}

// A partition that is cut off stays in its epoch, so that a declaration can discard the later ones.
void EpochLogger::advance_to_announced_epoch() {
  report_durable_lag();
  Epoch announced = primary_.environment.epochs.announced;
  if (const View& view = primary_.environment.view; view.is_discarding_epochs) [[unlikely]] {
    const Epoch last = view.last_kept_epoch.value_or(Epoch{});
    announced = std::min(announced, Epoch{last.generation, last.number + 1});
  }
  if (announced.generation == primary_.state.get_epoch().generation &&
      advance_barrier_ <= primary_.log.get_confirmed_barrier()) {
    if (announced > primary_.state.get_epoch()) {
      primary_.advance_epoch(announced);
      advance_barrier_ = primary_.log.request_barrier();
    }
    expire_outcomes();
  }
}

void EpochLogger::close_epochs(DecisionService& decisions) {
  if (primary_.environment.epochs.announced > primary_.state.get_epoch()) [[unlikely]] {
    advance_to_announced_epoch();
  }
  const auto can_close_before = [&](Epoch epoch) {
    return epoch > first_epoch_ &&
           Epoch{epoch.generation, epoch.number - 1} > primary_.state.get_closed_epoch();
  };
  Epoch first_open_epoch = primary_.state.get_epoch();
  if (!can_close_before(first_open_epoch)) {
    return;
  }
  if (const auto* oldest_prepare = primary_.state.get_open_prepares().find_first_open_record()) {
    first_open_epoch = oldest_prepare->attributes.epoch;
  }
  if (can_close_before(first_open_epoch)) {
    decisions.forget_acknowledged_decisions();
    append_close_record({first_open_epoch.generation, first_open_epoch.number - 1},
                        decisions.estimate_undelivered_bytes());
  }
}

// New witnesses may hold no earlier close record, so the first one of a term always has decisions.
void EpochLogger::append_close_record(Epoch closed_epoch, std::size_t decision_bytes) {
  EpochCloseDetails details{primary_.state.get_epoch()};
  const bool repeats_decisions =
      primary_.log.get_term() != repetition_term_ ||
      decision_bytes <= kAlwaysRepeatedBytes + (primary_.appended_bytes - repetition_offset_) /
                                                   kLogBytesPerRepeatedByte;
  std::vector<Lsn> decision_lsns;
  if (repeats_decisions) {
    std::tie(details.undelivered_decisions, decision_lsns) = primary_.state.collect_decisions();
  }
  Buffer encoded_details;
  encode(encoded_details, details);
  for (const Lsn lsn : decision_lsns) {
    encode(encoded_details, lsn);
  }
  primary_.append_record(EpochCloseRecord{closed_epoch, {encoded_details.get_view()}});
  if (repeats_decisions) {
    repetition_term_ = primary_.log.get_term();
    repetition_offset_ = primary_.appended_bytes;
  }
}

void EpochLogger::update_outages() {
  std::vector<Outage> outages = primary_.state.get_outages();
  const Outage& last = primary_.environment.view.get_group(primary_.id).last_outage;
  if (outages.empty() || outages.back().end < last.end) {
    outages.push_back(last);
  }
  std::erase_if(outages, [&](const Outage& outage) {
    return outage.end <= primary_.state.get_outcomes().get_expiry_epoch();
  });
  if (outages != primary_.state.get_outages()) {
    Buffer encoded;
    for (const Outage& outage : outages) {
      encode(encoded, outage);
    }
    primary_.append_record(OutagesRecord{EncodedArray<Outage>(encoded.get_view())});
  }
}

std::vector<EpochInterval> EpochLogger::update_epoch_intervals() {
  const WorkerEnvironment& environment = primary_.environment;
  const std::int64_t announced = environment.epochs.interval_nanoseconds;
  const std::int64_t current =
      announced != 0 ? announced : environment.context.config.durability.epoch_interval / 1ns;
  const std::int64_t initial = DurabilitySettings().epoch_interval / 1ns;
  std::vector<EpochInterval> intervals = primary_.state.get_epoch_intervals();
  const std::int64_t last = intervals.empty() ? initial : intervals.back().nanoseconds;
  // A partition without a history has had the default interval, or is from an earlier release.
  if (intervals.empty()) {
    intervals.push_back({{}, std::min(current, initial)});
  }
  if (current != last) {
    while (intervals.size() > 1 &&
           intervals[1].first <= primary_.state.get_outcomes().get_expiry_epoch()) {
      intervals.erase(intervals.begin());
    }
    // The interval has changed at some time since the last check, so the shorter one counts.
    intervals.push_back(
        {current < last ? last_expiry_check_ : primary_.state.get_epoch(), current});
    primary_.append_record(EpochIntervalsRecord{intervals});
  }
  return intervals;
}

void EpochLogger::expire_outcomes() {
  const Epoch epoch = primary_.state.get_epoch();
  if (epoch < next_expiry_check_) {
    return;
  }
  const TransactionSettings& settings = primary_.environment.settings;
  const View& view = primary_.environment.view;
  const std::vector<EpochInterval> intervals = update_epoch_intervals();
  const std::uint64_t retained_epoch_count =
      std::min(settings.outcome_retention, settings.result_retention) /
          (intervals.back().nanoseconds * 1ns) +
      1;
  last_expiry_check_ = epoch;
  next_expiry_check_ = {epoch.generation,
                        epoch.number + 1 + retained_epoch_count / kExpiryChecksPerRetention};
  Duration retention = settings.outcome_retention;
  Epoch expiry_epoch = find_older_epoch(epoch, retention, intervals, view);
  // No client could ask for an outcome while the group was offline.
  update_outages();
  const std::vector<Outage>& outages = primary_.state.get_outages();
  const Duration max_interval =
      std::ranges::max(intervals, {}, &EpochInterval::nanoseconds).nanoseconds * 1ns;
  for (auto outage = outages.rbegin(); outage != outages.rend() && expiry_epoch < outage->end;
       ++outage) {
    retention +=
        static_cast<std::int64_t>(count_epochs(outage->first, outage->end, view)) * max_interval;
    expiry_epoch = find_older_epoch(epoch, retention, intervals, view);
  }
  primary_.append_record(
      ExpireOutcomesRecord{std::max(expiry_epoch, primary_.state.get_outcomes().get_expiry_epoch()),
                           find_older_epoch(epoch, settings.result_retention, intervals, view)});
}

}  // namespace tessdb
