#pragma once

#include <set>

#include "client/interactive/dependency_index.h"
#include "gateway/executor/step.h"
#include "tessdb/result_set.h"

namespace tessdb::gateway {

struct SelectedStep {
  Step* step;
  bool uses_probe = false;

  [[nodiscard]] bool is_new() const { return step->fingerprint.empty(); }
  [[nodiscard]] const OperationTemplate& get_template() const {
    return uses_probe ? *step->probe : *step->operation;
  }
};

// The steps of one request, in execution order. Valid until its StepList changes.
using Selection = std::vector<SelectedStep>;

// The steps of a SQL transaction, with their results.
class StepList {
 public:
  Step& add_step(Step step);
  void reserve_steps(std::size_t count) { steps_.reserve(count); }
  // Removes and returns the steps from `index` on.
  std::vector<Step> remove_steps(std::size_t index);

  [[nodiscard]] std::size_t size() const { return steps_.size(); }
  [[nodiscard]] std::span<const Step> get_steps_from(std::size_t index) const {
    return std::span(steps_).subspan(index);
  }

  [[nodiscard]] std::size_t get_validation_count() const { return validation_count_; }
  // Throws 54000 if the steps exceed the limits of a transaction.
  void check_size() const;
  [[nodiscard]] const DependencyIndex& get_dependencies() const { return dependencies_; }
  // Returns true if `step` depends on one of those from `begin` to before `end` that another
  // writer has added.
  [[nodiscard]] bool depends_on_other_writer(const Step& step, std::size_t begin,
                                             std::size_t end) const;
  [[nodiscard]] bool has_added_unique_entries(const SqlTable& table) const {
    return tables_with_added_entries_.contains(table.get_name());
  }
  // Returns the rows that got unique key entries from the steps that provide `conflict_key`.
  [[nodiscard]] std::vector<PrimaryKey> list_written_keys(ConflictKey conflict_key) const;

  // Stores what a dry run of `step` returned. It then provides the unique key values that it wrote.
  void record_result(Step& step, const OperationResult& result);

  // Selects the steps that have not been executed, and those on which they depend.
  Selection select_new_steps() { return select_with_dependencies({}); }
  // Also selects what validates the result of each other step.
  Selection select_observations();
  // Also selects the steps from `index` on.
  Selection select_steps_from(std::size_t index);
  Selection select_all_steps();

 private:
  // A step whose writes are not required is selected only for its result.
  Selection select_with_dependencies(DependencyIndex::StepSet candidates);

  std::vector<Step> steps_;

  std::size_t byte_count_ = 0;
  std::size_t validation_count_ = 0;
  DependencyIndex dependencies_;
  std::set<std::string, std::less<>> tables_with_added_entries_;
};

}  // namespace tessdb::gateway
