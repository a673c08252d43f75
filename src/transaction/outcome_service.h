#pragma once

#include "transaction/primary_partition.h"

namespace tessdb {

// How a transaction ends, as its client sees it.
struct ReplyContent {
  const Failure& failure;
  ByteView read_set;
  ByteView results;  // Ignored if `failure` is set.
};

// The home's side of exactly-once execution: decides whether an ID may execute, logs its outcome
// and answers clients, all under the reply rule.
class OutcomeService {
 public:
  explicit OutcomeService(PrimaryPartition& primary) : primary_(primary) {}

  // Returns true if the write may execute now, after advancing to `last_seen_epoch`. Otherwise
  // answers `requesters` with the ID's earlier outcome or with a refusal.
  bool admit_write(Requesters requesters, const WriteIdentity& identity, Epoch last_seen_epoch);
  // Returns true if the partition has `schema_version`. Otherwise refuses `requesters`.
  bool admit_schema_version(Requesters requesters, SchemaVersion schema_version);

  // Logs the outcome and answers. `effects` apply only if there is no failure. If `prepares` is not
  // empty, the record is also the decision to commit them for `attempt`.
  // Precondition: admit_write returned true, and no outcome was logged since.
  void finish_write(Requesters requesters, const WriteIdentity& identity,
                    const ReplyContent& result, const Effects& effects,
                    const AttemptId& attempt = {}, std::span<const PrepareLocation> prepares = {});
  // Answers a transaction that logs nothing. `barrier` was requested after its last local read.
  void finish_read(Requesters requesters, const ReplyContent& result, Epoch epoch, Barrier barrier);

  void handle_outcome_request(const Requester& requester, const OutcomeRequest& request);

 private:
  // Returns true if no ID of `session` can execute any more.
  [[nodiscard]] bool is_session_closed(const SessionId& session, std::uint32_t sequence) const;
  // Returns an error if the leader cannot have announced `epoch` yet, as far as this worker knows.
  Status check_epoch_announced(Epoch epoch) const;
  // Returns true if the table may grow by one session. Otherwise refuses `requesters`.
  bool admit_session(Requesters requesters, const SessionId& session);
  Status check_session_capacity() const;
  void repeat_reply(Requesters requesters, const WriteIdentity& identity, bool is_committed);
  // Returns the encoding of the fields of an ExecuteReply from `status` on.
  ByteView encode_reply_body(const ReplyContent& result);
  void queue_write_replies(Requesters requesters, Epoch epoch, ByteView body);

  PrimaryPartition& primary_;
  Buffer reply_body_;
};

}  // namespace tessdb
