#include "gateway/executor/step_list.h"

#include <boost/unordered/unordered_flat_set.hpp>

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
  observation_count_ += step.is_observation ? 1 : 0;
  steps_.push_back(std::move(step));
}

std::vector<PrimaryKey> StepList::list_written_keys(const Footprints& footprints) const {
  std::vector<PrimaryKey> keys;
  for (const Footprint footprint : footprints) {
    for (const std::uint32_t index : get_providers(footprint)) {
      keys.insert(keys.end(), steps_[index].written_keys.begin(), steps_[index].written_keys.end());
    }
  }
  return keys;
}

Selection StepList::select_observations() {
  Candidates candidates;
  for (std::uint32_t index = 0; index < steps_.size(); ++index) {
    if (steps_[index].is_observation) {
      candidates.emplace_hint(candidates.begin(), index, false);
    }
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
