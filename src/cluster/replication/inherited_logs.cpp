#include "cluster/replication/inherited_logs.h"

namespace tessdb {

void InheritedLogs::take_tail(StoredWitnessLog& stored) {
  const std::optional<ReplicaLogEnd> end = find_replica_end(stored.partition);
  if (end && stored.tail && stored.tail->header.last == end->tail) {
    tails_[stored.partition] = {
        stored.tail->id,
        stored.tail->header.view,
        {stored.tail->header.base, std::exchange(stored.tail_records, {}), end->tail.lsn}};
    stored.tail.reset();
  }
}

void InheritedLogs::discard_obsolete_tails() {
  const Member* listed = find_member(view_, actor_.self.node);
  if (record_.incarnations.empty() ||
      (listed != nullptr && listed->incarnation == actor_.incarnation)) {
    for (const auto& [partition, tail] : std::exchange(tails_, {})) {
      actor_.transport.send({actor_.self.node, kWitnessStoreActor},
                            DiscardWitnessPieces{partition, {tail.id}});
    }
  }
}

bool InheritedLogs::is_predecessor_listed() const {
  const Member* listed = find_member(view_, actor_.self.node);
  return listed != nullptr && record_.covers(listed->incarnation);
}

bool InheritedLogs::has_records_in_shared_memory() const {
  return actor_.shared_memory != nullptr &&
         std::ranges::any_of(record_.incarnations, [&](Incarnation writer) {
           return has_mirrored_records(*actor_.shared_memory, writer);
         });
}

// A process that has not seen a generation is listed in it only as one of its initial replicas.
std::optional<ReplicaLogEnd> InheritedLogs::find_replica_end(PartitionId partition) const {
  const LogEnds& ends = record_.ends;
  if (ends.generation != view_.get_generation()) {
    const Topology& topology = view_.topology;
    const NodeId self = actor_.self.node;
    return self != kArbitratorId && is_predecessor_listed() &&
                   topology.get_group(partition) == topology.get_group(self)
               ? std::optional(ReplicaLogEnd{})
               : std::nullopt;
  }
  const auto entry = ends.replicas.find(partition);
  return entry != ends.replicas.end() && (entry->second.commit_lsn > 0 || is_predecessor_listed())
             ? std::optional(entry->second)
             : std::nullopt;
}

std::vector<LogPiece> InheritedLogs::list_tails(PartitionId partition) const {
  std::vector<LogPiece> pieces;
  if (const auto entry = tails_.find(partition); entry != tails_.end()) {
    pieces.push_back(entry->second.piece);
  }
  const std::optional<ReplicaLogEnd> end = find_replica_end(partition);
  if (!end || end->tail.lsn == 0 || actor_.shared_memory == nullptr) {
    return pieces;
  }
  for (const Incarnation writer : record_.incarnations) {
    if (auto tail = read_mirrored_tail(*actor_.shared_memory, writer, partition, end->tail)) {
      pieces.push_back(std::move(tail->piece));
    }
  }
  return pieces;
}

std::optional<LogPiece> InheritedLogs::find_unsaved_tail(PartitionId partition) const {
  std::vector<LogPiece> pieces = list_tails(partition);
  const auto longest = std::ranges::min_element(pieces, {}, &LogPiece::base);
  const bool is_saved = longest == pieces.begin() && tails_.contains(partition);
  return pieces.empty() || is_saved || longest->records.empty()
             ? std::nullopt
             : std::optional(std::move(*longest));
}

LogPosition InheritedLogs::get_witness_end(PartitionId partition) const {
  const LogEnds& ends = record_.ends;
  const auto entry = ends.witnesses.find(partition);
  return ends.generation == view_.get_generation() && entry != ends.witnesses.end() ? entry->second
                                                                                    : LogPosition{};
}

// A mirror that has dropped records may start after the commit LSN, where no witness log can.
std::optional<MirroredTail> InheritedLogs::find_witness_tail(PartitionId partition) const {
  if (actor_.shared_memory == nullptr) {
    return std::nullopt;
  }
  for (const Incarnation writer : record_.incarnations) {
    auto tail =
        read_mirrored_tail(*actor_.shared_memory, writer, partition, get_witness_end(partition));
    if (tail && tail->piece.base.lsn <= tail->commit_lsn) {
      return tail;
    }
  }
  return std::nullopt;
}

WriteWitnessPiece InheritedLogs::make_tail_request(PartitionId partition, const LogPiece& tail,
                                                   LogPosition last) const {
  const auto inherited = tails_.find(partition);
  return {
      .header = {.cluster_id = view_.cluster_id,
                 .partition = partition,
                 .group = view_.topology.get_group(partition),
                 .view = inherited == tails_.end() ? view_.number
                                                   : std::max(view_.number, inherited->second.view),
                 .generation = view_.get_generation(),
                 .base = tail.base,
                 .last = last,
                 .coverage = AckCoverage{actor_.incarnation, kLastTerm}},
      .records = {tail.records}};
}

}  // namespace tessdb
