// The members of SqlTransaction that make UNIQUE hold after each statement.
//
// A statement that writes a unique key value claims that no other row has it. The commit checks
// only the net change of each entry, which validates the claim unless a later statement releases
// it by removing the value from any row. A lookup of the value validates such a claim instead.

#include "gateway/executor/covering_reads.h"
#include "gateway/executor/sql_transaction.h"

namespace tessdb::gateway {
namespace {

// Returns a lookup for each value that a step before `first_index` wrote and a later one removed.
std::vector<Step> list_claim_lookups(const StepList& steps, std::size_t first_index) {
  CoveringReadFactory factory;
  std::vector<Step> lookups;
  for (const Step& step : steps.get_steps_from(first_index)) {
    const std::vector<UniqueKey>& keys = step.table->definition->unique_keys;
    for (const std::vector<Value>& row : step.released_rows) {
      for (std::size_t index = 0; index < keys.size(); ++index) {
        // A key that becomes ready changes its table, which fails the transaction.
        const auto value_key = find_unique_value_key(*step.table, keys[index], row);
        if (keys[index].is_ready && value_key &&
            steps.get_dependencies().has_dependency({.needed = {*value_key}}, 0, first_index)) {
          lookups.push_back(factory.make_unique_lookup(step.table, index, row));
        }
      }
    }
  }
  return lookups;
}

}  // namespace

bool SqlTransaction::request_released_values(std::vector<Step>& steps) const {
  std::map<TemplatePointer, TemplatePointer> releasing_templates;
  for (Step& step : steps) {
    if (step.changed_unique_columns.empty() || !steps_.has_added_unique_entries(*step.table)) {
      continue;
    }
    TemplatePointer& releasing = releasing_templates[step.operation];
    if (!releasing) {
      releasing = step.make_releasing_template();
    }
    step.operation = releasing;
    step.probe = nullptr;
    step.returns_released_values = true;
  }
  return !releasing_templates.empty();
}

void SqlTransaction::validate_released_claims(std::size_t first_index) {
  if (!execute_lookups(list_claim_lookups(steps_, first_index))) {
    return;
  }
  // A stored row has a claimed value, so the earlier steps must succeed without the releasing ones.
  Selection selection = steps_.select_all_steps();
  std::erase_if(selection, [&](const SelectedStep& selected) {
    return selected.step->index >= first_index && !selected.step->precedes_writes;
  });
  check_result(submit_steps(std::move(selection), Mode::kDryRun));
}

}  // namespace tessdb::gateway
