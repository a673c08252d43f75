#pragma once

#include <array>

#include "cluster/standby/observer.h"
#include "testing/history/failover_check.h"
#include "testing/sim/load_client.h"
#include "testing/sim/operator_tool.h"
#include "testing/sim/site_adapter.h"
#include "testing/sim/tracer.h"

namespace tessdb::sim {

struct SitePairOptions {
  std::uint64_t seed = 1;
  std::array<UniformShape, 2> shapes{{{2, 2, 1, 2}, {1, 2, 2, 1}}};
  ClusterConfig config;   // Its topology is replaced.
  Duration round_trip{};  // Between the sites. The clients are at site 0.
  Duration failover_delay = 3s;
  TraceLevel trace_level = TraceLevel::kNone;
};

// Two simulated clusters, of which site 0 starts as the primary, with clients and their history.
class SitePair {
 public:
  explicit SitePair(const SitePairOptions& options);
  ~SitePair();

  Simulation& get_simulation() { return simulation_; }
  [[nodiscard]] const history::History& get_history() const { return history_; }
  [[nodiscard]] std::size_t get_primary_site() const { return primary_site_; }
  [[nodiscard]] std::size_t get_standby_site() const { return 1 - primary_site_; }
  // Returns the hosts of the site's arbitrator and nodes, indexed by NodeId.
  [[nodiscard]] std::vector<NodeId> list_hosts(std::size_t site) const;
  [[nodiscard]] const std::vector<NodeId>& get_client_hosts() const { return client_hosts_; }
  [[nodiscard]] std::vector<NodeId> list_observer_hosts() const;
  [[nodiscard]] const std::vector<history::Promotion>& get_promotions() const {
    return promotions_;
  }
  [[nodiscard]] const std::string& get_failover_error() const { return failover_error_; }
  SiteClient& get_site_client(std::size_t site);
  [[nodiscard]] NodeId get_operator_host(std::size_t site) const;  // That of the site's client.
  LoadClient& get_client(NodeId host);
  [[nodiscard]] std::int64_t sum_metric(std::size_t site, const std::string& name) const;

  // Initializes both clusters, creates the workload's tables at site 0, and starts the clients.
  Status start();
  // Does nothing if the process runs.
  void start_process(NodeId host);
  void start_site(std::size_t site);
  void cut_power(std::size_t site);
  void set_load(double rate);
  // Cuts the site and one client off from the other site, the other client and the observer.
  void isolate_site(std::size_t site);
  // The observer fails over only within this call, which then may take longer.
  void run_for(Duration duration);
  // Heals the network, and starts and resumes all processes.
  void end_faults();

  // These run the operator's procedures. After a promotion, the other site is the primary one.
  Status create_standby();
  Result<Epoch> promote_standby(bool accepts_loss = false);
  Result<Epoch> switch_sites();
  // Starts the observer, and waits until a failover is armed.
  Status enable_failover();
  Status wait_until_armed();
  // Ends the faults, completes an interrupted failover, and waits for a standby and an armed term.
  Status repair_sites();
  // Waits until the standby has protected the epoch that is durable now.
  Status wait_until_protected();
  // Returns the number of writes that were acknowledged in `generation`, from `start_time` on.
  [[nodiscard]] std::size_t count_commits(std::optional<std::uint32_t> generation,
                                          TimePoint start_time) const;

  // Ends the load. Checks the history at the primary site, that its replicas are identical, and
  // that no promotion has lost an epoch that any message called protected.
  Status finish();

 private:
  void start_observer();
  [[nodiscard]] bool is_observer_running() const;
  void attempt_failover();
  NodeId add_client();
  void wait_until(const std::function<bool()>& condition);
  Status initialize_site(std::size_t site);
  [[nodiscard]] SiteProcedure make_procedure();
  void record_promotion(const View& view);
  Status check_replicas(NodeId verifier);
  Status check_history(NodeId verifier);

  SitePairOptions options_;
  std::array<ClusterConfig, 2> configs_;
  history::History history_;
  Simulation simulation_;
  Tracer tracer_;
  std::array<std::unique_ptr<OperatorTool>, 2> tools_;
  std::vector<NodeId> client_hosts_;
  std::size_t primary_site_ = 0;
  Epoch protected_epoch_;  // The highest one that a supervisor has announced.
  std::vector<history::Promotion> promotions_;
  PairingId promoted_pairing_;  // Of the last one.
  // The observer's blocking calls use a second host, which shares its faults.
  Observer* observer_ = nullptr;
  NodeId observer_host_;
  std::list<OperatorTool> observer_tools_;
  bool accepts_loss_ = false;
  bool is_failing_over_ = false;
  std::string failover_error_;  // Of the last attempt.
  Status violation_;
};

}  // namespace tessdb::sim
