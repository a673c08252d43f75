#include "cluster/replication/seal_source.h"

#include "protocol/seal_messages.h"

namespace tessdb {

void answer_seal_holder(ReplicationContext& context, const ReplicaLog& log,
                        const Message& message) {
  const auto has_installed_seal = [&](const SealedLogId& id) {
    const GroupView& group = context.view.get_group(id.partition);
    return group.is_offline() && group.seal.value().term == id.seal_term && log.is_complete() &&
           log.get_tail().term < id.seal_term;
  };
  dispatch_message<WitnessEndRequest>(message, [&](const WitnessEndRequest& request) {
    // A live replica has every commit, unless it is being promoted.
    const GroupView& group = context.view.get_group(request.log.partition);
    if (has_installed_seal(request.log) && !group.is_promoting &&
        contains_member(group.live, context.get_self())) {
      context.send(message.sender.node,
                   WitnessEndResponse{request.holder, request.log, request.number, log.get_tail()});
    }
  });
  dispatch_message<WitnessTailRequest>(message, [&](const WitnessTailRequest& request) {
    if (!has_installed_seal(request.log)) {
      return;
    }
    const LogBuffer& buffer = log.get_buffer();
    const LogPiece piece = buffer.copy_piece(request.last_lsn, ReadDirection::kBackward,
                                             context.settings.copy_piece_bytes);
    const LogPosition last = piece.records.empty() ? LogPosition{.lsn = request.last_lsn}
                                                   : buffer.get_position(request.last_lsn);
    context.send(
        message.sender.node,
        WitnessTailResponse{request.holder, request.log, piece.base, last, {piece.records}});
  });
}

}  // namespace tessdb
