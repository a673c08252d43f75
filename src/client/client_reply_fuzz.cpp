// Feeds arbitrary frames to a client that has every kind of call in progress.

#include "client/test_cluster.h"

namespace tessdb {
namespace {

// Starts the calls and returns their number. Each callback increments `completed_count`.
int start_calls(ClientCore& client, int& completed_count) {
  const auto count = [&completed_count](const auto& /*result*/) { ++completed_count; };
  const auto read_values = [count](const TransactionResult& result) {
    const TransactionResult copy = result;  // NOLINT(performance-unnecessary-copy-initialization)
    for (std::size_t index = 0; index < copy.size(); ++index) {
      TESSDB_CHECK(copy[index].get_value(0) == result[index].get_value(0));
    }
    count(result);
  };
  client.execute_async(make_debit(), {1}, {}, read_values);
  client.execute_async(make_balance_read(), {2}, {}, read_values);
  client.execute_async(make_debit(select_by_phone()), {"+49"}, {}, read_values);
  client.drop_table_async("account", read_values);
  client.get_outcome_async({}, count);
  client.wait_until_durable_async({1, 99}, count);
  client.compare_replicas_async(count);
  client.open_scan_async({ScanQuery::for_table("account")},
                         [&client, count](const Result<ScanCursor>& cursor) {
                           count(cursor);
                           if (cursor.is_ok()) {
                             client.read_scan_page_async(*cursor, [](const auto& /*page*/) {});
                           }
                         });
  return 8;
}

void run_input(ByteView input) {
  ScriptedCluster cluster;
  ClientCore& client = *cluster.client;
  int completed_count = 0;
  const int call_count = start_calls(client, completed_count);
  cluster.run_for();

  // An event is a node, a delay in milliseconds, a message type and a counted payload.
  for (Decoder decoder(input); !decoder.get_remainder().empty();) {
    const NodeId node{decoder.read<std::uint8_t>()};
    cluster.now += decoder.read<std::uint8_t>() * 1ms;
    const auto type = decoder.read<MessageType>();
    const Endpoint sender = get_family(type) == MessageFamily::kAdmin
                                ? get_control_endpoint(node)
                                : get_worker_endpoint(node, 0);
    if (get_family(type) == MessageFamily::kSession) {
      cluster.fail_link(sender);
    } else {
      client.handle_message({.sender = sender, .type = type, .payload = decoder.read<ByteView>()},
                            cluster.now);
    }
    client.poll(cluster.now);
  }
  client.cancel_calls();
  TESSDB_CHECK(completed_count == call_count, "{} of {}", completed_count, call_count);
}

}  // namespace
}  // namespace tessdb

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  tessdb::run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
