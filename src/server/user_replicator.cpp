#include "server/user_replicator.h"

#include <spdlog/spdlog.h>

namespace tessdb {
namespace {

constexpr Duration kRotationInterval = 1s;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kRoundRetryInterval = 10ms;
constexpr Duration kDiskTimeout = 1s;

}  // namespace

UserReplicator::UserReplicator(const ActorContext& context, UserFile& file, UserDirectory directory)
    : context_(context),
      file_(file),
      directory_(std::move(directory)),
      rotation_index_(context.self.node.value) {}

void UserReplicator::set_directory(UserDirectory directory) {
  directory_ = std::move(directory);
  file_.start_saving(directory_);
}

void UserReplicator::start_round(TimePoint now) {
  ++round_;
  round_start_time_ = now;
  next_retry_time_ = now + kRoundRetryInterval;
  for (const NodeId process : processes_) {
    send_request(process);
  }
}

std::optional<bool> UserReplicator::find_saved_state(Member member) const {
  if (member.node == context_.self.node) {
    return file_.has_saved(directory_);
  }
  const auto peer = peers_.find(member.node);
  if (peer == peers_.end() || peer->second.incarnation != member.incarnation ||
      peer->second.round != round_ || peer->second.digest != directory_.get_digest()) {
    return std::nullopt;
  }
  return peer->second.is_saved;
}

bool UserReplicator::is_replicated(const View& view) const {
  return std::ranges::all_of(view.groups, [&](const GroupView& group) {
    return std::ranges::all_of(group.live,
                               [&](Member member) { return find_saved_state(member).has_value(); });
  });
}

bool UserReplicator::is_durable(const View& view, TimePoint now) const {
  const bool accepts_one_disk = now >= round_start_time_.value_or(now) + kDiskTimeout;
  if (is_arbitrator_witness(view)) {
    const std::optional<bool> is_saved = find_saved_state(view.arbitrator);
    if (!is_saved || (!*is_saved && !accepts_one_disk)) {
      return false;
    }
  }
  return is_replicated(view) && std::ranges::all_of(view.groups, [&](const GroupView& group) {
           const auto saved_count = std::ranges::count_if(
               group.live, [&](Member member) { return find_saved_state(member) == true; });
           return saved_count == std::ssize(group.live) || (accepts_one_disk && saved_count > 0);
         });
}

UserSync UserReplicator::make_sync(const std::string& receiver_digest) const {
  return {.cluster_id = cluster_id_,
          .requester = context_.incarnation,
          .round = round_,
          .digest = directory_.get_digest(),
          .is_saved = file_.has_saved(directory_),
          .directory = receiver_digest == directory_.get_digest() ? "" : directory_.get_text(),
          .is_unconfirmed = !is_confirmed_,
          .is_at_standby = standby_digest_ == directory_.get_digest()};
}

void UserReplicator::record_standby_digest(const std::string& digest) {
  if (digest == directory_.get_digest()) {
    standby_digest_ = digest;
  }
}

bool UserReplicator::is_at_standby() const {
  return standby_digest_ == directory_.get_digest() ||
         std::ranges::any_of(peers_, [&](const auto& entry) {
           return entry.second.is_at_standby && entry.second.digest == directory_.get_digest();
         });
}

void UserReplicator::send_request(NodeId node) {
  const Endpoint receiver = get_control_endpoint(node);
  if (receiver != context_.self) {
    const auto peer = peers_.find(node);
    // Nothing but a digest accumulates for a process that does not read.
    const bool includes_directory =
        peer != peers_.end() && context_.transport.get_queued_bytes(receiver) == 0;
    context_.transport.send(
        receiver, make_sync(includes_directory ? peer->second.digest : directory_.get_digest()));
  }
}

void UserReplicator::handle_sync(Member sender, const UserSync& sync,
                                 const std::optional<View>& view) {
  cluster_id_ = view ? view->cluster_id : ClusterId{};
  // A process without a view may be about to join any cluster, so it takes no part yet.
  if (!view || sync.cluster_id != cluster_id_) {
    return;
  }
  if (!sync.directory.empty()) {
    const Result<UserDirectory> directory = UserDirectory::parse(sync.directory);
    if (!directory.is_ok()) {
      spdlog::warn("ignoring the users of node {}: {}", sender.node, directory.get_status());
      return;
    }
    directory_.merge_directory(*directory);
    file_.start_saving(directory_);
  }
  if (!sync.is_reply) {
    UserSync reply = make_sync(sync.digest);
    reply.is_reply = true;
    reply.requester = sync.requester;
    reply.round = sync.round;
    context_.transport.send(get_control_endpoint(sender.node), reply);
  } else if (sync.requester == context_.incarnation) {
    peers_[sender.node] = {sender.incarnation, sync.round, sync.digest, sync.is_saved,
                           sync.is_at_standby};
    const bool is_leader = sender.node == view->leader;
    const bool awaits_confirmation = is_live_ && !is_confirmed_;
    if (!awaits_confirmation ||
        (sync.round >= admission_round_ && !(is_leader && sync.is_unconfirmed))) {
      awaited_processes_.erase(sender.node);
      is_confirmed_ |= awaits_confirmation && (is_leader || awaited_processes_.empty());
    }
    if (sync.digest != directory_.get_digest()) {
      send_request(sender.node);
    }
  }
}

void UserReplicator::handle_view_change(const View& view) {
  const NodeId self = context_.self.node;
  const std::vector<Member> live_nodes = list_live_nodes(view);
  const bool is_live = contains_member(live_nodes, {self, context_.incarnation});
  // This process may have missed the view that suspended it.
  if (!is_live || !is_live_ || view.get_generation() != generation_ ||
      view.live_since[self.value].value > view_number_.value + 1) {
    is_confirmed_ = false;
    admission_round_ = ++round_;
  }
  is_live_ = is_live;
  view_number_ = view.number;
  generation_ = view.get_generation();
  processes_ = view.topology.list_processes();
  awaited_processes_ = {view.leader};
  if (is_arbitrator_witness(view)) {
    awaited_processes_.insert(view.arbitrator.node);  // The leader may have been absent too.
  }
  if (view.leader == self && !is_confirmed_) {
    for (const Member member : live_nodes) {
      awaited_processes_.insert(member.node);
    }
  }
  awaited_processes_.erase(self);
  is_confirmed_ |= is_live && awaited_processes_.empty();
}

TimePoint UserReplicator::poll(const std::optional<View>& view, TimePoint now) {
  if (!view) {
    return kNever;
  }
  cluster_id_ = view->cluster_id;
  // A process that was absent during a change learns it together with its return.
  if (view_number_ != view->number) {
    handle_view_change(*view);
    next_retry_time_ = now;
  }
  const bool needs_retry = !awaited_processes_.empty() || round_start_time_;
  if (needs_retry && now >= next_retry_time_) {
    next_retry_time_ =
        now +
        (round_start_time_ || (is_live_ && !is_confirmed_) ? kRoundRetryInterval : kRetryInterval);
    std::vector<Member> members = list_live_nodes(*view);
    if (is_arbitrator_witness(*view)) {
      members.push_back(view->arbitrator);
    }
    const bool awaits_standby = view->site.has_standby() && !is_at_standby();
    for (const Member member : members) {
      if (awaited_processes_.contains(member.node) ||
          (round_start_time_ && (awaits_standby || find_saved_state(member) != true))) {
        send_request(member.node);
      }
    }
  }
  if (now >= next_rotation_time_) {
    next_rotation_time_ = now + kRotationInterval;
    send_request(processes_[++rotation_index_ % processes_.size()]);
  }
  return std::min(next_rotation_time_, needs_retry ? next_retry_time_ : kNever);
}

}  // namespace tessdb
