#include "client/interactive/dependency_index.h"

#include <boost/unordered/unordered_flat_set.hpp>

namespace tessdb {

void DependencyIndex::add_step(std::uint32_t step_index, const StepKeys& keys) {
  for (const ConflictKey key : keys.provided) {
    providers_[key].push_back(step_index);
  }
}

void DependencyIndex::remove_step(const StepKeys& keys) {
  for (const ConflictKey key : keys.provided) {
    const auto entry = providers_.find(key);
    entry->second.pop_back();
    if (entry->second.empty()) {
      providers_.erase(entry);
    }
  }
}

void DependencyIndex::add_provided_key(std::uint32_t step_index, StepKeys& keys, ConflictKey key) {
  auto& providers = providers_[key];
  const auto position = std::lower_bound(providers.begin(), providers.end(), step_index);
  if (position == providers.end() || *position != step_index) {
    providers.insert(position, step_index);
    keys.provided.push_back(key);
  }
}

std::span<const std::uint32_t> DependencyIndex::get_providers(ConflictKey key) const {
  const auto entry = providers_.find(key);
  if (entry == providers_.end()) {
    return {};
  }
  return {entry->second.data(), entry->second.size()};
}

bool DependencyIndex::has_dependency(const StepKeys& keys, std::size_t begin,
                                     std::size_t end) const {
  return begin < end && std::ranges::any_of(keys.needed, [&](ConflictKey key) {
           const std::span<const std::uint32_t> providers = get_providers(key);
           const auto first = std::ranges::lower_bound(providers, begin);
           return first != providers.end() && *first < end;
         });
}

void DependencyIndex::add_dependencies(
    StepSet& steps, absl::FunctionRef<const StepKeys&(std::uint32_t)> get_keys) const {
  if (!has_write()) {
    return;
  }
  boost::unordered_flat_set<ConflictKey> visited_keys;
  // The loop adds only lower indexes, which it visits later.
  for (const auto& [index, is_required] : steps) {
    for (const ConflictKey key : get_keys(index).needed) {
      if (!visited_keys.insert(key).second) {
        continue;
      }
      for (const std::uint32_t provider : get_providers(key)) {
        if (provider < index) {
          steps[provider] = true;
          steps[std::min(provider + get_keys(provider).group_end_offset, index)] = true;
        }
      }
    }
  }
}

}  // namespace tessdb
