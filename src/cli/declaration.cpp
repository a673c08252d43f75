#include "cli/declaration.h"

#include <iostream>

#include "cli/command.h"
#include "common/errors.h"

namespace tessdb {
namespace {

Status ask_for_confirmation() {
  std::cout << "A declared process that still runs can cause two serving clusters. Type yes to "
               "confirm that these have stopped permanently: "
            << std::flush;
  std::string answer;
  std::getline(std::cin, answer);
  return answer == "yes" ? Status()
                         : make_error(ErrorCode::kCancelled,
                                      "the answer is \"{}\"; expected yes, or --yes", answer);
}

// Returns a data node outside `stopped_nodes` that has the newest view among those.
Result<NodeId> choose_receiver(const ClusterStatus& status,
                               const std::vector<NodeId>& stopped_nodes) {
  const NodeStatus* receiver = nullptr;
  for (const NodeStatus* answer : status.list_answers()) {
    const NodeId node = answer->process.node;
    if (node != kArbitratorId && answer->view &&
        std::find(stopped_nodes.begin(), stopped_nodes.end(), node) == stopped_nodes.end() &&
        (receiver == nullptr || answer->view->number > receiver->view->number)) {
      receiver = answer;
    }
  }
  if (receiver == nullptr) {
    return make_error(ErrorCode::kUnavailable, "no remaining data node with a view answers");
  }
  return receiver->process.node;
}

// The receiver refuses only the processes that answer it, and a split may hide the others from it.
// A restarted process that it reaches may be declared, because its disk may be an old copy.
Status check_processes_stopped(ClusterSession& session, const std::vector<NodeId>& nodes,
                               const DeclarationEstimate& estimate) {
  const ClusterStatus status = session.fetch_status();
  for (const NodeId node : nodes) {
    const Result<NodeStatus>& reply = status.get_reply(node);
    const std::optional<LinkFailure> failure = session.find_link_failure(node);
    if (reply.is_ok() ? reply->is_serving || contains_member(estimate.declared, reply->process) ||
                            !contains_member(estimate.reachable_processes, reply->process)
                      : failure == LinkFailure::kRejected || failure == LinkFailure::kOverloaded) {
      return make_error(ErrorCode::kFailedPrecondition, "{} still answers{}; stop it first",
                        get_process_name(node),
                        reply.is_ok() ? "" : " (" + status.get_reason(node) + ")");
    }
  }
  return {};
}

Status attempt_declaration(ClusterSession& session, const ClusterStatus& status,
                           const std::vector<NodeId>& nodes, bool is_confirmed, Duration timeout) {
  TESSDB_ASSIGN_OR_RETURN(receiver, choose_receiver(status, nodes));
  const AdminRequest dry_run{.command = DeclareStoppedCommand{nodes, /*is_dry_run=*/true}};
  TESSDB_ASSIGN_OR_RETURN(reply, session.run_request({receiver}, dry_run, timeout));
  TESSDB_RETURN_IF_ERROR(flush_standard_output());
  fmt::print(stderr,
             "changes of users and privileges that only the declared processes have are lost too, "
             "so check `tessdb user list` afterwards\n");
  const DeclarationEstimate estimate = reply.estimate.value_or(DeclarationEstimate{});
  TESSDB_RETURN_IF_ERROR(check_processes_stopped(session, nodes, estimate));
  if (!is_confirmed) {
    TESSDB_RETURN_IF_ERROR(ask_for_confirmation());
    TESSDB_RETURN_IF_ERROR(check_processes_stopped(session, nodes, estimate));
  }
  const AdminRequest request{.command = DeclareStoppedCommand{nodes},
                             .confirmed_estimate = estimate};
  return session.run_request({receiver}, request, timeout).get_status();
}

}  // namespace

Status declare_processes_stopped(ClusterSession& session, const std::vector<int>& node_numbers,
                                 bool is_confirmed, Duration timeout) {
  constexpr int kMaxAttemptCount = 5;
  ClusterStatus status = session.fetch_status();
  std::vector<NodeId> nodes;
  for (const int number : node_numbers) {
    TESSDB_ASSIGN_OR_RETURN(node, session.parse_node_id("--node", number, 0));
    nodes.push_back(node);
  }
  for (int attempt_count = 1;; ++attempt_count) {
    Status result = attempt_declaration(session, status, nodes, is_confirmed, timeout);
    if (result.get_code() != ErrorCode::kConflict || attempt_count == kMaxAttemptCount) {
      return result;
    }
    fmt::print(stderr, "the declaration was withdrawn: {}\n", result.get_message());
    status = session.fetch_status();
  }
}

}  // namespace tessdb
