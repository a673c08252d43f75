#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "protocol/actor.h"
#include "tessdb/async_client.h"
#include "tessdb/client_options.h"

namespace tessdb {

class HintCache;

// The referents outlive the core.
struct ClientEnvironment {
  Transport& transport;
  MetricRegistry& metrics;
  std::uint64_t random_seed = 0;   // Must differ between clients: it determines the session IDs.
  std::vector<NodeId> seed_nodes;  // The nodes to ask for the first view. Not empty.
  // Null creates a private cache of ClientOptions::hint_cache_bytes.
  std::shared_ptr<HintCache> hint_cache{};
  // If it is an error, every call fails with it and the client contacts no node.
  Status refusal{};
  std::string user{};  // As whom `transport` logs in.
};

// All routing and retry logic of the client library, without I/O. Calls of AsyncClient are only
// queued; the next poll starts them. Callbacks run within the methods of Actor. Not thread-safe.
class ClientCore final : public Actor, public AsyncClient {
 public:
  ClientCore(ClientEnvironment environment, const ClientOptions& options);
  // Discards unfinished calls without running their callbacks.
  ~ClientCore() override;

  void handle_message(const Message& message, TimePoint now) override;
  void handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                           TimePoint now) override;
  TimePoint poll(TimePoint now) override;

  void submit(const Submission& submission, TransactionCallback&& callback) override;
  // Like submit, with `encoded_parameters` ahead of those of `submission`.
  void submit_encoded(const Submission& submission, ByteView encoded_parameters,
                      TransactionCallback&& callback);
  void post(std::function<void(ClientComponents&)> task) override;
  [[nodiscard]] Timestamp get_cluster_time() const override;

  // Starts the queued transactions without the batch delay. Unlike poll, it runs no timer, so input
  // may be unread.
  void start_calls(TimePoint now);
  // Returns the time that poll last returned, or an earlier one that calls since then need.
  [[nodiscard]] TimePoint get_next_poll_time() const;

  // Completes every unfinished call with an error, also those that their callbacks make.
  void cancel_calls();

 private:
  void handle_admin_message(const Message& message);
  // Drops all state that depends on the epochs of a history with generations above `generation`.
  void discard_history(std::uint32_t generation);
  void advance_time(TimePoint now);
  void run_tasks();
  // Precedes the start of new calls.
  void account_for_idle_time();

  std::unique_ptr<ClientComponents> components_;
  std::set<NodeId> addressed_nodes_;  // The transport has their addresses.
  std::vector<std::function<void(ClientComponents&)>> tasks_;
  std::uint64_t call_count_ = 0;
  TimePoint next_timer_time_{};  // Of scans, sessions, epoch waits and view subscriptions.
};

}  // namespace tessdb
