// Decodes the input as a voter state file and as each membership message. Also reads it as a
// sequence of node reports, and runs the planners on them.

#include "cluster/membership/diagnostics.h"
#include "cluster/membership/test_peer_reports.h"
#include "cluster/membership/view_delta.h"
#include "cluster/membership/voter_file.h"
#include "common/errors.h"
#include "protocol/admin_messages.h"

namespace tessdb {
namespace {

template <typename M>
void check_round_trip(ByteView input) {
  if (const std::optional<M> message = decode<M>(input)) {
    TESSDB_CHECK(decode<M>(encode_to_string(*message)).has_value());
  }
}

void check_voter_file(ByteView input) {
  std::ignore = decode_voter_file(input);
  if (const std::optional<VoterRecord> record = decode<VoterRecord>(input)) {
    const Result<VoterRecord> decoded = decode_voter_file(encode_voter_file(*record));
    TESSDB_CHECK(!decoded.is_ok() || encode_to_string(*decoded) == encode_to_string(*record));
  }
}

void expand_delta(ByteView input) {
  static const View view = TestPeerReports(32, 2).get_view();
  ViewBroadcast broadcast(view, ChosenView{{view, std::string(4 * kKiB, 'c')}});
  ByteView frames = broadcast.get_frame(/*has_base=*/true);
  ViewDelta delta = decode<ViewDelta>(consume_frame(frames).value().payload).value();
  delta.bytes = input;
  std::ignore = expand_view_delta(view, delta);
}

void plan_views(ByteView input) {
  TestPeerReports peer_reports(2, 3);
  Decoder decoder(input);
  while (decoder.is_ok()) {
    const std::uint16_t node = decoder.read<std::uint8_t>() % 7;
    peer_reports.set_answering(node, decoder.read<bool>());
    auto report = decoder.read<NodeReport>();
    remove_unknown_ids(report, peer_reports.get_view().topology);
    peer_reports.get_report(node) = std::move(report);
    describe_missing_quorum(peer_reports.collect_peer_reports());
    plan_recovery(peer_reports.collect_peer_reports(), GroupId{0});
    peer_reports.change_view();
    TESSDB_CHECK(is_well_formed(peer_reports.get_view()));
  }
}

}  // namespace
}  // namespace tessdb

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  using namespace tessdb;
  const ByteView input(data, size);
  check_round_trip<Heartbeat>(input);
  check_round_trip<ChosenView>(input);
  check_round_trip<ProvisionalView>(input);
  check_round_trip<VoteRequest>(input);
  check_round_trip<ViewVote>(input);
  check_round_trip<WorkerProgressReply>(input);
  check_round_trip<AdminRequest>(input);
  check_round_trip<NodeStatus>(input);
  check_round_trip<LoadReport>(input);
  check_round_trip<ViewDelta>(input);
  expand_delta(input);
  check_voter_file(input);
  plan_views(input);
  return 0;
}
