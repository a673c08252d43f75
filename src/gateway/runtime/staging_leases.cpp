#include "gateway/runtime/staging_leases.h"

#include <spdlog/spdlog.h>

#include "gateway/runtime/cluster_context.h"
#include "io/poller.h"

namespace tessdb::gateway {
namespace {

constexpr Duration kLeasePeriod = 500ms;
constexpr std::int64_t kMinLeasePeriodCount = 4;

TableSchema make_lease_schema() {
  return {.name = kStagingLeaseTable,
          .columns = {{"shard"}, {"name", ValueType::kText}, {"renewal_count"}, {"period_count"}},
          .primary_key = {"shard", "name"},
          .partition_key = {"shard"}};  // It is 0, except for AdvisoryLocks.
}

}  // namespace

Duration StagingLeases::get_lease_duration() const { return lease_period_count_ * kLeasePeriod; }

void StagingLeases::acquire_lease(const std::string& name, SessionTask& task) {
  own_leases_[name] = State::kHeld;
  throw_if_error(renew_lease(name, task));
}

void StagingLeases::release_lease(const std::string& name, bool is_published) {
  own_leases_[name] = is_published ? State::kPublished : State::kAbandoned;
  if (task_ != nullptr) {
    task_->wake();
  }
}

void StagingLeases::maintain_leases(SessionTask& task, Duration lease_duration,
                                    bool drops_expired_tables) {
  task_ = &task;
  lease_period_count_ = std::max(lease_duration / kLeasePeriod, kMinLeasePeriodCount);
  TimePoint check_time = read_clock() + kLeasePeriod;
  for (bool is_last = false; !is_last;) {
    if (!task.is_shutting_down()) {
      task.wait_for_wake(check_time);
    }
    is_last = task.is_shutting_down();
    update_own_leases();
    if (read_clock() >= check_time) {
      for (const std::function<void()>& renew : renewals_) {
        renew();
      }
      if (drops_expired_tables) {
        drop_expired_tables();
      }
      check_time = read_clock() + kLeasePeriod;
    }
  }
}

TransactionResult StagingLeases::execute_program(const Program& program,
                                                 const std::vector<ValueView>& parameters,
                                                 SessionTask& task) {
  return task.wait_for_callback<TransactionResult>(
      [&](auto callback) {
        cluster_.client.execute_async(program, parameters, {}, std::move(callback));
      },
      SessionTask::Interruptible::kNo);
}

Status StagingLeases::renew_lease(const std::string& name, SessionTask& task) {
  Program renewal;
  renewal.upsert(kStagingLeaseTable, {0, parameter(0)})
      .set("renewal_count", coalesce(column("renewal_count"), 0) + 1)
      .set("period_count", lease_period_count_);
  if (const TransactionResult result = execute_program(renewal, {name}, task);
      result.get_code() != ErrorCode::kUnknownTable) {
    return result.get_status();
  }
  create_lease_table(task);
  return execute_program(renewal, {name}, task).get_status();
}

void StagingLeases::create_lease_table(SessionTask& task) {
  std::ignore = task.wait_for_callback<TransactionResult>(
      [&](auto callback) {
        cluster_.client.create_table_async(make_lease_schema(), std::move(callback));
      },
      SessionTask::Interruptible::kNo);
}

bool StagingLeases::end_lease(const std::string& name, bool drops_table) {
  // Any user who may write can add a lease, which must not drop an ordinary table.
  if (drops_table && is_staged_table_name(name)) {
    const auto drop = task_->wait_for_callback<TransactionResult>(
        [&](auto callback) { cluster_.client.drop_table_async(name, std::move(callback)); },
        SessionTask::Interruptible::kNo);
    if (!drop.is_ok() && drop.get_code() != ErrorCode::kUnknownTable) {
      return false;
    }
  }
  Program erasure;
  erasure.erase(kStagingLeaseTable, {0, parameter(0)});
  const TransactionResult result = execute_program(erasure, {name}, *task_);
  return result.is_ok() || result.get_code() == ErrorCode::kUnknownTable;
}

// Sessions add and change entries meanwhile, but remove none.
void StagingLeases::update_own_leases() {
  for (auto lease = own_leases_.begin(); lease != own_leases_.end();) {
    if (lease->second == State::kHeld) {
      std::ignore = renew_lease(lease->first, *task_);
      ++lease;
    } else if (end_lease(lease->first, lease->second == State::kAbandoned)) {
      lease = own_leases_.erase(lease);
    } else if (task_->is_shutting_down()) {
      return;
    } else {
      ++lease;
    }
  }
}

void StagingLeases::drop_expired_tables() {
  try {
    cluster_.confirm_schema(*task_);
  } catch (const std::exception&) {
    return;  // The cluster is unavailable, or the gateway stops.
  }
  if (observations_.empty() &&
      std::ranges::none_of(cluster_.schema.get_tables(),
                           [](const auto& entry) { return entry.second->is_staged(); })) {
    return;
  }
  Program read;
  read.read(kStagingLeaseTable, by_prefix({0}))
      .returning({column("name"), coalesce(column("renewal_count"), 0),
                  coalesce(column("period_count"), 0)});
  const TransactionResult leases = execute_program(read, {}, *task_);
  std::map<std::string, Observation> previous = std::exchange(observations_, {});
  for (const ResultRow& row : leases.is_ok() ? leases[0].get_rows() : std::vector<ResultRow>()) {
    const std::string name(row[0].get_string());
    const auto [renewal_count, unchanged_count] = previous[name];
    Observation& observation = observations_[name] = {row[1].get_int64()};
    observation.unchanged_count =
        observation.renewal_count == renewal_count ? unchanged_count + 1 : 0;
    if (observation.unchanged_count >= row[2].get_int64() && !task_->is_shutting_down() &&
        end_lease(name, true)) {
      spdlog::info("the lease of the staged table {} has expired", quote_excerpt(name, 200));
    }
  }
}

}  // namespace tessdb::gateway
