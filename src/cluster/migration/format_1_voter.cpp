#include "cluster/membership/voter_file.h"
#include "cluster/migration/format_1.h"

namespace tessdb::format_1 {
namespace {

struct Topology {
  std::uint32_t slot_map_version = 0;
  std::uint16_t group_count = 0;
  std::uint16_t replica_count = 0;
  std::uint16_t worker_count = 0;
};

struct WitnessSet {
  Term term;
  std::vector<Member> members;
};

struct GroupView {
  Term term;
  std::vector<Member> live;
  std::vector<Member> suspended;
  std::vector<Member> witnesses;
  Term witness_term;
  std::vector<WitnessSet> former_witnesses;
  bool is_promoting = false;
  std::vector<NodeId> primaries;
};

struct View {
  ClusterId cluster_id;
  ViewNumber number;
  Topology topology;
  std::vector<Epoch> restart_epochs;
  NodeId leader;
  Member arbitrator;
  std::vector<GroupView> groups;
  std::vector<Term> live_since;
};

struct Proposal {
  View view;
  std::string cause;
};

struct AcceptedProposal {
  Ballot ballot;
  Proposal proposal;
};

struct VoterRecord {
  std::uint64_t sequence = 0;
  NodeId node;
  std::vector<Incarnation> incarnations;
  std::optional<Proposal> chosen;
  Ballot promised;
  std::optional<AcceptedProposal> accepted;
  Epoch watermark;
};

// Witnesses of version 1 kept their logs in memory only, so none has survived the restart.
tessdb::GroupView upgrade_group(const GroupView& group) {
  tessdb::GroupView upgraded;
  upgraded.term = group.term;
  upgraded.live = group.live;
  upgraded.suspended = group.suspended;
  upgraded.witnesses = group.witnesses;
  upgraded.witness_term = group.witness_term;
  for (const WitnessSet& set : group.former_witnesses) {
    upgraded.former_witnesses.push_back({set.term, set.members});
  }
  upgraded.is_promoting = group.is_promoting;
  upgraded.primaries = group.primaries;
  return upgraded;
}

tessdb::Proposal upgrade_proposal(const Proposal& proposal) {
  const View& view = proposal.view;
  tessdb::View upgraded{
      .cluster_id = view.cluster_id,
      .number = view.number,
      .topology = tessdb::Topology::make_uniform(
          {view.topology.group_count, view.topology.replica_count, view.topology.worker_count, 1}),
      .restart_epochs = view.restart_epochs,
      .leader = view.leader,
      .arbitrator = view.arbitrator,
      .live_since = view.live_since,
      .active_version = ProtocolVersion{1}};
  std::ranges::transform(view.groups, std::back_inserter(upgraded.groups), upgrade_group);
  return {std::move(upgraded), proposal.cause};
}

}  // namespace

Result<std::string> upgrade_voter_record(ByteView bytes) {
  TESSDB_ASSIGN_OR_RETURN(record, decode_stored<VoterRecord>("voter record", bytes));
  // Bounds the size of the topology that is built from these numbers.
  const auto is_valid = [](const Proposal& proposal) {
    const Topology& topology = proposal.view.topology;
    return topology.group_count == proposal.view.groups.size() && topology.replica_count <= 3 &&
           topology.worker_count <= 64;
  };
  if ((record.chosen && !is_valid(*record.chosen)) ||
      (record.accepted && !is_valid(record.accepted->proposal))) {
    return Status(ErrorCode::kCorruption, "malformed topology of format version 1");
  }
  VoterState state{.incarnations = record.incarnations,
                   .promised = record.promised,
                   .watermark = record.watermark};
  if (record.chosen) {
    state.chosen = upgrade_proposal(*record.chosen);
  }
  if (record.accepted) {
    state.accepted = {record.accepted->ballot, upgrade_proposal(record.accepted->proposal)};
  }
  return encode_to_string(tessdb::VoterRecord{record.sequence, record.node, std::move(state)});
}

}  // namespace tessdb::format_1
