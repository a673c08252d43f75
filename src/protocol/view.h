#pragma once

#include <limits>
#include <map>
#include <optional>
#include <vector>

#include "common/ids.h"
#include "common/topology.h"
#include "protocol/history_fork.h"
#include "protocol/seal.h"
#include "protocol/site.h"
#include "protocol/version.h"

namespace tessdb {

// One run of one process.
struct Member {
  NodeId node;
  Incarnation incarnation;

  friend constexpr auto operator<=>(const Member&, const Member&) = default;
};

bool contains_member(const std::vector<Member>& members, Member member);
bool contains_members(const std::vector<Member>& members, const std::vector<Member>& subset);
// Returns nullptr if `members` has no incarnation of `node`.
const Member* find_member(const std::vector<Member>& members, NodeId node);

// Processes that acknowledged the log of another group from the view `term` until the next
// set replaced them. Members that lose their memory are removed, so a former set can be empty.
struct WitnessSet {
  static constexpr bool kIsExtensible = true;
  Term term;
  std::vector<Member> members;

  friend bool operator==(const WitnessSet&, const WitnessSet&) = default;
};

struct GroupView {
  static constexpr bool kIsExtensible = true;
  Term term;  // Changes whenever another field changes, and on request.
  std::vector<Member> live;
  // The processes that were live, and are not known to have lost their memory; oldest first.
  std::vector<Member> suspended;
  // Live nodes of other groups or the arbitrator, in ascending order, chosen by the view
  // `witness_term`. A group with an absent replica has witnesses as soon as a process can be one.
  std::vector<Member> witnesses;
  Term witness_term;
  // Replaced witnesses, oldest first. They acknowledge nothing, and keep their logs until the
  // current witnesses have copied them.
  std::vector<WitnessSet> former_witnesses;
  // The only live node was absent, and must adopt the witnesses' log before it serves. Stays set
  // until that node reports WorkerReport::is_started from every worker.
  bool is_promoting = false;
  // For suspended and promoted processes: the term that ended their service. They hold every record
  // that was committed before it. A process that was promoted from its disk has no entry.
  std::map<Member, Term> suspension_terms;
  // Live nodes whose disks do not count for durable epochs. Another live node's disk always does.
  std::vector<Member> bad_disks;
  Term start_term;  // The view that added the group, or 0 if it started with the generation.
  std::vector<NodeId> primaries;  // Live nodes, indexed by Topology::get_index_in_group.
  // Present from the view that takes the group offline until its return is durable.
  std::optional<Seal> seal;
  Outage last_outage;  // It does not count toward the retention of outcomes.
  // While `is_promoting`: the live nodes that this promotion and each unfinished one before it have
  // replaced. Every commit is on all members of one of these sets, or on the promoted node. Members
  // that lose their memory are removed.
  std::vector<std::vector<Member>> former_live_sets;
  // The seals in state kResumed that `seal` has replaced, oldest first. A cluster recovery can
  // return to them until the epoch of `seal` is durable.
  std::vector<Seal> earlier_seals;

  friend bool operator==(const GroupView&, const GroupView&) = default;

  // Returns true if the group has no primary. `primaries` then names the last ones.
  [[nodiscard]] bool is_offline() const { return seal && seal->state != SealState::kResumed; }
  // Returns true if the group is offline, has no live node, and its seal is complete.
  [[nodiscard]] bool is_sealed() const {
    return is_offline() && seal->state != SealState::kSealing;
  }

  // Returns the latest seal that is past kSealing, or nullptr.
  [[nodiscard]] const Seal* find_complete_seal() const;

  // Returns true if the group is retired, or has not started yet. It has no partition.
  [[nodiscard]] bool is_vacant() const { return live.empty() && !seal; }
  // Returns false if the group is sealed or vacant. It is then no part of a quorum or an epoch.
  [[nodiscard]] bool has_ack_set() const { return !live.empty(); }

  [[nodiscard]] bool is_witnessed_by_arbitrator() const {
    return !witnesses.empty() && witnesses.front().node == kArbitratorId;
  }

  // Returns the live replicas followed by the witnesses, or nothing if the group is sealed.
  [[nodiscard]] std::vector<Member> get_ack_set() const;
  // Returns the live replicas followed by the suspended ones.
  [[nodiscard]] std::vector<Member> get_replicas() const;
  // Returns the live replicas without those in `bad_disks`.
  [[nodiscard]] std::vector<Member> list_counted_disks() const;
  // Returns the former witnesses followed by the current ones, if there are any.
  [[nodiscard]] std::vector<WitnessSet> list_witness_sets() const;
  // Returns each member of list_witness_sets once.
  [[nodiscard]] std::vector<Member> list_log_holders() const;
  // Returns 0 if `member` has no entry in `suspension_terms`.
  [[nodiscard]] Term get_suspension_term(Member member) const;
};

// Returns true if the results of writes wait until `group` has shown that it has its commits.
inline bool must_be_live(const GroupView& group) {
  return group.has_ack_set() && !group.primaries.empty();
}

// The View::live_since of a node that was added to the cluster and has not been live yet.
inline constexpr Term kNeverLive{std::numeric_limits<decltype(Term::value)>::max()};

// The most generations that declared processes are assumed to have started by themselves.
inline constexpr std::uint32_t kMaxDiscardedGenerationCount = 100;

struct View {
  static constexpr bool kIsExtensible = true;
  ClusterId cluster_id;
  ViewNumber number;
  Topology topology;
  // Element g - 1 is the last epoch of generation g that survived. An element may belong to an
  // earlier generation, if generation g was lost entirely.
  std::vector<Epoch> restart_epochs;
  NodeId leader;  // A live node. It announces epochs and is the first to propose views.
  Member arbitrator;
  std::vector<GroupView> groups;  // Indexed by GroupId.
  // Indexed by NodeId: the view that last made the node live or its disk count again, or 0 if that
  // view started the generation.
  std::vector<Term> live_since;
  // Processes write only the messages, records and files of this version. It never decreases.
  ProtocolVersion active_version = get_supported_versions().max;
  // While the arbitrator is a witness: the replicas that are not live, and that its log can make
  // live. They vote, so the live nodes cannot commit without both them and the arbitrator.
  std::vector<Member> absent_voters;
  // The processes that have left their groups in order to exit, and have no successor yet.
  std::vector<Member> drained_processes;
  // Absent nodes, in ascending order, that need not be able to take over: those that were declared
  // stopped, and those that need a copy while an ack set relies on that.
  std::vector<NodeId> lost_nodes;
  // For each node that is neither live nor suspended: its last process that was.
  std::vector<Member> former_replicas;
  // The views at which a declaration replaced a quorum of the voters, oldest first.
  std::vector<ViewNumber> declaration_views;
  // Set from such a declaration until the end of the generation. No process serves meanwhile.
  bool is_discarding_epochs = false;
  // Once known: the epoch at which that generation ends. Partitions enter only the next one.
  std::optional<Epoch> last_kept_epoch;
  // The nodes that the last such declaration excluded, and the generation that followed. Their
  // disks may have another history in the earlier generations, also for epochs that were kept.
  std::vector<NodeId> diverged_disks;
  std::uint32_t diverged_disks_generation = 0;
  // While `is_discarding_epochs`: the processes that were declared or silent at that declaration.
  std::vector<NodeId> excluded_processes;
  // One for each generation that such a declaration has ended from memory, or is ending.
  std::vector<HistoryFork> forks;
  SiteView site;
  Term generation_term;  // The view of the last cluster recovery, or 0 if that is unknown.

  friend bool operator==(const View&, const View&) = default;

  [[nodiscard]] std::uint32_t get_generation() const { return restart_epochs.size() + 1; }
  [[nodiscard]] const GroupView& get_group(PartitionId partition) const {
    return groups[topology.get_group(partition).value];
  }
  [[nodiscard]] const GroupView& get_group(NodeId node) const {
    return groups[topology.get_group(node).value];
  }
  // Precondition: the group of `partition` has a seal.
  [[nodiscard]] const PartitionSeal& get_seal(PartitionId partition) const {
    return get_group(partition).seal.value().partitions[topology.get_index_in_group(partition)];
  }
  [[nodiscard]] bool is_vacant(GroupId group) const { return groups[group.value].is_vacant(); }
  [[nodiscard]] NodeId get_primary(PartitionId partition) const {
    return get_group(partition).primaries[topology.get_index_in_group(partition)];
  }
};

// Returns the incarnation of the data node or arbitrator `node` that `view` lists as live,
// suspended or arbitrator, or nullptr.
const Member* find_member(const View& view, NodeId node);

// Returns the last process of the data node `node` that has been live, or nullptr.
const Member* find_last_replica(const View& view, NodeId node);

// Sets `former_replicas` of `next`, the successor of `view`.
void record_former_replicas(const View& view, View& next);

// Returns true if `process` is a live data node or the arbitrator of `view`.
bool is_live_process(const View& view, Member process);

std::vector<Member> list_live_nodes(const View& view);

// Returns true if the arbitrator is a witness of any group.
bool is_arbitrator_witness(const View& view);

// Returns true if the member `node` may be the only node of its group that survives, however it has
// failed. That excludes only a node that is lost or has never been live.
bool can_be_survivor(const View& view, NodeId node);

// Returns true if a member of `ack_set` survives the loss of all but one node in each group: it has
// the arbitrator, or every node of some group that can be a survivor.
bool is_ack_set_safe(const View& view, const std::vector<Member>& ack_set);

// Returns true if that holds for every group that can commit. Every planned view satisfies it.
bool are_ack_sets_safe(const View& view);

// Returns true if the arbitrator is a witness, and commits must wait while it does not run.
bool is_arbitrator_irreplaceable(const View& view);

std::vector<GroupId> list_offline_groups(const View& view);

// Returns the entry of `partition` in GroupView::find_complete_seal, or nullptr.
const PartitionSeal* find_complete_seal(const View& view, PartitionId partition);

// Returns true if only the arbitrator can be a witness, as in a cluster of one group.
bool has_one_unsealed_group(const View& view);

// Returns the error of a request that needs `partition`, whose group is offline.
Status make_offline_error(const View& view, PartitionId partition);

// Returns true if `group` may give or take a partition: all of its members are live with working
// disks, and no group has a seal.
bool is_group_complete(const View& view, GroupId group);

// Returns true if the disk of only one data node in the whole cluster counts for durable epochs.
bool has_single_counted_disk(const View& view);

// Returns a text such as "b1 2 | 3 s4 w1 w2": the live nodes ("b" with a bad disk), suspended nodes
// and witnesses of each group.
std::string format_groups(const View& view);

// Returns true if every node ID and vector size in `view` fits its topology, so that the accessors
// are safe. Check it for each view that is read from a connection or a file.
bool is_well_formed(const View& view);

// Returns kFailedPrecondition if the cluster of `view` has never had the node `self`, or if this
// build does not support its active version.
Status check_compatibility(const View& view, NodeId self);

// Returns true if a declaration is ending the generation, and the memory or disk of `node` may have
// the history of the declared processes. That is never assumed of a live data node.
bool may_have_discarded_log(const View& view, NodeId node);

// Returns true if declared processes may have committed other records in `generation`, because a
// declaration has skipped that generation or later ones.
bool may_have_discarded_history(const View& view, std::uint32_t generation);

// Returns true if a cluster recovery discarded `epoch`.
bool is_epoch_lost(const std::vector<Epoch>& restart_epochs, Epoch epoch);

// Returns true if the data may have only some of the commits that clients saw in `epoch`, whether
// or not is_epoch_lost holds for it.
bool is_epoch_forked(const View& view, Epoch epoch);

// Returns the fork of the current generation, or nullptr.
const HistoryFork* find_open_fork(const View& view);

// Returns true if each of two View::declaration_views has a declaration that the other lacks.
bool have_histories_diverged(const std::vector<ViewNumber>& first,
                             const std::vector<ViewNumber>& second);

}  // namespace tessdb
