#include "gateway/planner/plan_cache.h"

namespace tessdb::gateway {
namespace {

constexpr std::size_t kMaxCachedSqlSize = 16 * kKiB;
constexpr std::size_t kMaxCachedTextCount = 512;
// Some drivers declare the smallest integer type that holds each value.
constexpr std::size_t kMaxVariantCount = 16;
constexpr std::size_t kMaxPlanCacheBytes = 16 * kMiB;

}  // namespace

std::shared_ptr<const ParseTree> PlanCache::parse_sql(std::string_view sql) {
  if (const auto entry = entries_.find(sql); entry != entries_.end()) {
    return entry->second.tree;
  }
  auto tree = std::make_shared<const ParseTree>(sql);
  const std::size_t hash = std::hash<std::string_view>()(sql);
  if (sql.size() <= kMaxCachedSqlSize &&
      std::exchange(seen_hashes_[hash % seen_hashes_.size()], hash) == hash) {
    check_size();
    entries_.emplace(tree->get_sql(), Entry{tree});
  }
  return tree;
}

std::shared_ptr<const Plan> PlanCache::find_plan(const ParseTree& tree,
                                                 const std::vector<SqlType>& types,
                                                 absl::TimeZone zone) const {
  if (const auto entry = entries_.find(tree.get_sql()); entry != entries_.end()) {
    for (const Variant& variant : entry->second.variants) {
      if (variant.types == types && variant.zone == zone) {
        return variant.plan;
      }
    }
  }
  return nullptr;
}

void PlanCache::store_plan(const ParseTree& tree, const std::vector<SqlType>& types,
                           absl::TimeZone zone, std::shared_ptr<const Plan> plan) {
  const auto entry = entries_.find(tree.get_sql());
  if (entry == entries_.end() || tree.get_statements().size() > 1 ||
      plan->has_current_time_literal) {
    return;
  }
  std::vector<Variant>& variants = entry->second.variants;
  std::erase_if(variants, [&](const Variant& variant) {
    return variant.types == types && variant.zone == zone;
  });
  variants.erase(variants.begin(),
                 variants.begin() + (variants.size() == kMaxVariantCount ? 1 : 0));
  variants.push_back({types, zone, std::move(plan)});
  check_size();
}

void PlanCache::check_size() {
  std::size_t byte_count = 0;
  for (const auto& [sql, entry] : entries_) {
    byte_count += entry.tree->get_byte_count();
    for (const Variant& variant : entry.variants) {
      byte_count += variant.plan->byte_count + variant.plan->program_bytes +
                    variant.types.size() * sizeof(SqlType);
    }
  }
  if (byte_count > kMaxPlanCacheBytes || entries_.size() > kMaxCachedTextCount) {
    entries_.clear();
  }
}

}  // namespace tessdb::gateway
