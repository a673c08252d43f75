#pragma once

// The hidden table of the subscriptions. All rows are in one partition. Each subscription has a
// row with the part 0, and further ones whose `data` is the state from which a reader resumes.

#include "engine/program/catalog.h"

namespace tessdb {

inline constexpr const char* kSubscriptionTable = "$subscription";

enum SubscriptionColumn : std::uint8_t {
  kSubscriptionShard,  // Always 0.
  kSubscriptionName,
  kSubscriptionPart,
  kSubscriptionId,
  kSubscriptionGeneration,  // These two are the position, or 0 until the creation is complete.
  kSubscriptionNumber,
  kSubscriptionTime,
  kSubscriptionRetainedGeneration,  // These two are as in SubscriptionSummary::retained_epoch.
  kSubscriptionRetainedNumber,
  kSubscriptionCatalogVersion,
  kSubscriptionError,  // Empty unless the subscription has failed.
  kSubscriptionData,
};

TableSchema make_subscription_schema();

// Returns null if the table is absent, or if an earlier release has created another of that name.
const Table* find_subscription_table(const Catalog& catalog);

// Fails if the change from `catalog` to `next` alters the table, or creates another of that name.
Status check_subscription_table(const Catalog& catalog, const Catalog& next);

// Returns the hash that selects the table's partition.
std::uint64_t get_subscription_key_hash();

}  // namespace tessdb
