// Sends arbitrary client frames to a cluster of TransactionServices, none of which may crash. Each
// element of the input is a selector byte and counted bytes, which are either a whole payload or
// changes to a valid request. The bytes also go through the decoders of the messages between
// workers.

#include <spdlog/spdlog.h>

#include "engine/storage/row_access.h"
#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

constexpr std::uint8_t kPatchedRequestSelector = 0x80;

template <typename... M>
void decode_as_each(ByteView bytes) {
  (static_cast<void>(decode<M>(bytes)), ...);
}

// `patches` is a sequence of a 2-byte offset and a new byte.
std::string patch_request(AccountCluster& cluster, ByteView patches) {
  TestRequest read = cluster.build_request(make_read({cluster.ids[1]}));
  read.fields.flags = kReturnReadSetFlag;
  Program program = make_transfer(cluster.ids[0], cluster.ids[2], 1);
  program.update("account", {cluster.ids[3]}).set("phone", "1");
  if (patches.size() % 2 == 1) {
    const Expression id = program.read("account", {cluster.ids[1]}).get_column("id");
    program.update("account", {id + 1}).set("note", cast_to_text(id));
  }
  TestRequest request = cluster.build_request(program);
  if (const auto reply = cluster.find_answer<ExecuteReply>(cluster.send_request(read))) {
    request.read_set = reply->read_set;
  }
  std::string payload = encode_to_string(request.get_message());
  for (Decoder decoder(patches); !decoder.get_remainder().empty();) {
    const std::size_t offset = decoder.read<std::uint16_t>() % payload.size();
    payload[offset] = decoder.read<char>();
  }
  return payload;
}

void run_input(ByteView input) {
  spdlog::set_level(spdlog::level::off);
  AccountCluster cluster;
  for (Decoder decoder(input); !decoder.get_remainder().empty();) {
    const auto selector = decoder.read<std::uint8_t>();
    const auto bytes = decoder.read<ByteView>();
    decode_as_each<ParticipantRequest, Vote, Resolution, CommitAcknowledgement, ResolutionRequest,
                   Handoff, CommitStatusRequest, CommitStatusReply, DiscardNotice, RowAccess,
                   FetchedRows, ReplicaDigestRequest, ReplicaDigestReply>(bytes);
    const PartitionId partition{static_cast<std::uint16_t>(selector / 32 % 4)};
    SentFrame frame{kClient, cluster.get_primary(partition).endpoint,
                    make_message_type(MessageFamily::kClient, selector % 32), std::string(bytes)};
    if (selector >= kPatchedRequestSelector &&
        cluster.get_state({0}).get_catalog().get_version() == SchemaVersion{1}) {
      frame.type = ExecuteRequest::kType;
      frame.payload = patch_request(cluster, bytes);
    }
    cluster.deliver_frame(std::move(frame), Role::kAdmin);
    cluster.run_for(1ms);
  }
  cluster.announce_epoch(3, 2);
  TESSDB_CHECK(cluster.count_prepares() == 0);
}

}  // namespace
}  // namespace tessdb::transaction_testing

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  tessdb::transaction_testing::run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
