#include "gateway/session/block_history.h"

#include <algorithm>
#include <array>
#include <utility>

#include "protocol/codec.h"

namespace tessdb::gateway {
namespace {

constexpr std::size_t kMaxHistoryEntryCount = 64;
constexpr std::size_t kMaxHistoryBytes = 64 * kKiB;
constexpr std::size_t kMaxRetainedPlanBytes = kMiB;

bool can_hide_reads(const BlockHistory::Entry& entry) {
  const Plan& plan = *entry.plan;
  return plan.calls_routines || plan.has_subqueries || plan.queries.size() > 1;
}

}  // namespace

void BlockHistory::begin_attempt(std::shared_ptr<const Plan> plan) {
  repeated_index_.reset();
  unused_allocations_.clear();
  attempt_byte_count_ = 0;
  if (!is_complete_ || entries_.size() == kMaxHistoryEntryCount ||
      plan->byte_count > kMaxRetainedPlanBytes) {
    invalidate();
  }
  if (is_complete_) {
    attempt_ = Entry{std::move(plan)};
  }
}

void BlockHistory::begin_repetition(std::size_t index) {
  repeated_index_ = index;
  unused_allocations_ = entries_.at(index).allocations;
  attempt_ = Entry{entries_[index].plan};
}

void BlockHistory::record_row(RowView row) {
  if (!attempt_) {
    return;
  }
  std::size_t byte_count = 0;
  for (const ValueView& value : row) {
    byte_count += sizeof(std::int64_t) + value.get_string_size();
  }
  add_bytes(byte_count + 1);
  // An outcome that is longer than the first one differs already.
  if (attempt_ &&
      (!repeated_index_ || attempt_->outcome.size() <= entries_[*repeated_index_].outcome.size())) {
    attempt_->outcome += encode_to_string(std::vector<Value>(row.begin(), row.end()));
  }
}

void BlockHistory::record_notice(const SqlError& notice) {
  const std::array<ValueView, 4> fields = {ValueView(notice.code), ValueView(notice.what()),
                                           ValueView(notice.detail), ValueView(notice.hint)};
  record_row({});  // Separates it from the rows.
  record_row(fields);
}

void BlockHistory::record_allocation(SequenceAllocation allocation) {
  if (attempt_ && !repeated_index_) {
    attempt_->allocations.push_back(std::move(allocation));
    add_bytes(sizeof(SequenceAllocation));
  }
}

std::optional<std::int64_t> BlockHistory::reuse_allocation(const std::string& table,
                                                           const std::string& column,
                                                           std::size_t count) {
  const auto allocation = std::ranges::find_if(unused_allocations_, [&](const auto& candidate) {
    return candidate.table == table && candidate.column == column && candidate.count == count;
  });
  if (allocation == unused_allocations_.end()) {
    return std::nullopt;
  }
  const std::int64_t first_value = allocation->first_value;
  unused_allocations_.erase(allocation);
  return first_value;
}

void BlockHistory::finish_attempt(std::span<const Value> parameters, std::uint64_t row_count) {
  if (!attempt_) {
    return;
  }
  for (const Value& value : parameters) {
    add_bytes(sizeof(value) + value.get_view().get_string_size());
  }
  if (attempt_) {
    attempt_->parameters.assign(parameters.begin(), parameters.end());
    attempt_->outcome += encode_to_string(row_count);
    byte_count_ += attempt_byte_count_;
    entries_.push_back(*std::move(attempt_));
    attempt_.reset();
  }
}

bool BlockHistory::finish_repetition(std::uint64_t row_count) {
  unused_allocations_.clear();
  return std::exchange(attempt_, std::nullopt).value().outcome + encode_to_string(row_count) ==
         entries_.at(repeated_index_.value()).outcome;
}

void BlockHistory::invalidate() {
  *this = {};
  is_complete_ = false;
}

bool BlockHistory::is_worth_repeating() const {
  return is_complete_ && (std::ranges::any_of(entries_, can_hide_reads) ||
                          (!entries_.empty() && attempt_ && can_hide_reads(*attempt_)));
}

void BlockHistory::add_bytes(std::size_t byte_count) {
  if (!repeated_index_ && byte_count_ + (attempt_byte_count_ += byte_count) > kMaxHistoryBytes) {
    invalidate();
  }
}

}  // namespace tessdb::gateway
