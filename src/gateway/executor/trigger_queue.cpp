#include "gateway/executor/trigger_queue.h"

#include "engine/program/codecs.h"
#include "gateway/expression/row_function.h"
#include "gateway/types/array_value.h"

namespace tessdb::gateway {
namespace {

// An array routine takes one request for all of its values.
constexpr std::size_t kMaxArrayElementCount = 16'384;
constexpr std::size_t kMaxArrayBytes = kMiB;
// For several columns it is a join, which without an index depends on all rows of its table.
constexpr std::size_t kMaxSingleCallCount = 16;

}  // namespace

void TriggerQueue::add_row(const Query& query, RowView row, ExpressionEvaluator& evaluator) {
  for (const auto& [trigger, condition] : query.triggers) {
    if (condition) {
      if (evaluator.check_predicates({condition}, row)) {
        std::vector<Value> values;
        for (const ExpressionPointer& operand : trigger->operands) {
          values.push_back(evaluator.evaluate_expression(*operand, row));
        }
        ordered_calls_.emplace_back(trigger->row_function.get(), encode_to_string(values));
        check_memory_growth();
      }
      continue;
    }
    std::vector<ValueView> arguments;
    for (const ExpressionPointer& column : trigger->operands) {
      arguments.push_back(row[column->index]);
    }
    if (std::ranges::any_of(arguments, &ValueView::is_null)) {
      continue;
    }
    const RowFunction* function = trigger->row_function.get();
    const auto calls = std::ranges::find(calls_, function, &Calls::function);
    (calls != calls_.end() ? *calls : calls_.emplace_back(Calls{function}))
        .arguments.insert(encode_to_string(arguments));
  }
}

void TriggerQueue::run_calls(const ExecutionContext& context) const {
  const auto call = [&](const RoutinePointer& routine, RowView arguments) {
    context.routines->call_routine(routine, arguments, context, [](RowView /*row*/) {});
  };
  for (const auto& [function, all_arguments] : calls_) {
    std::vector<std::vector<Value>> columns;
    std::size_t byte_count = 0;
    for (auto next = all_arguments.begin(); next != all_arguments.end();) {
      context.task.yield_periodically();
      byte_count += next->size();
      const auto arguments = decode<std::vector<ValueView>>(*next++).value();
      if (function->array_routine == nullptr ||
          all_arguments.size() <= (arguments.size() == 1 ? 1 : kMaxSingleCallCount)) {
        call(function->routine, arguments);
        continue;
      }
      columns.resize(arguments.size());
      for (std::size_t index = 0; index < arguments.size(); ++index) {
        columns[index].emplace_back(arguments[index]);
      }
      if (next == all_arguments.end() || columns[0].size() == kMaxArrayElementCount ||
          byte_count >= kMaxArrayBytes) {
        std::vector<Value> arrays;
        for (const std::vector<Value>& elements : std::exchange(columns, {})) {
          arrays.push_back(make_array(elements));
        }
        call(function->array_routine, std::vector<ValueView>(arrays.begin(), arrays.end()));
        byte_count = 0;
      }
    }
  }
  for (const auto& [function, arguments] : ordered_calls_) {
    call(function->routine, decode<std::vector<ValueView>>(arguments).value());
  }
}

}  // namespace tessdb::gateway
