#include "cluster/standby/site_client.h"

#include "cluster/standby/standby_view.h"
#include "common/errors.h"

namespace tessdb {

std::vector<const SiteReply*> SiteReplies::list_answers() const {
  std::vector<const SiteReply*> answers;
  for (const auto& [node, reply] : replies_) {
    if (reply.is_ok()) {
      answers.push_back(&*reply);
    }
  }
  return answers;
}

std::vector<NodeId> SiteReplies::list_answering_nodes() const {
  std::vector<NodeId> nodes;
  for (const SiteReply* answer : list_answers()) {
    nodes.push_back(answer->process.node);
  }
  return nodes;
}

Status SiteReplies::check_all_answered() const {
  for (const auto& [node, reply] : replies_) {
    if (!reply.is_ok()) {
      const bool is_silent = reply.get_code() == ErrorCode::kNotFound ||
                             reply.get_code() == ErrorCode::kDeadlineExceeded;
      return {is_silent ? ErrorCode::kUnavailable : reply.get_code(),
              reply.get_status().get_message()};
    }
  }
  return {};
}

const View* SiteReplies::find_view() const {
  const View* newest = nullptr;
  for (const SiteReply* answer : list_answers()) {
    if (answer->view && (newest == nullptr || answer->view->number > newest->number)) {
      newest = &*answer->view;
    }
  }
  return newest;
}

const StandbyDescription* SiteReplies::find_standby() const {
  const StandbyDescription* newest = nullptr;
  for (const SiteReply* answer : list_answers()) {
    if (answer->standby &&
        (newest == nullptr || answer->standby->primary_view.number > newest->primary_view.number)) {
      newest = &*answer->standby;
    }
  }
  return newest;
}

bool SiteReplies::has_serving_node() const {
  return std::ranges::any_of(list_answers(), [](const SiteReply* answer) {
    return answer->is_serving && answer->process.node != kArbitratorId;
  });
}

Epoch SiteReplies::get_durable_epoch() const {
  Epoch epoch;
  for (const SiteReply* answer : list_answers()) {
    epoch = std::max(epoch, answer->durable_epoch);
  }
  return epoch;
}

Epoch SiteReplies::get_protected_epoch() const {
  Epoch epoch;
  for (const SiteReply* answer : list_answers()) {
    epoch = std::max(epoch, answer->protected_epoch);
  }
  return epoch;
}

std::string SiteReplies::describe_problem() const {
  for (const SiteReply* answer : list_answers()) {
    if (!answer->reason.empty()) {
      return fmt::format("{}: {}", get_process_name(answer->process.node), answer->reason);
    }
  }
  return check_all_answered().get_message();
}

SiteReplies SiteClient::send_command(const std::vector<NodeId>& nodes, const SiteCommand& command,
                                     Duration timeout) {
  SiteReplies::ReplyMap replies;
  for (auto node = nodes.begin();
       Result<SiteReply> & reply : send_request(nodes, command, timeout)) {
    if (reply.is_ok() && !reply->status.is_ok()) {
      reply = Status(reply->status);
    } else if (reply.is_ok() &&
               (reply->process.node != *node || (reply->view && !is_well_formed(*reply->view)) ||
                (reply->standby && !is_well_formed(*reply->standby)))) {
      reply =
          make_error(ErrorCode::kCorruption, "{} sent a malformed reply", get_process_name(*node));
    }
    replies.emplace(*node++, std::move(reply));
  }
  return SiteReplies(std::move(replies));
}

SiteReplies SiteClient::query_processes() {
  constexpr Duration kQueryTimeout = 1s;
  SiteReplies replies = send_command(topology_.list_processes(), QuerySite{}, kQueryTimeout);
  const View* view = replies.find_view();
  if (view == nullptr || view->topology.list_processes() == topology_.list_processes()) {
    return replies;
  }
  set_topology(view->topology);
  return send_command(topology_.list_processes(), QuerySite{}, kQueryTimeout);
}

}  // namespace tessdb
