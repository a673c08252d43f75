#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "gateway/planner/plan.h"

namespace tessdb::gateway {

// The parse trees and plans of the statements that the sessions of one thread send repeatedly. Many
// drivers parse each execution again.
class PlanCache {
 public:
  // Throws SqlError.
  std::shared_ptr<const ParseTree> parse_sql(std::string_view sql);

  // The plan is for these parameter types, and for literals in `zone`. Its tables may have changed.
  [[nodiscard]] std::shared_ptr<const Plan> find_plan(const ParseTree& tree,
                                                      const std::vector<SqlType>& types,
                                                      absl::TimeZone zone) const;
  // Does nothing unless `tree` is cached.
  void store_plan(const ParseTree& tree, const std::vector<SqlType>& types, absl::TimeZone zone,
                  std::shared_ptr<const Plan> plan);

 private:
  struct Variant {
    std::vector<SqlType> types;
    absl::TimeZone zone;
    std::shared_ptr<const Plan> plan;
  };

  struct Entry {
    std::shared_ptr<const ParseTree> tree;
    std::vector<Variant> variants{};
  };

  // Empties the cache if it is too large.
  void check_size();

  // The keys refer to the trees.
  boost::unordered_flat_map<std::string_view, Entry> entries_;
  // A text enters at its second use, so that texts with changing literals evict nothing.
  std::array<std::size_t, 4096> seen_hashes_{};
};

}  // namespace tessdb::gateway
