#pragma once

#include <absl/functional/function_ref.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "client/interactive/conflict_keys.h"

namespace tessdb {

// The steps of an interactive transaction, by the keys that they provide. It stores only their
// indexes, which count from 0 in execution order.
class DependencyIndex {
 public:
  // Maps the index of a step, highest first, to whether its writes are required.
  using StepSet = std::map<std::uint32_t, bool, std::greater<>>;

  // Precondition: `step_index` is above that of all other steps.
  void add_step(std::uint32_t step_index, const StepKeys& keys);
  // Call it for each of the last steps, in any order.
  void remove_step(const StepKeys& keys);
  // Adds `key` to those that an earlier step provides.
  void add_provided_key(std::uint32_t step_index, StepKeys& keys, ConflictKey key);

  [[nodiscard]] bool has_write() const { return !providers_.empty(); }
  // Returns the indexes of the steps that provide `key`, in ascending order.
  [[nodiscard]] std::span<const std::uint32_t> get_providers(ConflictKey key) const;
  // Returns true if `keys` depend on one of the steps from `begin` to before `end`.
  [[nodiscard]] bool has_dependency(const StepKeys& keys, std::size_t begin, std::size_t end) const;
  // Adds the steps on which `steps` depend, directly or through others, and marks them as required.
  void add_dependencies(StepSet& steps,
                        absl::FunctionRef<const StepKeys&(std::uint32_t)> get_keys) const;

 private:
  boost::unordered_flat_map<ConflictKey, boost::container::small_vector<std::uint32_t, 2>>
      providers_;
};

}  // namespace tessdb
