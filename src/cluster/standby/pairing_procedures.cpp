// Creates and drops a standby, and turns automatic failover on and off.

#include "cluster/standby/procedure_steps.h"
#include "cluster/standby/standby_view.h"
#include "common/errors.h"

namespace tessdb {
namespace {

std::vector<SiteAddress> list_site_addresses(const Topology& topology) {
  const std::vector<NodeId> nodes = topology.list_members();
  const std::size_t count = std::min(nodes.size(), kMaxStandbyAddressCount);
  std::vector<SiteAddress> addresses;
  for (std::size_t index = 0; index < count; ++index) {
    // An odd stride reaches both racks.
    const std::size_t stride = nodes.size() / count;
    const NodeDescription& node =
        topology.get_description(nodes[index * (stride - 1 + stride % 2)]);
    addresses.push_back({node.host, node.port});
  }
  return addresses;
}

// Returns an error if the conversion would destroy data that the primary does not supersede.
Status check_former_role(const SiteReplies& replies, const View& primary,
                         const std::function<Status()>& check_empty) {
  const StandbyDescription* standby = replies.find_standby();
  if (standby != nullptr && standby->primary_view.cluster_id != primary.cluster_id) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the standby follows cluster {:016x}; erase its data directories first",
                      standby->primary_view.cluster_id);
  }
  const View* view = replies.find_view();
  if (view == nullptr) {
    return {};
  }
  for (const SiteReply* answer : replies.list_answers()) {
    if (answer->view && answer->view->cluster_id != view->cluster_id) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} of the standby belongs to cluster {:016x}; expected {:016x}, as the "
                        "other processes",
                        get_process_name(answer->process.node), answer->view->cluster_id,
                        view->cluster_id);
    }
  }
  if (view->cluster_id != primary.cluster_id) {
    // An earlier attempt has checked it, and only a cluster that still serves can have changed.
    const Status status =
        standby == nullptr || replies.has_serving_node() ? check_empty() : Status();
    return standby == nullptr || status.get_code() == ErrorCode::kFailedPrecondition ? status
                                                                                     : Status();
  }
  const bool is_superseded =
      view->site.role == SiteRole::kFenced ||
      (view->site.has_standby() && view->site.pairing == primary.site.promoted_pairing);
  if (!is_superseded || view->get_generation() >= primary.get_generation()) {
    return {ErrorCode::kFailedPrecondition,
            "the standby's processes are a primary of the same cluster, and are not fenced"};
  }
  return {};
}

// A declaration can give two sites different histories for one epoch.
bool has_only_common_history(const SiteReplies& replies, const View& primary) {
  return std::ranges::all_of(replies.list_answers(), [&](const SiteReply* answer) {
    const std::optional<View> view =
        answer->standby ? std::optional(answer->standby->primary_view) : answer->view;
    return !view || (view->cluster_id == primary.cluster_id &&
                     view->declaration_views == primary.declaration_views &&
                     view->get_generation() <= primary.get_generation());
  });
}

// A fenced site cannot complete a resize, so the nodes that were to leave are left out.
Topology remove_retiring_nodes(Topology topology) {
  for (NodePlacement& node : topology.nodes) {
    node.stage = node.stage == NodeStage::kActive ? node.stage : NodeStage::kRetired;
  }
  if (std::ranges::any_of(topology.partitions, [&](const PartitionPlacement& partition) {
        return !topology.is_member(partition.preferred_primary);
      })) {
    topology.partitions.clear();
  }
  return topology;
}

// Waits for every process that is to become part of the standby.
Result<SiteReplies> query_future_standby(const SiteProcedure& procedure) {
  const auto query = [&]() -> Result<SiteReplies> {
    const SiteReplies replies = procedure.standby.query_processes();
    // A configuration file does not say which of its nodes are retiring.
    const View* view = replies.find_view();
    const Topology topology =
        remove_retiring_nodes(view != nullptr ? view->topology : procedure.standby.get_topology());
    if (topology.list_processes() != procedure.standby.get_topology().list_processes()) {
      procedure.standby.set_topology(topology);
    }
    SiteReplies::ReplyMap remaining = replies.get_all();
    std::erase_if(remaining, [&](const auto& entry) { return !topology.has_process(entry.first); });
    return require_all_answers(SiteReplies(std::move(remaining)), "standby");
  };
  return retry_site_query<SiteReplies>(procedure, get_answer_timeout(procedure), query);
}

// A configuration file does not describe the retired nodes, as the view of a former primary does.
// A node takes a new worker count without a new pairing.
bool have_equal_processes(const Topology& first, const Topology& second) {
  return first.list_processes() == second.list_processes() &&
         std::ranges::all_of(first.list_processes(), [&](NodeId node) {
           NodePlacement placement = first.nodes[node.value];
           placement.description.worker_count = second.nodes[node.value].description.worker_count;
           return placement == second.nodes[node.value];
         });
}

// A former primary keeps its placement, and with it the use of its disks. So does a standby.
Topology choose_topology(const SiteClient& site, const SiteReplies& replies, const View& primary) {
  Topology topology = site.get_topology();
  const StandbyDescription* standby = replies.find_standby();
  if (const View* view = replies.find_view()) {
    topology = view->topology;
  } else if (standby != nullptr && have_equal_processes(standby->topology, topology)) {
    topology = standby->topology;
  }
  return make_standby_topology(remove_retiring_nodes(std::move(topology)),
                               primary.topology.get_partition_count());
}

bool is_following(const SiteReplies& replies, const View& primary, const Topology& topology) {
  const StandbyDescription* standby = replies.find_standby();
  return standby != nullptr && standby->pairing == primary.site.pairing &&
         standby->topology == topology &&
         std::ranges::all_of(replies.list_answers(), [&](const SiteReply* answer) {
           return answer->standby && answer->standby->pairing == standby->pairing && answer->vote &&
                  !answer->vote->is_frozen();
         });
}

// A process without a view or a description, such as a new node, keeps no file.
std::vector<NodeId> list_converted_nodes(const SiteReplies& replies, const View& primary,
                                         bool keeps_data) {
  const bool is_common = has_only_common_history(replies, primary);
  std::vector<NodeId> nodes;
  for (const SiteReply* answer : replies.list_answers()) {
    if (keeps_data == (is_common && (answer->view || answer->standby))) {
      nodes.push_back(answer->process.node);
    }
  }
  return nodes;
}

Status convert_processes(const SiteProcedure& procedure, const BecomeStandby& command,
                         std::vector<NodeId> nodes) {
  return retry_site_step(procedure, std::max(procedure.timeout, kSiteStepTimeout), [&]() -> Status {
    const SiteReplies replies = procedure.standby.send_command(nodes, command, kSiteCommandTimeout);
    for (const SiteReply* answer : replies.list_answers()) {
      if (answer->standby && answer->standby->pairing == command.description.pairing) {
        std::erase(nodes, answer->process.node);
      }
    }
    if (Status status = replies.check_all_answered();
        status.get_code() == ErrorCode::kInvalidArgument) {
      return status;
    }
    return nodes.empty() ? Status()
                         : make_error(ErrorCode::kUnavailable, "{} has not restarted as a standby",
                                      get_process_name(nodes.front()));
  });
}

void disarm_failover(SiteView& site) {
  site.failover_term = {};
  site.observer = {};
}

// It may also be waiting for the confirmation of a standby that has lost its disks.
Result<SiteReplies> query_serving_primary(SiteClient& primary) {
  SiteReplies replies = primary.query_processes();
  const View* view = replies.find_view();
  const bool has_other_role =
      view != nullptr ? view->site.role != SiteRole::kPrimary : replies.find_standby() != nullptr;
  if (view != nullptr && !has_other_role &&
      (replies.has_serving_node() || view->site.has_standby())) {
    return replies;
  }
  return make_error(
      has_other_role ? ErrorCode::kFailedPrecondition : ErrorCode::kUnavailable,
      "the primary does not serve: {}",
      replies.find_standby() != nullptr ? "it is a standby" : replies.describe_problem());
}

Status check_copy_complete(SiteClient& standby) {
  const SiteReplies replies = standby.query_processes();
  const Epoch epoch = replies.get_protected_epoch();
  const auto has_epoch = [&](const SiteReply* answer) {
    return answer->process.node == kArbitratorId || answer->restorable.contains(epoch);
  };
  return epoch != Epoch{} && std::ranges::all_of(replies.list_answers(), has_epoch)
             ? Status()
             : make_error(ErrorCode::kUnavailable, "the standby's copy is not complete; {}",
                          replies.describe_problem());
}

}  // namespace

Result<Epoch> create_standby(const SiteProcedure& procedure, const std::string& primary_key,
                             const std::function<Status()>& check_empty,
                             const std::function<Status()>& prepare_users) {
  TESSDB_ASSIGN_OR_RETURN(replies, query_future_standby(procedure));
  TESSDB_ASSIGN_OR_RETURN(
      primary_replies, retry_site_query<SiteReplies>(procedure, get_answer_timeout(procedure), [&] {
        return query_serving_primary(procedure.primary);
      }));
  const View* primary = primary_replies.find_view();
  TESSDB_RETURN_IF_ERROR(check_former_role(replies, *primary, check_empty));
  const Topology topology = choose_topology(procedure.standby, replies, *primary);
  const std::vector<SiteAddress> addresses = list_site_addresses(topology);
  const std::vector<SiteAddress>& current = primary->site.standby_nodes;
  if (!current.empty() && std::ranges::find_first_of(current, addresses) == current.end()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "the primary has a standby at {}:{}; run `tessdb standby drop` first",
                      current.front().host, current.front().port);
  }
  TESSDB_RETURN_IF_ERROR(prepare_users());
  if (!is_following(replies, *primary, topology)) {
    const StandbyDescription description{
        {procedure.standby.generate_random() | 1}, topology, primary_key, *primary};
    for (const bool keeps_data : {false, true}) {
      TESSDB_RETURN_IF_ERROR(
          convert_processes(procedure, {description, keeps_data},
                            list_converted_nodes(replies, *primary, keeps_data)));
    }
    TESSDB_RETURN_IF_ERROR(change_site_view(procedure, [&](SiteView& site) {
      site.pairing = description.pairing;
      site.standby_nodes = addresses;
      disarm_failover(site);
      return Status();
    }));
  }
  TESSDB_RETURN_IF_ERROR(retry_site_step(procedure, procedure.timeout,
                                         [&] { return check_copy_complete(procedure.standby); }));
  return wait_for_protection(procedure, primary_replies.get_durable_epoch(), procedure.timeout);
}

Status enable_automatic_failover(SiteClient& primary) {
  return change_site_view({primary, primary, kSiteStepTimeout}, [](SiteView& site) {
    site.has_automatic_failover = true;
    return site.has_standby() ? Status()
                              : Status(ErrorCode::kFailedPrecondition,
                                       "the cluster has no standby; run `tessdb standby create`");
  });
}

// The leader then requests the release.
Status disable_automatic_failover(SiteClient& primary, bool is_forced) {
  return change_site_view({primary, primary, kSiteStepTimeout}, [&](SiteView& site) {
    if (is_forced) {
      disarm_failover(site);
    }
    return std::exchange(site.has_automatic_failover, false) || !site.is_armed()
               ? Status()
               : Status(ErrorCode::kUnavailable,
                        "neither the observer nor the standby has ruled out a failover; if both "
                        "are stopped and the standby was not promoted, add --force");
  });
}

Status drop_standby(SiteClient& primary, bool is_forced) {
  TESSDB_RETURN_IF_ERROR(disable_automatic_failover(primary, is_forced));
  return change_site_view({primary, primary, kSiteStepTimeout}, [](SiteView& site) {
    site.role = SiteRole::kPrimary;
    site.pairing = {};
    site.standby_nodes.clear();
    return Status();
  });
}

}  // namespace tessdb
