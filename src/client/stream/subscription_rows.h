#pragma once

// The programs on the table of the subscriptions, and the meaning of their results.

#include "client/stream/epoch_merger.h"
#include "tessdb/transaction.h"

namespace tessdb {

inline constexpr std::size_t kMaxSubscriptionCount = 64;

struct RowRequest {
  Program program;
  std::vector<Value> parameters{};
};

// Inserts the rows of an incomplete subscription, which retains the whole log, or takes over such
// rows. Fails with kDuplicateKey or kConditionFailed otherwise; see explain_insertion_failure.
RowRequest build_subscription_insertion(const SubscriptionIdentity& subscription, Timestamp now);
Status explain_insertion_failure(const TransactionResult& result, std::string_view name);

// Stores the position and the resume point of `batch`, unless the stored position is as high.
// Without `includes_catalog`, it fails with kConflict if the stored catalog is another one.
RowRequest build_position_update(const BatchContents& batch, bool includes_catalog);
Status explain_update_result(const TransactionResult& result, std::string_view name);

// Marks the subscription as failed, unless another consumer has passed `position`.
RowRequest build_failure_update(const SubscriptionIdentity& subscription, Epoch position,
                                const Status& error);

// Its first operation has no row if the subscription does not exist.
RowRequest build_subscription_erasure(const std::string& name);

RowRequest build_subscription_listing();
std::vector<SubscriptionInfo> parse_subscription_listing(const TransactionResult& result);

RowRequest build_subscription_read(const std::string& name);
// Fails unless the subscription exists, is complete and has not failed.
Result<EpochMerger::Start> parse_subscription_read(const TransactionResult& result,
                                                   const std::string& name);

Status make_unknown_subscription_error(std::string_view name);

}  // namespace tessdb
