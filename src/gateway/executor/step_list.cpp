#include "gateway/executor/step_list.h"

#include <boost/unordered/unordered_flat_set.hpp>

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

void StepList::add_step(Step step) {
  for (const Footprint footprint : step.provided) {
    providers_[footprint].push_back(steps_.size());
  }
  if (step.adds_unique_entries) {
    tables_with_added_entries_.emplace(step.table->get_name());
  }
  byte_count_ += step.get_byte_count();
  validation_count_ += step.is_validation ? 1 : 0;
  step.index = steps_.size();
  steps_.push_back(std::move(step));
}

std::vector<Step> StepList::remove_steps(std::size_t index) {
  const auto begin = steps_.begin() + static_cast<std::ptrdiff_t>(index);
  std::vector<Step> removed(std::make_move_iterator(begin), std::make_move_iterator(steps_.end()));
  steps_.erase(begin, steps_.end());
  for (const Step& step : removed) {
    for (const Footprint footprint : step.provided) {
      const auto entry = providers_.find(footprint);
      entry->second.pop_back();
      if (entry->second.empty()) {
        providers_.erase(entry);
      }
    }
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

bool StepList::has_dependency(const Step& step, std::size_t begin, std::size_t end) const {
  return begin < end && std::ranges::any_of(step.needed, [&](Footprint footprint) {
           const std::span<const std::uint32_t> providers = get_providers(footprint);
           const auto first = std::ranges::lower_bound(providers, begin);
           return first != providers.end() && *first < end;
         });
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
      if (const auto footprint = find_unique_value_footprint(*step.table, key, row)) {
        add_provider(step, *footprint);
      }
    }
  }
}

void StepList::add_provider(Step& step, Footprint footprint) {
  auto& providers = providers_[footprint];
  const auto position = std::lower_bound(providers.begin(), providers.end(), step.index);
  if (position == providers.end() || *position != step.index) {
    providers.insert(position, step.index);
    step.provided.push_back(footprint);
  }
}

std::vector<PrimaryKey> StepList::list_written_keys(Footprint footprint) const {
  std::vector<PrimaryKey> keys;
  for (const std::uint32_t index : get_providers(footprint)) {
    const Step& step = steps_[index];
    for (std::size_t row_index = 0; row_index < step.written_keys.size(); ++row_index) {
      const auto has_value = [&](const UniqueKey& key) {
        return find_unique_value_footprint(*step.table, key, step.updated_rows[row_index]) ==
               footprint;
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

bool StepList::is_provided_before(Footprint footprint, std::size_t end) const {
  const std::span<const std::uint32_t> providers = get_providers(footprint);
  return !providers.empty() && providers.front() < end;
}

Selection StepList::select_observations() {
  Candidates candidates;
  for (std::uint32_t index = 0; index < steps_.size(); ++index) {
    candidates.emplace_hint(candidates.begin(), index, false);
  }
  return select_with_dependencies(std::move(candidates));
}

Selection StepList::select_steps_from(std::size_t index) {
  Candidates candidates;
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

Selection StepList::select_with_dependencies(Candidates candidates) {
  for (std::uint32_t end = steps_.size(); end > 0 && steps_[end - 1].fingerprint.empty(); --end) {
    candidates[end - 1] = true;
  }
  Selection selection;
  boost::unordered_flat_set<Footprint> needed;
  // The loop adds only lower indexes, which it visits later.
  for (const auto& [index, is_required] : candidates) {
    Step& step = steps_[index];
    selection.push_back({&step, !is_required && step.probe != nullptr});
    for (const Footprint footprint : step.needed) {
      if (!needed.insert(footprint).second) {
        continue;
      }
      for (const std::uint32_t provider : get_providers(footprint)) {
        if (provider < index) {
          candidates[provider] = true;
          candidates[std::min(provider + steps_[provider].last_unique_update_offset, index)] = true;
        }
      }
    }
  }
  std::reverse(selection.begin(), selection.end());
  move_lookups_to_front(selection);
  return selection;
}

std::span<const std::uint32_t> StepList::get_providers(Footprint footprint) const {
  const auto entry = providers_.find(footprint);
  if (entry == providers_.end()) {
    return {};
  }
  return {entry->second.data(), entry->second.size()};
}

}  // namespace tessdb::gateway
