#include "engine/transaction/maintenance/epoch_logger.h"

namespace tessdb {
namespace {

// Retained data is freed at most this fraction of its retention late.
constexpr std::uint64_t kExpiryChecksPerRetention = 16;

// A close record repeats at most this size of decisions for each epoch since the last repetition.
constexpr std::size_t kDecisionBytesPerEpoch = 64 * kKiB;

// Precondition: `first` <= `last`, and `first` is not lost.
std::uint64_t count_epochs(Epoch first, Epoch last, const std::vector<Epoch>& restart_epochs) {
  std::uint64_t count = 0;
  for (; last.generation > first.generation; last = restart_epochs[last.generation - 2]) {
    count += last.number;
  }
  return count + last.number - first.number;
}

}  // namespace

Epoch subtract_epochs(Epoch epoch, std::uint64_t count, const std::vector<Epoch>& restart_epochs) {
  while (epoch.number <= count) {
    if (epoch.generation < 2 || epoch.generation > restart_epochs.size() + 1) {
      return {};
    }
    count -= epoch.number;
    epoch = restart_epochs[epoch.generation - 2];
  }
  return {epoch.generation, epoch.number - count};
}

EpochLogger::EpochLogger(PrimaryPartition& primary)
    : primary_(primary), first_epoch_{primary.environment.view.get_generation(), 1} {
  if (const std::optional<Seal>& seal = primary_.environment.view.get_group(primary_.id).seal) {
    first_epoch_ = std::max(first_epoch_, seal->resume_epoch);
  }
  primary_.advance_epoch(first_epoch_);
  advance_to_announced_epoch();
}

void EpochLogger::advance_to_announced_epoch() {
  const Epoch announced = primary_.environment.epochs.announced;
  if (announced.generation == primary_.state.get_epoch().generation) {
    primary_.advance_epoch(announced);
    expire_outcomes();
  }
}

void EpochLogger::close_epochs(DecisionService& decisions) {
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
    append_close_record({first_open_epoch.generation, first_open_epoch.number - 1});
  }
}

// New witnesses may hold no earlier close record, so the first one of a term always has decisions.
void EpochLogger::append_close_record(Epoch closed_epoch) {
  EpochCloseDetails details{primary_.state.get_epoch()};
  const std::pair position(primary_.log.get_term(), closed_epoch.number);
  const bool repeats_decisions = position >= next_repetition_;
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
    next_repetition_ = {position.first,
                        position.second + primary_.record_buffer.size() / kDecisionBytesPerEpoch};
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

void EpochLogger::expire_outcomes() {
  const WorkerEnvironment& environment = primary_.environment;
  const Epoch epoch = primary_.state.get_epoch();
  if (epoch < next_expiry_check_) {
    return;
  }
  const Duration epoch_interval = environment.context.config.durability.epoch_interval;
  const std::uint64_t outcome_epochs = environment.settings.outcome_retention / epoch_interval + 1;
  const std::uint64_t result_epochs = environment.settings.result_retention / epoch_interval + 1;
  next_expiry_check_ = {
      epoch.generation,
      epoch.number + 1 + std::min(outcome_epochs, result_epochs) / kExpiryChecksPerRetention};
  const std::vector<Epoch>& restart_epochs = environment.view.restart_epochs;
  Epoch expiry_epoch = subtract_epochs(epoch, outcome_epochs, restart_epochs);
  // No client could ask for an outcome while the group was offline.
  update_outages();
  const std::vector<Outage>& outages = primary_.state.get_outages();
  for (auto outage = outages.rbegin(); outage != outages.rend() && expiry_epoch < outage->end;
       ++outage) {
    expiry_epoch = subtract_epochs(
        expiry_epoch, count_epochs(outage->first, outage->end, restart_epochs), restart_epochs);
  }
  primary_.append_record(
      ExpireOutcomesRecord{std::max(expiry_epoch, primary_.state.get_outcomes().get_expiry_epoch()),
                           subtract_epochs(epoch, result_epochs, restart_epochs)});
}

}  // namespace tessdb
