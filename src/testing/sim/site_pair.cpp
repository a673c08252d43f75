#include "testing/sim/site_pair.h"

#include <spdlog/spdlog.h>

#include "cluster/node/actor_factory.h"
#include "cluster/node/controller.h"
#include "cluster/standby/procedure_steps.h"
#include "testing/history/checker.h"
#include "testing/history/final_state.h"
#include "testing/history/workload_schema.h"

namespace tessdb::sim {
namespace {

constexpr history::Key kSiteKeyCount = 16;

NodeId get_site_host(std::size_t site, NodeId node) {
  return {static_cast<std::uint16_t>(site * kHostsPerSite + node.value)};
}

ClusterConfig make_site_config(const SitePairOptions& options, std::size_t site) {
  ClusterConfig config = options.config;
  config.topology = Topology::make_uniform(options.shapes[site]);
  for (const NodeId node : config.topology.list_processes()) {
    const std::string host = format_host_name(get_site_host(site, node));
    config.topology.nodes[node.value].description.host = host;
    config.processes.push_back({node, host});
  }
  return config;
}

}  // namespace

SitePair::SitePair(const SitePairOptions& options)
    : options_(options),
      configs_{make_site_config(options, 0), make_site_config(options, 1)},
      simulation_(configs_[0], options.seed),
      tracer_(simulation_, options.trace_level) {
  for (std::size_t site = 0; site < tools_.size(); ++site) {
    tools_[site] = std::make_unique<OperatorTool>(simulation_, configs_[site].topology);
  }
  const std::vector<NodeId> remote_hosts = list_hosts(1);
  simulation_.get_network().get_conditions().site_link = {
      {remote_hosts.begin(), remote_hosts.end()}, options.round_trip / 2};
  simulation_.set_exit_handler([this](NodeId host, const Status& status) {
    if (status.is_ok()) {
      start_process(host);
    } else {
      violation_ = make_error(status.get_code(), "host {} exited: {}", host, status);
    }
  });
  simulation_.add_observer([this](const FrameEvent& event) {
    if (const auto announcement = event.decode_as<StandbyAnnouncement>()) {
      protected_epoch_ = std::max(protected_epoch_, announcement->protected_epoch);
    } else if (const auto request = event.decode_as<SiteRequest>()) {
      if (const auto* install = std::get_if<InstallPromotion>(&request->command)) {
        record_promotion(install->view);
      }
    }
  });
}

SitePair::~SitePair() { simulation_.destroy_processes(); }

std::vector<NodeId> SitePair::list_hosts(std::size_t site) const {
  std::vector<NodeId> hosts = configs_[site].topology.list_processes();
  for (NodeId& host : hosts) {
    host = get_site_host(site, host);
  }
  return hosts;
}

SiteClient& SitePair::get_site_client(std::size_t site) { return *tools_[site]; }

NodeId SitePair::get_operator_host(std::size_t site) const { return tools_[site]->get_host(); }

LoadClient& SitePair::get_client(NodeId host) {
  return static_cast<LoadClient&>(
      static_cast<SiteAdapter&>(simulation_.get_actor(get_control_endpoint(host))).get_actor());
}

std::int64_t SitePair::sum_metric(std::size_t site, const std::string& name) const {
  std::int64_t sum = 0;
  for (const NodeId host : list_hosts(site)) {
    sum += simulation_.sum_metrics(host)[name];
  }
  return sum;
}

void SitePair::start_process(NodeId host) {
  if (simulation_.is_running(host)) {
    return;
  }
  spdlog::info("start host {}", host);
  const std::size_t site = host.value / kHostsPerSite;
  const NodeId node{static_cast<std::uint16_t>(host.value % kHostsPerSite)};
  const auto create_actor_at = [&](const ActorContext& host_context, FileSystem& files) {
    const auto create = [&](const ActorContext& context) -> std::unique_ptr<Actor> {
      if (context.self.actor_index != kControlActor) {
        return create_actor(context, files);
      }
      Result<StandbyFiles> standby_files = prepare_standby_files(files);
      TESSDB_CHECK(standby_files.is_ok(), "{}", standby_files.get_status());
      return std::make_unique<Controller>(context, std::nullopt, *std::move(standby_files));
    };
    return std::make_unique<SiteAdapter>(simulation_, host_context, configs_[site],
                                         get_site_host(site, kArbitratorId), create);
  };
  simulation_.start_process(host, list_actor_indexes(configs_[site], node), create_actor_at);
}

void SitePair::start_site(std::size_t site) {
  for (const NodeId host : list_hosts(site)) {
    start_process(host);
  }
}

void SitePair::cut_power(std::size_t site) {
  spdlog::info("site {} loses its power", site);
  for (const NodeId host : list_hosts(site)) {
    simulation_.cut_power(host);
  }
}

void SitePair::isolate_site(std::size_t site) {
  std::vector<NodeId> inner_hosts = list_hosts(site);
  inner_hosts.push_back(client_hosts_.front());
  std::vector<NodeId> outer_hosts = list_hosts(1 - site);
  outer_hosts.push_back(client_hosts_.back());
  std::ranges::copy(list_observer_hosts(), std::back_inserter(outer_hosts));
  simulation_.get_network().partition_hosts(inner_hosts, outer_hosts);
}

void SitePair::end_faults() {
  simulation_.get_network().heal_partitions();
  if (is_observer_running()) {
    for (const NodeId host : list_observer_hosts()) {
      simulation_.pause_process(host, {});
    }
  } else if (observer_ != nullptr) {
    start_observer();
  }
  for (const std::size_t site : {0, 1}) {
    for (const NodeId host : list_hosts(site)) {
      simulation_.pause_process(host, {});
      start_process(host);
    }
  }
}

Status SitePair::initialize_site(std::size_t site) {
  start_site(site);
  run_for(50ms);
  tools_[site]->get_transport().send(get_control_endpoint(get_site_host(site, {})),
                                     AdminRequest{0, InitCommand{}});
  run_for(100ms);
  return retry_site_step(make_procedure(), 10s, [&] {
    const SiteReplies replies = tools_[site]->query_processes();
    return replies.get_durable_epoch() != Epoch{}
               ? Status()
               : make_error(ErrorCode::kUnavailable, "site {} has no durable epoch", site);
  });
}

NodeId SitePair::add_client() {
  const auto create_load = [this](const ActorContext& context) {
    return std::make_unique<LoadClient>(
        context, ClientOptions{.hint_cache_bytes = 0},
        history::WorkloadOptions{.key_count = kSiteKeyCount},
        [this] { return simulation_.get_time().time_since_epoch().count(); },
        [this](const history::Operation& operation) {
          if (operation.end_time != history::kNoCompletion) {
            history_.operations.push_back(operation);
          }
        });
  };
  return simulation_
      .start_client([&](const ActorContext& context, FileSystem&) {
        return std::make_unique<SiteAdapter>(simulation_, context, configs_[primary_site_],
                                             get_site_host(primary_site_, {}), create_load);
      })
      .node;
}

void SitePair::wait_until(const std::function<bool()>& condition) {
  const bool has_completed = simulation_.get_scheduler().run_until(condition, 1min);
  TESSDB_CHECK(has_completed, "a client call outlived its timeout");
}

Status SitePair::start() {
  TESSDB_RETURN_IF_ERROR(initialize_site(0));
  TESSDB_RETURN_IF_ERROR(initialize_site(1));
  client_hosts_ = {add_client(), add_client()};
  std::optional<Status> result;
  history::create_workload_tables(get_client(client_hosts_.front()).get_library(), kSiteKeyCount,
                                  [&](Status status) { result = std::move(status); });
  wait_until([&] { return result.has_value(); });
  return result.value();
}

void SitePair::set_load(double rate) {
  const auto interval = rate == 0 ? 0.0s : 1.0s * client_hosts_.size() / rate;
  for (const NodeId host : client_hosts_) {
    get_client(host).set_mean_interval(std::chrono::duration_cast<Duration>(interval));
  }
}

SiteProcedure SitePair::make_procedure() {
  return {*tools_[get_standby_site()], *tools_[primary_site_], 60s,
          [](const std::string& reason) { spdlog::info("the operator waits: {}", reason); }};
}

Status SitePair::create_standby() {
  spdlog::info("create the standby at site {}", get_standby_site());
  return tessdb::create_standby(make_procedure(), "key", [] { return Status(); }).get_status();
}

// A promotion counts from the first request to install it, because its procedure may not finish.
void SitePair::record_promotion(const View& view) {
  constexpr Duration kMaxAutomaticLoss = 3s;
  if (std::exchange(promoted_pairing_, view.site.promoted_pairing) == view.site.promoted_pairing) {
    return;
  }
  const Epoch epoch = view.site.promotion_epoch;
  primary_site_ = get_standby_site();
  promotions_.push_back({epoch, view.get_generation(),
                         is_failing_over_ ? std::optional(kMaxAutomaticLoss) : std::nullopt});
  if (epoch < protected_epoch_ && !accepts_loss_) {
    violation_ = make_error(ErrorCode::kCorruption, "promoted at epoch {}; epoch {} was protected",
                            epoch, protected_epoch_);
  }
}

Result<Epoch> SitePair::promote_standby(bool accepts_loss) {
  spdlog::info("promote site {}", get_standby_site());
  accepts_loss_ = accepts_loss;
  return tessdb::promote_standby(make_procedure(), accepts_loss);
}

Result<Epoch> SitePair::switch_sites() {
  spdlog::info("switch over to site {}", get_standby_site());
  return tessdb::switch_sites(make_procedure(), "key");
}

std::vector<NodeId> SitePair::list_observer_hosts() const {
  return {observer_host_, observer_tools_.back().get_host()};
}

bool SitePair::is_observer_running() const {
  return observer_ != nullptr && std::ranges::all_of(list_observer_hosts(), [&](NodeId host) {
           return simulation_.is_running(host);
         });
}

void SitePair::start_observer() {
  if (observer_ != nullptr) {
    for (const NodeId host : list_observer_hosts()) {
      simulation_.crash_process(host);
    }
  }
  std::vector<SiteAddress> seeds;
  for (const ClusterConfig& config : configs_) {
    seeds.push_back({config.processes.back().host});
  }
  const auto create_observer = [&](const ActorContext& context) {
    auto observer = std::make_unique<Observer>(context.transport, context.metrics,
                                               context.incarnation, seeds, options_.failover_delay);
    observer_ = observer.get();
    return observer;
  };
  const auto create_adapter = [&](const ActorContext& context, FileSystem&) {
    return std::make_unique<SiteAdapter>(simulation_, context, configs_[0], NodeId{},
                                         create_observer);
  };
  observer_host_ = simulation_.start_client(create_adapter).node;
  observer_tools_.emplace_back(simulation_, configs_[0].topology);
}

void SitePair::attempt_failover() {
  spdlog::info("the observer fails over");
  AutomaticFailover failover = observer_->take_failover();
  failover.decide = [&, host = observer_host_]() -> Result<TimePoint> {
    if (!simulation_.is_running(host)) {
      return Status(ErrorCode::kUnavailable, "the observer has ended");
    }
    return observer_->decide_failover(failover.term, simulation_.get_time());
  };
  is_failing_over_ = true;
  failover_error_ =
      promote_automatically(observer_tools_.back(), failover).get_status().get_message();
  is_failing_over_ = false;
  spdlog::info("the failover has ended: {}", failover_error_);
}

void SitePair::run_for(Duration duration) {
  const TimePoint end_time = simulation_.get_time() + duration;
  const auto is_failover_due = [this] {
    return observer_ != nullptr && simulation_.is_running(observer_host_) &&
           observer_->is_failover_due();
  };
  while (
      simulation_.get_time() < end_time &&
      simulation_.get_scheduler().run_until(is_failover_due, end_time - simulation_.get_time())) {
    attempt_failover();
  }
}

Status SitePair::enable_failover() {
  start_observer();
  TESSDB_RETURN_IF_ERROR(enable_automatic_failover(*tools_[primary_site_]));
  return wait_until_armed();
}

Status SitePair::wait_until_armed() {
  for (int count = 0, armed_count = 0; count < 300; ++count) {
    run_for(100ms);
    const bool is_armed = sum_metric(primary_site_, "failover_suspended") == 0 &&
                          simulation_.sum_metrics(observer_host_)["observer_armed"] == 1;
    armed_count = is_armed ? armed_count + 1 : 0;
    if (armed_count == 3) {
      return {};
    }
  }
  return {ErrorCode::kUnavailable, "liveness: automatic failover is not armed"};
}

Status SitePair::repair_sites() {
  spdlog::info("the faults end");
  end_faults();
  run_for(3s);
  const SiteReplies standby = tools_[get_standby_site()]->query_processes();
  if (std::ranges::any_of(standby.list_answers(), [](const SiteReply* answer) {
        return answer->vote && answer->vote->accepted_view;
      })) {
    const Status status = promote_standby().get_status();
    spdlog::info("the operator's promotion has ended: {}", status);
  }
  TESSDB_RETURN_IF_ERROR(create_standby());
  return wait_until_armed();
}

Status SitePair::wait_until_protected() {
  const SiteProcedure procedure = make_procedure();
  Epoch durable;
  TESSDB_RETURN_IF_ERROR(retry_site_step(procedure, 30s, [&] {
    const SiteReplies replies = procedure.primary.query_processes();
    durable = replies.get_durable_epoch();
    return replies.has_serving_node() && durable.generation == replies.find_view()->get_generation()
               ? Status()
               : make_error(ErrorCode::kUnavailable, "the primary does not serve: {}",
                            replies.describe_problem());
  }));
  return wait_for_protection(procedure, {durable.generation, durable.number + 4}, 30s).get_status();
}

std::size_t SitePair::count_commits(std::optional<std::uint32_t> generation,
                                    TimePoint start_time) const {
  return std::ranges::count_if(history_.operations, [&](const history::Operation& operation) {
    return operation.completion == history::Completion::kSucceeded && !operation.writes.empty() &&
           operation.epoch.generation == generation.value_or(operation.epoch.generation) &&
           Duration(operation.start_time) >= start_time.time_since_epoch();
  });
}

Status SitePair::check_replicas(NodeId verifier) {
  std::optional<Result<std::vector<ReplicaComparison>>> result;
  get_client(verifier).get_library().compare_replicas_async(
      [&](Result<std::vector<ReplicaComparison>> received) { result = std::move(received); });
  wait_until([&] { return result.has_value(); });
  TESSDB_ASSIGN_OR_RETURN(comparisons, result.value());
  const auto different = std::ranges::find(comparisons, false, &ReplicaComparison::is_identical);
  return different == comparisons.end()
             ? Status()
             : make_error(ErrorCode::kCorruption, "the replicas of partition {} differ",
                          different->partition);
}

Status SitePair::check_history(NodeId verifier) {
  const auto wait_for_verifier = [&](const std::function<bool()>& condition) {
    get_client(verifier);
    wait_until(condition);
  };
  std::uint64_t view_number = 0;  // It rises with each call, so a failed scan is repeated.
  TESSDB_RETURN_IF_ERROR(history::collect_final_state(
      get_client(verifier).get_recording_client(), wait_for_verifier, [&] { return ++view_number; },
      kSiteKeyCount, history_));
  const SiteReplies replies = tools_[primary_site_]->query_processes();
  const View& view = *replies.find_view();
  // A promotion loses durable epochs that are not protected, unlike a cluster recovery.
  const auto is_unprotected = [&](Epoch epoch) {
    return is_epoch_lost(view.restart_epochs, epoch) &&
           std::ranges::count(promotions_, view.restart_epochs[epoch.generation - 1],
                              &history::Promotion::epoch) > 0;
  };
  std::erase_if(history_.operations, [&](history::Operation& operation) {
    operation.is_durable &= !is_unprotected(operation.epoch);
    return is_unprotected(operation.epoch) && (operation.answer == history::Answer::kDurable ||
                                               operation.kind == history::OperationKind::kSnapshot);
  });
  std::vector<history::Violation> violations =
      history::check_history(history_, {.allows_lost_epochs = true});
  for (const history::Promotion& promotion : promotions_) {
    if (std::optional<history::Violation> violation = check_promotion(history_, promotion)) {
      violations.push_back(*std::move(violation));
    }
  }
  return violations.empty()
             ? Status()
             : make_error(ErrorCode::kFailedPrecondition, "{}: {}", violations.front().promise,
                          violations.front().description);
}

Status SitePair::finish() {
  spdlog::info("the final checks start");
  set_load(0);
  for (const NodeId host : client_hosts_) {
    wait_until([&client = get_client(host)] { return client.is_idle(); });
  }
  TESSDB_RETURN_IF_ERROR(retry_site_step(make_procedure(), 30s, [&] {
    const SiteReplies replies = tools_[primary_site_]->query_processes();
    return replies.has_serving_node() &&
                   std::ranges::all_of(replies.list_answers(), &SiteReply::is_serving)
               ? Status()
               : make_error(ErrorCode::kUnavailable, "liveness: a process does not serve: {}",
                            replies.describe_problem());
  }));
  run_for(1s);
  const NodeId verifier = add_client();
  TESSDB_RETURN_IF_ERROR(check_history(verifier));
  TESSDB_RETURN_IF_ERROR(check_replicas(verifier));
  return violation_;
}

}  // namespace tessdb::sim
