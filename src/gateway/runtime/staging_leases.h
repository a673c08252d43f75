#pragma once

#include <list>
#include <map>

#include "gateway/runtime/session_task.h"
#include "tessdb/async_client.h"

namespace tessdb::gateway {

struct ClusterContext;

// Makes staged tables end with their owners. Each thread renews a counter in kStagingLeaseTable for
// each of its tables, and any gateway drops a table whose counter has stopped. An owner that only
// stalled then fails to publish it. A table of release 0.3.0 has no counter, and stays.
class StagingLeases {
 public:
  // While it exists, `renew` is called in each period. That function must not wait.
  class Renewal {
   public:
    Renewal(StagingLeases& leases, std::function<void()> renew)
        : renewals_(leases.renewals_),
          position_(renewals_.insert(renewals_.end(), std::move(renew))) {}
    Renewal(const Renewal&) = delete;
    ~Renewal() { renewals_.erase(position_); }

   private:
    std::list<std::function<void()>>& renewals_;
    std::list<std::function<void()>>::iterator position_;
  };

  explicit StagingLeases(ClusterContext& cluster) : cluster_(cluster) {}

  // Returns the gateway's timeout, but at least 2 s.
  [[nodiscard]] Duration get_lease_duration() const;

  // Precedes the creation of the table `name`. Throws SqlError, and release_lease must still
  // follow.
  void acquire_lease(const std::string& name, SessionTask& task);
  // Ends the lease in the background, after dropping the table unless it was published.
  void release_lease(const std::string& name, bool is_published);

  // Has no effect if kStagingLeaseTable exists. The next access to it reports a failure.
  void create_lease_table(SessionTask& task);

  // The body of the thread's background `task`. After request_shutdown, it makes a last attempt to
  // end the released leases. One thread of a gateway suffices for `drops_expired_tables`.
  void maintain_leases(SessionTask& task, Duration lease_duration, bool drops_expired_tables);

 private:
  enum class State : std::uint8_t { kHeld, kAbandoned, kPublished };

  // Expiry counts successful reads instead of time, so an outage of the cluster ends no lease.
  struct Observation {
    std::int64_t renewal_count = 0;
    std::int64_t unchanged_count = 0;
  };

  TransactionResult execute_program(const Program& program,
                                    const std::vector<ValueView>& parameters, SessionTask& task);
  Status renew_lease(const std::string& name, SessionTask& task);
  // Returns false if it must be repeated.
  bool end_lease(const std::string& name, bool drops_table);
  void update_own_leases();
  void drop_expired_tables();

  ClusterContext& cluster_;
  SessionTask* task_ = nullptr;
  std::int64_t lease_period_count_ = 0;
  std::list<std::function<void()>> renewals_;
  std::map<std::string, State> own_leases_;
  std::map<std::string, Observation> observations_;
};

}  // namespace tessdb::gateway
