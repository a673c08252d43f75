#pragma once

// A ClientCore whose cluster is played by the test, for unit tests and the fuzz target.

#include <map>
#include <set>

#include "client/client_core.h"
#include "client/view_tracker.h"
#include "common/errors.h"
#include "engine/program/catalog.h"
#include "engine/program/result_codec.h"
#include "protocol/client_messages.h"

namespace tessdb {

// A frame that the client sent.
template <typename M>
struct SentMessage {
  const M* operator->() const { return &message; }

  Endpoint receiver;
  M message;
  std::shared_ptr<std::string> payload;
};

// Four nodes in two groups, with the table account(id, phone UNIQUE, balance). Subscriptions, pings
// and catalog requests are answered automatically; other frames are kept for take_messages.
class ScriptedCluster : public Transport {
 public:
  explicit ScriptedCluster(const ClientOptions& options = {.hint_cache_bytes = 4 * kKiB}) {
    view.number = {1};
    view.topology = Topology::make_uniform({.group_count = 2});
    view.leader = {1};
    view.live_since.resize(5);
    view.groups.resize(2);
    for (const NodeId node : view.topology.list_members()) {
      GroupView& group = view.groups[view.topology.get_group(node).value];
      group.live.push_back({node, {1}});
      group.primaries.push_back(node);
    }
    change_schema(CreateTable{{.name = "account",
                               .columns = {{"id"}, {"phone", ValueType::kText}, {"balance"}},
                               .primary_key = {"id"},
                               .unique_keys = {{"phone", {"phone"}}}}});
    client = std::make_unique<ClientCore>(
        ClientEnvironment{*this, metrics_, 1, view.topology.list_members()}, options);
  }

  Buffer& get_send_buffer(Endpoint receiver, Urgency /*urgency*/) override {
    return send_buffers_[receiver];
  }
  [[nodiscard]] std::size_t get_queued_bytes(Endpoint /*receiver*/) const override { return 0; }
  void close_link(Endpoint peer) override {
    send_buffers_.erase(peer);
    subscriptions.erase(peer);
    closed_endpoints.insert(peer);
  }

  // Polls the client, and answers what is automatic, until `duration` has passed.
  void run_for(Duration duration = {}) {
    const TimePoint end_time = now + duration;
    while (true) {
      const TimePoint next_poll_time = client->poll(now);
      if (!send_buffers_.empty()) {
        receive_frames();
      } else if (next_poll_time <= end_time) {
        now = next_poll_time;
      } else {
        now = end_time;
        return;
      }
    }
  }

  // Removes and returns the kept frames of type M.
  template <typename M>
  std::vector<SentMessage<M>> take_messages() {
    std::vector<SentMessage<M>> messages;
    for (auto& [receiver, bytes] : std::exchange(kept_frames_[M::kType], {})) {
      auto payload = std::make_shared<std::string>(std::move(bytes));
      messages.push_back({receiver, decode<M>(*payload).value(), payload});
    }
    return messages;
  }

  template <typename M>
  void deliver(Endpoint sender, const M& message) {
    const std::string payload = encode_to_string(message);
    client->handle_message({.sender = sender, .type = M::kType, .payload = payload}, now);
    client->poll(now);
  }

  // Sends the current view and epochs to the subscriber at each responsive node.
  void notify_subscribers() {
    for (const auto& [endpoint, request] : std::map(subscriptions)) {
      if (!is_silent(endpoint)) {
        notify_subscriber(endpoint);
      }
    }
  }

  // Installs a view in which the peer of `node` has all primaries of their group.
  void exclude_node(NodeId node) {
    GroupView& group = view.groups[view.topology.get_group(node).value];
    std::erase_if(group.live, [node](Member member) { return member.node == node; });
    std::ranges::fill(group.primaries, group.live.front().node);
    ++view.number.value;
    notify_subscribers();
  }

  void fail_link(Endpoint peer, LinkFailure failure = LinkFailure::kClosed) {
    close_link(peer);
    client->handle_link_failure(peer, failure, "scripted failure", now);
  }

  void pause_node(NodeId node) {
    silent_endpoints.insert({get_control_endpoint(node), get_worker_endpoint(node, 0)});
  }

  void change_schema(const CatalogChange& change) { catalog = *catalog.apply_change(change); }

  // Returns the results of one operation with one value.
  static std::string encode_result(ValueView value) {
    Buffer results;
    ResultCodec::append_result(results, {.value_count = 1, .row_count = 1},
                               encode_to_string(value));
    return std::string(results.get_view());
  }

  TimePoint now = TimePoint() + 1h;
  View view;
  Catalog catalog;
  EpochNotification epochs{true, {1, 10}, {1, 8}};
  std::set<Endpoint> silent_endpoints;
  std::set<Endpoint> closed_endpoints;
  std::optional<LinkFailure> connection_failure;  // If set, every connection fails.
  std::map<Endpoint, SubscribeRequest> subscriptions;
  int catalog_request_count = 0;
  bool holds_catalog_requests = false;  // Then they are kept for take_messages.
  std::unique_ptr<ClientCore> client;

 protected:
  std::map<Endpoint, Buffer> send_buffers_;

 private:
  [[nodiscard]] bool is_silent(Endpoint endpoint) const {
    return silent_endpoints.contains(endpoint);
  }

  void notify_subscriber(Endpoint endpoint) {
    deliver(endpoint, ViewNotification{view});
    deliver(endpoint, epochs);
  }

  void receive_frames() {
    for (const auto& [receiver, buffer] : std::exchange(send_buffers_, {})) {
      if (connection_failure) {
        fail_link(receiver, *connection_failure);
        continue;
      }
      for (ByteView bytes = buffer.get_view(); const auto frame = consume_frame(bytes);) {
        if (is_silent(receiver) || !answer_frame(receiver, *frame)) {
          kept_frames_[frame->type].emplace_back(receiver, frame->payload);
        }
      }
    }
  }

  bool answer_frame(Endpoint receiver, const Frame& frame) {
    const Message message{.type = frame.type, .payload = frame.payload};
    const auto answer_subscription = [&](const SubscribeRequest& request) {
      subscriptions[receiver] = request;
      notify_subscriber(receiver);
    };
    const auto answer_catalog_request = [&](const CatalogRequest& request) {
      ++catalog_request_count;
      deliver(
          receiver,
          CatalogReply{request.header.request_id, epochs.announced, {encode_to_string(catalog)}});
    };
    return dispatch_message<SubscribeRequest>(message, answer_subscription) ||
           (!holds_catalog_requests &&
            dispatch_message<CatalogRequest>(message, answer_catalog_request)) ||
           dispatch_message<Ping>(message, [&](Ping /*ping*/) { deliver(receiver, Pong{}); });
  }

  MetricRegistry metrics_;
  std::map<MessageType, std::vector<std::pair<Endpoint, std::string>>> kept_frames_;
};

// Programs for the table of ScriptedCluster, each with one parameter.
inline Program make_balance_read(KeySelector key = {parameter(0)}) {
  Program program;
  program.read("account", std::move(key)).returning_columns({"balance"});
  return program;
}

inline Program make_debit(KeySelector key = {parameter(0)}) {
  Program program;
  program.update("account", std::move(key))
      .set("balance", column("balance") - 1)
      .returning_columns({"balance"});
  return program;
}

inline KeySelector select_by_phone() { return by_unique_key("phone", {parameter(0)}); }

}  // namespace tessdb
