#pragma once

// Pure functions of a StandbyDescription.

#include <map>

#include "protocol/actor.h"
#include "protocol/site_messages.h"

namespace tessdb {

using DiskEpochs = std::map<NodeId, RestorableEpochs>;

// Returns `topology` with `partition_count` partitions. It keeps their placement if the count is
// already right, and otherwise deals them out to the workers of all nodes.
Topology make_standby_topology(Topology topology, std::uint32_t partition_count);

bool is_well_formed(const StandbyDescription& description);

// Returns the processes that compute the protected epoch: the arbitrator and the first group.
std::vector<NodeId> list_supervisors(const Topology& topology);

// Returns a view with the standby's nodes and the primary's generations, for the components that
// need one. It lists `self`, and the other processes without their incarnations.
View make_standby_view(const StandbyDescription& description, Member self);

// Gives `transport` the key and the addresses of the primary's processes.
void connect_to_primary(Transport& transport, const StandbyDescription& description);

// Returns `epoch`, or the last surviving one before it.
Epoch find_surviving_epoch(const std::vector<Epoch>& restart_epochs, Epoch epoch);

// Returns the groups with partitions in which none of `disks` restores `epoch`.
std::vector<GroupId> list_groups_without_epoch(const Topology& topology, const DiskEpochs& disks,
                                               Epoch epoch);

// Returns the last surviving epoch that a disk of every group restores, or Epoch{}.
Epoch find_last_common_epoch(const StandbyDescription& description, const DiskEpochs& disks);

// Fails if two disks can restore different states for `epoch`, because the primary was split.
Status check_common_history(const View& primary, Epoch epoch);

// Fails if `term` is an observer's, and the primary may run without a lease in it.
Status check_term_not_released(const StandbyVote& vote, std::optional<FailoverTerm> term);

// Returns the first view of the promoted standby: that of a cluster recovery to `epoch`.
// `processes` are the arbitrator and the nodes that restore `epoch`, in ascending order.
// `is_switchover` says that the primary has stopped serving, and so starts few further views.
View make_promoted_view(const StandbyDescription& description, Epoch epoch,
                        const std::vector<Member>& processes, bool is_switchover);

}  // namespace tessdb
