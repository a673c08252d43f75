#include "client/value_generator.h"

#include "client/client_components.h"
#include "common/errors.h"
#include "engine/program/sequences.h"

namespace tessdb {
namespace {

// Blocks grow only while one lasts less than this, so occasional inserts leave no gaps.
constexpr Duration kMinBlockLifetime = 20ms;
constexpr std::int64_t kMaxBlockSize = 4096;

}  // namespace

struct ValueGenerator::Generation {
  std::vector<GeneratedValue> sources;
  std::vector<Value> values;  // Null until a value is generated.
  std::size_t next_index = 0;
  TimePoint deadline;
  ResultCallback<std::vector<Value>> callback;
};

void ValueGenerator::generate_values(std::vector<GeneratedValue> sources, TimePoint deadline,
                                     ResultCallback<std::vector<Value>> callback) {
  const Timestamp now = floor<std::chrono::microseconds>(std::chrono::system_clock::now());
  std::vector<Value> values(sources.size());
  for (std::size_t index = 0; index < sources.size(); ++index) {
    if (sources[index].opcode == Opcode::kCurrentTime) {
      values[index] = now;
    } else if (sources[index].opcode == Opcode::kRandomId) {
      values[index] = Bytes{encode_to_string(client_.context.random(), client_.context.random())};
    }
  }
  continue_generation(std::make_shared<Generation>(
      Generation{std::move(sources), std::move(values), 0, deadline, std::move(callback)}));
}

// Each call obtains all values of one sequence.
void ValueGenerator::continue_generation(const std::shared_ptr<Generation>& generation) {
  std::size_t& first_index = generation->next_index;
  while (first_index < generation->values.size() && !generation->values[first_index].is_null()) {
    ++first_index;
  }
  if (first_index == generation->values.size()) {
    return generation->callback(std::move(generation->values));
  }
  const GeneratedValue& source = generation->sources[first_index];
  allocate_sequence_values(
      source.table, source.column, std::ranges::count(generation->sources, source),
      generation->deadline, [this, generation, &source](Result<std::int64_t> first_value) {
        if (!first_value.is_ok()) {
          return generation->callback(first_value.get_status());
        }
        for (std::size_t index = 0; index < generation->values.size(); ++index) {
          if (generation->sources[index] == source) {
            generation->values[index] = (*first_value)++;
          }
        }
        continue_generation(generation);
      });
}

void ValueGenerator::allocate_sequence_values(const std::string& table, const std::string& column,
                                              std::uint32_t count, TimePoint deadline,
                                              ResultCallback<std::int64_t> callback) {
  const Result<TableId> id = find_sequence(client_.catalog.get_catalog(), table, column);
  if (!id.is_ok()) {
    return callback(id.get_status());
  }
  Sequence& sequence = sequences_[{*id, column}];
  sequence.table = table;
  sequence.column = column;
  sequence.allocations.push_back({count, deadline, std::move(callback)});
  serve_allocations(sequence);
}

void ValueGenerator::serve_allocations(Sequence& sequence) {
  if (sequence.generation < client_.context.latest_epoch.generation) {
    sequence.available_count = 0;
  }
  while (!sequence.is_reserving && !sequence.allocations.empty()) {
    const std::uint32_t count = sequence.allocations.front().count;
    if (count > sequence.available_count && !client_.context.is_closing()) {
      return reserve_block(sequence);
    }
    const auto callback = std::move(sequence.allocations.front().callback);
    sequence.allocations.pop_front();
    if (count > sequence.available_count) {
      callback(client_.context.closing_error);
    } else {
      sequence.available_count -= count;
      callback(std::exchange(sequence.next_value, sequence.next_value + count));
    }
  }
}

void ValueGenerator::reserve_block(Sequence& sequence) {
  const TimePoint now = client_.context.now;
  const bool is_busy = now - std::exchange(sequence.reservation_time, now) < kMinBlockLifetime;
  sequence.block_size = std::clamp<std::int64_t>(
      is_busy ? 2 * sequence.block_size : sequence.block_size / 2, 1, kMaxBlockSize);
  const Allocation& first = sequence.allocations.front();
  const std::int64_t count = std::max<std::int64_t>(sequence.block_size, first.count);
  sequence.is_reserving = true;
  ProgramCall& call = client_.scheduler.acquire_call();
  call.initialize(
      {build_sequence_reservation(sequence.table, sequence.column),
       {count},
       {.timeout = std::max<Duration>(first.deadline - now, 1ns)}},
      {}, [this, &sequence, count](const TransactionResult& result) {
        sequence.is_reserving = false;
        if (result.has_results() && result[0].has_row()) {
          sequence.next_value = result[0].get_value(0).get_int64() - count + 1;
          sequence.available_count = count;
          sequence.generation = result.get_epoch().generation;
        } else if (!result.is_ok()) {
          const auto callback = std::move(sequence.allocations.front().callback);
          sequence.allocations.pop_front();
          // Whatever became of the reservation, the transaction that needs it has not executed.
          callback(result.get_code() == ErrorCode::kOutcomeUnknown
                       ? make_error(ErrorCode::kUnavailable, "cannot reserve sequence values: {}",
                                    result.get_status().get_message())
                       : result.get_status());
        }
        serve_allocations(sequence);
      });
  client_.scheduler.enqueue(call);
}

}  // namespace tessdb
