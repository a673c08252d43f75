#include "benchmarks/in_process/in_process_cluster.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "benchmarks/load_generator/open_loop.h"
#include "client/driver_handle.h"
#include "cluster/durability/disk_messages.h"
#include "cluster/node/actor_factory.h"
#include "common/thread_cpu_time.h"
#include "protocol/admin_messages.h"

namespace tessdb::bench {

// The transport of one actor, and the frames that were sent to that actor.
class InProcessCluster::ActorHost final : public Transport {
 public:
  ActorHost(InProcessCluster& cluster, Endpoint self)
      : cluster_(cluster), self_(self), cost_(cluster.get_cost(self)) {}

  void create_node_actor(FileSystem& file_system) {
    context_.emplace(ActorContext{cluster_.config_, self_, kIncarnation, hash_value(self_), *this,
                                  metrics_, cluster_});
    node_actor_ = create_actor(*context_, file_system);
  }

  Buffer& get_send_buffer(Endpoint receiver, Urgency urgency) override {
    Link*& link = output_links_[receiver];
    if (link == nullptr) {
      link = &cluster_.hosts_.at(receiver)->input_links_.emplace_back(*this);
    }
    const Duration delay =
        urgency == Urgency::kDeferred ? cluster_.config_.network.deferred_flush_delay : 0ns;
    link->delivery_time = std::min(link->delivery_time, cluster_.now_ + delay);
    return link->queued_frames;
  }
  [[nodiscard]] std::size_t get_queued_bytes(Endpoint /*receiver*/) const override { return 0; }
  void close_link(Endpoint /*peer*/) override {}

  void run_node_actor_if_due() {
    const auto is_due = [&](const Link& link) { return link.delivery_time <= cluster_.now_; };
    if (node_actor_ && (poll_time_ <= cluster_.now_ || std::ranges::any_of(input_links_, is_due))) {
      run_iteration(*node_actor_);
    }
  }

  void run_iteration(Actor& actor) {
    // A handler can append a link.
    for (std::size_t index = 0, count = input_links_.size(); index < count; ++index) {
      if (input_links_[index].delivery_time <= cluster_.now_) {
        deliver_frames(input_links_[index], actor);
      }
    }
    poll_time_ = actor.poll(cluster_.now_);
    cluster_.attribute_usage(cost_);
  }

 private:
  static constexpr Incarnation kIncarnation{1};

  struct Link {
    explicit Link(ActorHost& sending_host) : sender(sending_host) {}

    ActorHost& sender;
    TimePoint delivery_time = kNever;
    Buffer queued_frames;
    Buffer delivered_frames;  // The receiver refers to them until its poll returns.
  };

  void deliver_frames(Link& link, Actor& actor) const {
    std::swap(link.queued_frames, link.delivered_frames);
    link.queued_frames.clear();
    link.delivery_time = kNever;
    const Endpoint sender = link.sender.self_;
    ByteView input = link.delivered_frames.get_view();
    std::uint64_t frame_count = 0;
    while (const std::optional<Frame> frame = consume_frame(input)) {
      ++frame_count;
      actor.handle_message({.sender = sender,
                            .incarnation = sender.is_client() ? Incarnation() : kIncarnation,
                            .role = sender.is_client() ? Role::kAdmin : Role::kNode,
                            .type = frame->type,
                            .payload = frame->payload},
                           cluster_.now_);
    }
    if (sender.node != self_.node) {
      link.sender.cost_.frame_count += frame_count;
      link.sender.cost_.frame_bytes += link.delivered_frames.size();
    }
  }

  InProcessCluster& cluster_;
  const Endpoint self_;
  ActorCost& cost_;
  std::deque<Link> input_links_;
  boost::unordered_flat_map<Endpoint, Link*> output_links_;
  MetricRegistry metrics_;
  std::optional<ActorContext> context_;
  std::unique_ptr<Actor> node_actor_;  // Null for a client.
  TimePoint poll_time_;
};

class InProcessCluster::ClientLoop final : public EventLoop {
 public:
  explicit ClientLoop(InProcessCluster& cluster)
      : cluster_(cluster),
        host_(cluster.add_host({kClientNodeId, static_cast<ActorIndex>(cluster.hosts_.size())})) {}

  Buffer& get_send_buffer(Endpoint receiver, Urgency urgency) override {
    return host_.get_send_buffer(receiver, urgency);
  }
  [[nodiscard]] std::size_t get_queued_bytes(Endpoint /*receiver*/) const override { return 0; }
  void close_link(Endpoint /*peer*/) override {}

  void run_once(Actor& actor, Duration /*max_wait*/) override {
    cluster_.run_step();
    host_.run_iteration(actor);
  }
  void flush() override {}
  void wake() override {}
  [[nodiscard]] int get_descriptor() const override { return -1; }
  [[nodiscard]] TimePoint get_next_deadline() const override { return cluster_.now_; }
  [[nodiscard]] TimePoint get_time() const override { return cluster_.now_; }

 private:
  InProcessCluster& cluster_;
  ActorHost& host_;
};

InProcessCluster::InProcessCluster(const UniformShape& shape)
    : config_{.topology = Topology::make_uniform(shape),
              .durability = {.checkpoint_interval = 24h, .checkpoint_log_bytes = 1024 * kGiB}},
      wall_clock_offset_(get_wall_clock_offset()) {
  for (const NodeId node : config_.topology.list_processes()) {
    file_systems_.emplace_back(cost_.disk_bytes);
    for (const ActorIndex actor_index : list_actor_indexes(config_, node)) {
      add_host({node, actor_index});
    }
  }
  for (const auto& [endpoint, host] : hosts_) {
    host->create_node_actor(file_systems_[endpoint.node.value]);
  }
  const auto run_for = [&](Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      run_step();
    }
  };
  run_for(10ms);
  ClientLoop(*this).send(get_control_endpoint(kArbitratorId), AdminRequest{1, InitCommand{}});
  run_for(1s);
}

InProcessCluster::~InProcessCluster() = default;

Result<std::unique_ptr<Client>> InProcessCluster::connect_client(ClientOptions options) {
  options.threading = Threading::kCallerDriven;
  return connect_driver(create_driver(std::make_unique<ClientLoop>(*this),
                                      config_.topology.list_processes(), options));
}

ClusterCost InProcessCluster::take_cost() {
  attribute_usage(cost_.clients);
  return std::exchange(cost_, {});
}

void InProcessCluster::request_exit(Status status) {
  TESSDB_CHECK(false, "a node exits with {}", to_string(status));
}

Duration InProcessCluster::get_unix_time(TimePoint now) const {
  return now.time_since_epoch() + wall_clock_offset_;
}

InProcessCluster::ActorHost& InProcessCluster::add_host(Endpoint endpoint) {
  return *hosts_.emplace(endpoint, std::make_unique<ActorHost>(*this, endpoint)).first->second;
}

ActorCost& InProcessCluster::get_cost(Endpoint endpoint) {
  if (endpoint.is_client()) {
    return cost_.clients;
  }
  if (endpoint.actor_index >= kFirstWorkerActor && endpoint.actor_index < kFirstDiskActor) {
    return cost_.workers;
  }
  return endpoint.actor_index == kLogActor ? cost_.log_actors : cost_.other_actors;
}

void InProcessCluster::run_step() {
  attribute_usage(cost_.clients);
  now_ += kStepDuration;
  for (const auto& [endpoint, host] : hosts_) {
    host->run_node_actor_if_due();
  }
}

void InProcessCluster::attribute_usage(ActorCost& cost) {
  const ActorCost usage{get_thread_cpu_time(), process_allocation_count};
  cost.cpu_time += usage.cpu_time - attributed_usage_.cpu_time;
  cost.allocation_count += usage.allocation_count - attributed_usage_.allocation_count;
  attributed_usage_ = usage;
}

}  // namespace tessdb::bench
