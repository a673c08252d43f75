#pragma once

// Support for tests: event loops on real loopback sockets, all driven by the calling thread.

#include <gmock/gmock.h>

#include <list>

#include "io/epoll_event_loop.h"
#include "security/test_credentials.h"

namespace tessdb {

template <MessageFamily kFamily>
struct TestMessage {
  static constexpr MessageType kType = make_message_type(kFamily, 200);
  TrailingBytes text;
};

// An actor that records its input, and its loop.
struct TestProcess : Actor {
  struct Failure {
    Endpoint peer;
    LinkFailure kind;
    std::string reason;
  };

  void handle_message(const Message& message, TimePoint /*now*/) override {
    messages.push_back(message);
  }
  void handle_link_failure(Endpoint peer, LinkFailure kind, std::string_view reason,
                           TimePoint /*now*/) override {
    failures.push_back({peer, kind, std::string(reason)});
  }
  // Copying here, not in handle_message, checks that the views stay valid until poll.
  TimePoint poll(TimePoint /*now*/) override {
    while (texts.size() < messages.size()) {
      last_user = messages[texts.size()].user;
      texts.emplace_back(messages[texts.size()].payload);
    }
    return deadline;
  }

  void send_text(Endpoint receiver, ByteView text, Urgency urgency = Urgency::kImmediate) const {
    loop->send(receiver, TestMessage<MessageFamily::kClient>{{text}}, urgency);
  }
  [[nodiscard]] std::int64_t get_metric(std::string_view name) const {
    return static_cast<EpollEventLoop&>(*loop).get_metrics().get_gauge(name, "").get();
  }

  std::shared_ptr<Authenticator> authenticator;
  std::unique_ptr<EventLoop> loop;
  bool is_paused = false;
  TimePoint deadline = kNever;
  std::vector<Message> messages;
  std::vector<std::string> texts;
  std::string last_user;
  std::vector<Failure> failures;
};

class NetworkTest : public testing::Test, protected TestCredentials {
 protected:
  static constexpr Endpoint kFirst{NodeId{1}};
  static constexpr Endpoint kSecond{NodeId{2}};

  // A bound socket that does not listen reserves each port, and connections to it are refused.
  NetworkTest() {
    for (ProcessConfig& process : config.processes) {
      const SocketAddress address = get_address({process.id});
      const int descriptor = reservations_.emplace_back(socket(AF_INET, SOCK_STREAM, 0)).get();
      const int is_enabled = 1;
      TESSDB_CHECK(bind(descriptor, &address.generic, sizeof(address)) == 0);
      setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
      process.port = get_local_address(reservations_.back()).get_port();
    }
  }

  [[nodiscard]] SocketAddress get_address(Endpoint endpoint) const {
    return *resolve_address("127.0.0.1", config.processes[endpoint.node.value].port);
  }

  TestProcess& start_node(Endpoint endpoint) { return start_node(endpoint, get_address(endpoint)); }
  TestProcess& start_node(Endpoint endpoint, const SocketAddress& listen_address) {
    const auto authenticator = create_authenticator(endpoint.node);
    TestProcess& process =
        add_process(*EpollEventLoop::create({kControlActor,
                                             config.network,
                                             authenticator,
                                             {{kControlActor, *Mailbox::create()}},
                                             *open_listener(listen_address)}));
    process.authenticator = authenticator;
    return process;
  }

  // Starts the first worker of `node` on the node's own port. `pacer` must outlive it.
  TestProcess& start_worker(NodeId node, CongestionPacer& pacer) {
    return add_process(
        *EpollEventLoop::create({.actor_index = kFirstWorkerActor,
                                 .settings = config.network,
                                 .authenticator = create_authenticator(node),
                                 .mailboxes = {{kFirstWorkerActor, *Mailbox::create()}},
                                 .listener = *open_listener(get_address({node})),
                                 .congestion_pacer = &pacer}));
  }

  TestProcess& start_client(const ClientCredentials& credentials) {
    return add_process(*create_client_event_loop(credentials, config.network));
  }
  TestProcess& start_client() { return start_client(get_admin_credentials()); }

  // Runs every loop that is not paused. Returns false if `condition` is still false after
  // `timeout`.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout = 20s) {
    for (const TimePoint deadline = read_clock() + timeout; !condition();) {
      if (read_clock() > deadline) {
        return false;
      }
      for (TestProcess& process : processes_) {
        if (process.loop && !process.is_paused) {
          process.loop->run_once(process, 0s);
        }
      }
    }
    return true;
  }

  // Sends one message, expects its delivery and returns its sender as `receiver` sees it.
  Endpoint deliver_message(TestProcess& sender, Endpoint endpoint, TestProcess& receiver) {
    const std::string text = fmt::format("message {}", ++message_count_);
    sender.send_text(endpoint, text);
    EXPECT_TRUE(
        run_until([&] { return !receiver.texts.empty() && receiver.texts.back() == text; }));
    return receiver.messages.at(receiver.messages.size() - 1).sender;
  }

  // Waits for the next link failure of `process` and checks it.
  void expect_failure(TestProcess& process, LinkFailure kind, const std::string& reason) {
    ASSERT_TRUE(run_until([&] { return !process.failures.empty(); }));
    EXPECT_EQ(process.failures[0].kind, kind) << process.failures[0].reason;
    EXPECT_THAT(process.failures[0].reason, testing::HasSubstr(reason));
    process.failures.erase(process.failures.begin());
  }

 private:
  TestProcess& add_process(std::unique_ptr<EventLoop> loop) {
    for (const ProcessConfig& process : config.processes) {
      loop->set_address(process.id, process.host, process.port);
    }
    processes_.emplace_back().loop = std::move(loop);
    return processes_.back();
  }

  std::vector<FileDescriptor> reservations_;
  std::list<TestProcess> processes_;
  int message_count_ = 0;
};

}  // namespace tessdb
