// Sends PostgreSQL protocol messages through a socket, to a login or to a session on a simulated
// cluster. The first byte selects which, and whether the input is raw or a list of messages.

#include <sys/epoll.h>
#include <sys/socket.h>

#include "common/errors.h"
#include "gateway/protocol/query_protocol.h"
#include "gateway/protocol/startup.h"
#include "testing/sim/cluster.h"

namespace tessdb::gateway {
namespace {

using namespace std::string_view_literals;

// Starting a cluster costs far more than an input. Replacing it undoes the inputs' schema changes.
constexpr std::size_t kInputsPerCluster = 500;
constexpr Duration kCancelDelay = 200ms;

// Bytes from 128 on stand for these fragments, which a fuzzer would rarely guess.
// clang-format off
constexpr auto kFragments = std::to_array<std::string_view>({
    "\0\3\0\0"sv, "\x04\xd2\x16", "user", "options", "_pq_.", "SCRAM-SHA-256", "n,,n=,r=",
    "BEGIN", "COMMIT", "ROLLBACK", "SELECT ", "SELECT * FROM t", "UPDATE t SET c = c || 'x'",
    "DELETE FROM t", "INSERT INTO t VALUES (1, 1, 'a'), (1, 2, 'b')",
    "INSERT INTO t VALUES ($1, $2, $3)", " WHERE a = 1", " WHERE a = $1", " WHERE c = $1",
    " RETURNING *", " ON CONFLICT DO NOTHING", " ORDER BY c", "COPY t FROM STDIN",
    "COPY t TO STDOUT", " CSV", "ALTER TABLE t ADD d int", "CREATE TABLE u (a int)", "DROP TABLE u",
    "SET ", "SHOW ", "RESET ", "statement_timeout", "application_name", "DEALLOCATE ",
    "DISCARD ALL", "pg_sleep(9)", "tessdb_transaction_id()", "tessdb_outcome(", "$1::timestamp"});
// clang-format on

// Each message of `input` is a type, a size byte and a payload. The type 0 is that of a startup
// packet, which has no type byte.
std::string expand_messages(ByteView input) {
  std::string messages;
  while (input.size() >= 2) {
    const ByteView payload = input.substr(2, static_cast<std::uint8_t>(input[1]));
    std::string expanded;
    for (const std::uint8_t byte : payload) {
      const std::size_t index = byte - 128;
      index < kFragments.size() ? expanded.append(kFragments[index]) : expanded.append(1, byte);
    }
    Buffer message;
    WireMessage(message, input[0]).add_bytes(expanded);
    messages += message.get_view().substr(input[0] == 0 ? 1 : 0);
    input.remove_prefix(2 + payload.size());
  }
  return messages;
}

void check_framing(ByteView output) {
  while (!output.empty()) {
    const std::size_t length = WireReader(output.substr(1)).read_integer<std::uint32_t>();
    TESSDB_CHECK(length >= sizeof(std::uint32_t) && length < output.size());
    output.remove_prefix(1 + length);
  }
}

void receive_available_bytes(const FileDescriptor& socket, std::string& output) {
  std::array<char, 4 * kKiB> chunk;
  for (ssize_t size = 0; (size = recv(socket.get(), chunk.data(), chunk.size(), 0)) > 0;) {
    output.append(chunk.data(), size);
  }
}

class SimulatedGateway {
 public:
  SimulatedGateway() {
    TESSDB_CHECK(cluster_.start().is_ok());
    get_client().create_table_async({.name = "t",
                                     .columns = {{"a"}, {"b"}, {"c", ValueType::kText}},
                                     .primary_key = {"a", "b"},
                                     .partition_key = {"a"},
                                     .unique_keys = {{"c", {"c"}}}},
                                    [](const auto& result) { TESSDB_CHECK(result.is_ok()); });
    cluster_.run_for(100ms);
  }

  void serve_login(ByteView input) {
    run_connection(input, [this](ClientStream& stream, SessionTask& /*task*/) {
      GatewayState gateway(cluster_.get_simulation().get_config());
      try {
        run_startup(stream, gateway, *parse_numeric_address("127.0.0.1"));
        TESSDB_CHECK(false, "a login succeeded, although no user exists");
      } catch (const SqlError&) {
        // Any other exception is a defect.
      }
    });
  }

  void serve_session(ByteView input) {
    check_framing(run_connection(input, [this](ClientStream& stream, SessionTask& task) {
      RowLockTable row_locks;
      ClusterContext context(get_client(), row_locks);
      SqlSession session(context, task, {.role = Role::kAdmin});
      QueryProtocol(stream, session).serve_messages();
    }));
  }

 private:
  // Each call also schedules a poll of the client.
  AsyncClient& get_client() {
    return cluster_.get_client(cluster_.get_client_hosts()[0]).get_library();
  }

  // Returns what `serve` sends to a peer that sends `input` and ends its half of the connection.
  std::string run_connection(ByteView input,
                             absl::FunctionRef<void(ClientStream&, SessionTask&)> serve) {
    std::array<int, 2> sockets{};
    TESSDB_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0);
    const FileDescriptor peer(sockets[0]);
    send(peer.get(), input.data(), input.size(), 0);
    shutdown(peer.get(), SHUT_WR);

    std::vector<SessionTask*> ready_tasks;
    std::optional<ClientStream> stream;
    SessionTask task(ready_tasks, [&] {
      try {
        serve(*stream, task);
      } catch (const ConnectionEnd&) {
        // Every connection ends like this.
      }
    });
    stream.emplace(FileDescriptor(sockets[1]), task).handle_events(EPOLLIN | EPOLLRDHUP);
    std::string output;
    while (!task.is_finished()) {
      get_client();
      if (!cluster_.run_until([&] { return !ready_tasks.empty(); }, kCancelDelay)) {
        task.request_cancel();
      }
      ready_tasks.clear();
      task.run();
      receive_available_bytes(peer, output);
    }
    return output;
  }

  sim::Cluster cluster_{{.shape = {.group_count = 1, .worker_count = 2}}};
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  // Never destroyed, because the cluster uses other static objects.
  static auto& gateway = *new std::optional<SimulatedGateway>;
  static std::size_t input_count = 0;
  if (input_count++ % kInputsPerCluster == 0) {
    gateway.emplace();
  }
  if (size > 0) {
    const ByteView body(data + 1, size - 1);
    const std::string input = data[0] % 4 == 0 ? std::string(body) : expand_messages(body);
    data[0] % 5 == 0 ? gateway->serve_login(input) : gateway->serve_session(input);
  }
  return 0;
}

}  // namespace tessdb::gateway
