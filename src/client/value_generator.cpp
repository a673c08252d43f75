#include "client/value_generator.h"

#include "client/client_components.h"

namespace tessdb {

struct ValueGenerator::Generation {
  std::vector<GeneratedValue> sources;
  std::vector<Value> values;  // Null until a value is generated.
  std::size_t next_index = 0;
  TimePoint deadline;
  bool requires_current_catalog = false;
  ResultCallback<std::vector<Value>> callback;
};

void ValueGenerator::generate_values(std::vector<GeneratedValue> sources, TimePoint deadline,
                                     bool requires_current_catalog,
                                     ResultCallback<std::vector<Value>> callback) {
  const Timestamp now = client_.cluster_time.get_time(client_.context.now);
  std::vector<Value> values(sources.size());
  for (std::size_t index = 0; index < sources.size(); ++index) {
    if (sources[index].opcode == Opcode::kCurrentTime) {
      values[index] = now;
    } else if (sources[index].opcode == Opcode::kRandomId) {
      values[index] = Bytes{encode_to_string(client_.context.random(), client_.context.random())};
    }
  }
  continue_generation(
      std::make_shared<Generation>(Generation{std::move(sources), std::move(values), 0, deadline,
                                              requires_current_catalog, std::move(callback)}));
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
  const auto count = static_cast<std::uint32_t>(std::ranges::count(generation->sources, source));
  const auto store_values = [this, generation, &source](Result<std::int64_t> first_value) {
    if (!first_value.is_ok()) {
      return generation->callback(first_value.get_status());
    }
    for (std::size_t index = 0; index < generation->values.size(); ++index) {
      if (generation->sources[index] == source) {
        generation->values[index] = (*first_value)++;
      }
    }
    continue_generation(generation);
  };
  client_.sequences.allocate_values(
      source.table, source.column,
      {count, generation->deadline, store_values, generation->requires_current_catalog});
}

}  // namespace tessdb
