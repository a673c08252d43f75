#include "gateway/executor/step_list.h"

#include "gateway/process_memory.h"
#include "tessdb/limits.h"

namespace tessdb::gateway {
namespace {

void move_lookups_to_front(Selection& selection) {
  std::stable_partition(selection.begin(), selection.end(), [](const SelectedStep& selected) {
    return selected.step->precedes_writes;
  });
}

}  // namespace

Step& StepList::add_step(Step step) {
  dependencies_.add_step(steps_.size(), step);
  if (step.adds_unique_entries) {
    tables_with_added_entries_.emplace(step.table->get_name());
  }
  byte_count_ += step.get_byte_count();
  validation_count_ += step.is_validation ? 1 : 0;
  step.index = steps_.size();
  return steps_.emplace_back(std::move(step));
}

std::vector<Step> StepList::remove_steps(std::size_t index) {
  const auto begin = steps_.begin() + static_cast<std::ptrdiff_t>(index);
  std::vector<Step> removed(std::make_move_iterator(begin), std::make_move_iterator(steps_.end()));
  steps_.erase(begin, steps_.end());
  for (const Step& step : removed) {
    dependencies_.remove_step(step);
    byte_count_ -= step.get_byte_count();
    validation_count_ -= step.is_validation ? 1 : 0;
  }
  if (steps_.empty()) {
    tables_with_added_entries_.clear();
  }
  return removed;
}

void StepList::check_size() const {
  check_transaction_size(steps_.size() - validation_count_, byte_count_);
  check_free_memory(steps_.size() * sizeof(Step));
  if (validation_count_ > kMaxValidationCount) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "the transaction must validate more than {} rolled-back or released keys",
                   kMaxValidationCount);
  }
}

void StepList::record_result(Step& step, const OperationResult& result) {
  step.fingerprint = result.get_fingerprint().data;
  step.row_count = result.get_row_count();
  byte_count_ += step.fingerprint.size();
  if (step.adds_unique_entries || step.returns_released_values) {
    for (const ResultRow& row : result.get_rows()) {
      step.record_written_row(row);
    }
  }
  for (const std::vector<Value>& row : step.updated_rows) {
    for (const UniqueKey& key : step.table->definition->unique_keys) {
      if (const auto conflict_key = find_unique_value_key(*step.table, key, row)) {
        dependencies_.add_provided_key(step.index, step, *conflict_key);
      }
    }
  }
}

bool StepList::depends_on_other_writer(const Step& step, std::size_t begin, std::size_t end) const {
  return begin < end && std::ranges::any_of(step.needed, [&](ConflictKey key) {
           const std::span<const std::uint32_t> providers = dependencies_.get_providers(key);
           return std::any_of(std::ranges::lower_bound(providers, begin),
                              std::ranges::lower_bound(providers, end), [&](std::uint32_t index) {
                                return step.writer_id == 0 ||
                                       steps_[index].writer_id != step.writer_id;
                              });
         });
}

std::vector<PrimaryKey> StepList::list_written_keys(ConflictKey conflict_key) const {
  std::vector<PrimaryKey> keys;
  for (const std::uint32_t index : dependencies_.get_providers(conflict_key)) {
    const Step& step = steps_[index];
    for (std::size_t row_index = 0; row_index < step.written_keys.size(); ++row_index) {
      const auto has_value = [&](const UniqueKey& key) {
        return find_unique_value_key(*step.table, key, step.updated_rows[row_index]) ==
               conflict_key;
      };
      // Only an update writes several rows.
      if (step.written_keys.size() == 1 ||
          std::ranges::any_of(step.table->definition->unique_keys, has_value)) {
        keys.push_back(step.written_keys[row_index]);
      }
    }
  }
  return keys;
}

Selection StepList::select_observations() {
  DependencyIndex::StepSet candidates;
  for (std::uint32_t index = 0; index < steps_.size(); ++index) {
    candidates.emplace_hint(candidates.begin(), index, false);
  }
  return select_with_dependencies(std::move(candidates));
}

Selection StepList::select_steps_from(std::size_t index) {
  DependencyIndex::StepSet candidates;
  for (; index < steps_.size(); ++index) {
    candidates.emplace_hint(candidates.begin(), index, true);
  }
  return select_with_dependencies(std::move(candidates));
}

Selection StepList::select_all_steps() {
  Selection selection;
  for (Step& step : steps_) {
    selection.push_back({&step});
  }
  move_lookups_to_front(selection);
  return selection;
}

Selection StepList::select_with_dependencies(DependencyIndex::StepSet candidates) {
  for (std::uint32_t end = steps_.size(); end > 0 && steps_[end - 1].fingerprint.empty(); --end) {
    candidates[end - 1] = true;
  }
  dependencies_.add_dependencies(
      candidates, [&](std::uint32_t index) -> const StepKeys& { return steps_[index]; });
  Selection selection;
  for (const auto& [index, is_required] : candidates) {
    selection.push_back({&steps_[index], !is_required && steps_[index].probe != nullptr});
  }
  std::reverse(selection.begin(), selection.end());
  move_lookups_to_front(selection);
  return selection;
}

}  // namespace tessdb::gateway
