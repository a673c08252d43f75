#include "client/sequence_allocator.h"

#include <numeric>

#include "client/client_components.h"
#include "common/errors.h"
#include "engine/program/sequences.h"

namespace tessdb {
namespace {

using SequenceAllocations = std::vector<SequenceAllocator::Allocation>;

std::int64_t count_sequence_values(const SequenceAllocations& allocations) {
  return std::transform_reduce(
      allocations.begin(), allocations.end(), std::int64_t{0}, std::plus(),
      [](const auto& allocation) { return std::int64_t{allocation.count}; });
}

void complete_allocation(SequenceAllocator::Allocation& allocation, Result<std::int64_t> result) {
  if (allocation.callback) {
    std::exchange(allocation.callback, nullptr)(std::move(result));
  }
}

}  // namespace

void SequenceAllocator::allocate_values(const std::string& table, const std::string& column,
                                        Allocation allocation) {
  if (const Result<TableId> id = find_sequence(client_.catalog.get_catalog(), table, column);
      !id.is_ok()) {
    return allocation.callback(id.get_status());
  }
  const auto [entry, is_new] = sequences_.try_emplace({table, column});
  Sequence& sequence = entry->second;
  if (is_new) {
    std::tie(sequence.table, sequence.column) = entry->first;
  }
  allocation.start_time = client_.context.now;
  sequence.waiting.push_back(std::move(allocation));
  next_poll_time_ =
      std::min(next_poll_time_, client_.context.now + client_.context.options.probe_delay);
  start_reservation(sequence);
}

void SequenceAllocator::discard_cached_state() {
  for (auto& [name, sequence] : sequences_) {
    sequence.id.reset();
  }
}

void SequenceAllocator::start_reservation(Sequence& sequence) {
  if (!sequence.reserving.empty() || sequence.waiting.empty() || client_.context.is_closing()) {
    return;
  }
  const Catalog& catalog = client_.catalog.get_catalog();
  const Result<TableId> id = find_sequence(catalog, sequence.table, sequence.column);
  if (!id.is_ok()) {
    for (Allocation& allocation : std::exchange(sequence.waiting, {})) {
      complete_allocation(allocation, id.get_status());
    }
    return;
  }
  const ReservationVersion version = client_.views.get_view().value().active_version >= kVersion6
                                         ? ReservationVersion::kProtocol6
                                         : ReservationVersion::kProtocol5;
  if (sequence.id != *id || sequence.version != version) {
    sequence.id = *id;
    sequence.version = version;
    sequence.margin = get_sequence_margin(catalog, sequence.table, sequence.column);
    sequence.reservation =
        build_sequence_reservation(sequence.table, sequence.column, sequence.margin, version);
    sequence.durable_value = {};
  }
  sequence.reserving.swap(sequence.waiting);
  const std::uint32_t generation = client_.context.latest_epoch.generation;
  ProgramCall& call = client_.scheduler.acquire_call();
  std::vector<Value> parameters{count_sequence_values(sequence.reserving), generation,
                                client_.catalog.is_valid() ? sequence.durable_value : Value()};
  if (version == ReservationVersion::kProtocol6) {
    parameters.emplace_back(estimate_creation_generation(*id));
  }
  call.initialize({sequence.reservation, parameters, {.schema_version = catalog.get_version()}}, {},
                  [this, &sequence, generation](const TransactionResult& result) {
                    result.is_ok() ? handle_reservation(sequence, generation, result)
                                   : handle_failure(sequence, result.get_status());
                  });
  client_.scheduler.enqueue(call);
}

void SequenceAllocator::handle_reservation(Sequence& sequence, std::uint32_t generation,
                                           const TransactionResult& result) {
  if (!result.has_results() || !result[0].has_row() ||
      result.get_epoch().generation != generation) {
    return finish_reservation(sequence, std::nullopt);
  }
  const std::int64_t last_value = result[0].get_value(0).get_int64();
  const ValueView durable_value = result[0].get_value(1);
  // The sequence has been lowered, so its values below that one are reserved anew.
  if (!sequence.durable_value.is_null() && sequence.durable_value.get_int64() >= last_value) {
    sequence.durable_value = {};
  }
  const std::int64_t lead =
      durable_value.is_null() ? INT64_MAX : last_value - durable_value.get_int64();
  if (lead > sequence.margin) {
    return watch_durability(
        sequence, result.get_epoch(), last_value, [=, this, &sequence](bool is_durable) {
          finish_reservation(sequence, is_durable ? std::optional(last_value) : std::nullopt);
        });
  }
  // The durable value follows early enough that later reservations need not wait.
  if (lead > sequence.margin / 8 && !std::exchange(sequence.is_watching_epoch, true)) {
    watch_durability(sequence, result.get_epoch(), last_value,
                     [&sequence](bool /*is_durable*/) { sequence.is_watching_epoch = false; });
  }
  finish_reservation(sequence, last_value);
}

// Whatever became of a reservation, another one is safe. Each allocation has its own deadline.
void SequenceAllocator::handle_failure(Sequence& sequence, const Status& status) {
  const ErrorCode code = status.get_code();
  if (code == ErrorCode::kSchemaChanged) {
    client_.catalog.delay_schema_changes(client_.context.now -
                                         sequence.reserving.front().start_time);
  }
  for (Allocation& allocation : sequence.reserving) {
    if (code == ErrorCode::kSchemaChanged
            ? allocation.requires_current_catalog
            : code != ErrorCode::kOutcomeUnknown && code != ErrorCode::kDeadlineExceeded) {
      complete_allocation(allocation, status);
    }
  }
  finish_reservation(sequence, std::nullopt);
}

void SequenceAllocator::watch_durability(Sequence& sequence, Epoch epoch, std::int64_t last_value,
                                         std::function<void(bool)> callback) {
  TimePoint deadline = client_.context.compute_deadline();
  for (const Allocation& allocation : sequence.reserving) {
    deadline = std::max(deadline, allocation.deadline);
  }
  client_.epochs.watch_epoch(
      epoch, EpochWatcher::Wait::kUntilDurable, deadline,
      [&sequence, id = sequence.id, last_value,
       callback = std::move(callback)](const Result<EpochWatcher::Answer>& answer) {
        const bool is_durable = answer.is_ok() && answer->status == EpochStatus::kDurable;
        if (is_durable && sequence.id == id) {
          sequence.durable_value = last_value;
        }
        callback(is_durable);
      });
}

void SequenceAllocator::finish_reservation(Sequence& sequence,
                                           std::optional<std::int64_t> last_value) {
  if (last_value) {
    std::int64_t previous_value = *last_value - count_sequence_values(sequence.reserving);
    for (Allocation& allocation : sequence.reserving) {
      complete_allocation(allocation, previous_value + 1);
      previous_value += allocation.count;
    }
  }
  sequence.waiting.insert(sequence.waiting.begin(),
                          std::make_move_iterator(sequence.reserving.begin()),
                          std::make_move_iterator(sequence.reserving.end()));
  sequence.reserving.clear();
  std::erase_if(sequence.waiting,
                [](const Allocation& allocation) { return !allocation.callback; });
  start_reservation(sequence);
}

// A reservation that may have executed outlasts an outage, but the transactions that wait for it
// have not been sent, and are refused like any other.
Status SequenceAllocator::check_allocation(const Allocation& allocation) const {
  if (client_.context.is_closing()) {
    return client_.context.closing_error;
  }
  if (client_.views.is_unavailable()) {
    return client_.views.describe_unavailability();
  }
  return client_.context.now < allocation.deadline
             ? Status()
             : Status(ErrorCode::kDeadlineExceeded,
                      "no sequence value was reserved before the timeout");
}

void SequenceAllocator::poll() {
  if (client_.context.now < next_poll_time_ && !client_.context.is_closing()) {
    return;
  }
  next_poll_time_ = kNever;
  std::vector<std::pair<ResultCallback<std::int64_t>, Status>> failures;
  for (auto& [name, sequence] : sequences_) {
    for (SequenceAllocations* allocations : {&sequence.reserving, &sequence.waiting}) {
      for (Allocation& allocation : *allocations) {
        if (Status status = check_allocation(allocation); status.is_ok()) {
          next_poll_time_ = client_.context.now + client_.context.options.probe_delay;
        } else if (allocation.callback) {
          failures.emplace_back(std::exchange(allocation.callback, nullptr), std::move(status));
        }
      }
    }
    std::erase_if(sequence.waiting,
                  [](const Allocation& allocation) { return !allocation.callback; });
  }
  for (auto& [callback, status] : failures) {
    callback(std::move(status));
  }
}

}  // namespace tessdb
