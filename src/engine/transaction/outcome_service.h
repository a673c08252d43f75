#pragma once

#include "engine/transaction/coordinator/decision_service.h"

namespace tessdb {

// How a transaction ends, as its client sees it.
struct ReplyContent {
  const Failure& failure;
  ByteView read_set;
  ByteView results;  // Ignored if `failure` is set.
};

// The prepares that an outcome commits.
struct Commit {
  AttemptId attempt;
  PrepareLocations prepares;
  ByteView remote_writes;
};

// Returns the key that the home locks while another partition decides the ID.
std::uint64_t hash_identity(const WriteIdentity& identity);

// The home's side of exactly-once execution: decides whether an ID may execute, logs its outcome
// and answers clients, all under the reply rule.
class OutcomeService {
 public:
  OutcomeService(PrimaryPartition& primary, DecisionService& decisions)
      : primary_(primary), decisions_(decisions) {}

  // Returns true if the write may execute now, after advancing to `last_seen_epoch`. Otherwise
  // answers `requesters` with the ID's earlier outcome or with a refusal. With an `age`, it may get
  // the turn of the worker's WriteAdmission.
  bool admit_write(Requesters requesters, const WriteIdentity& identity, Epoch last_seen_epoch,
                   const TransactionAge* age = nullptr);
  // Returns true if the partition has `schema_version`. Otherwise refuses `requesters`.
  bool admit_schema_version(Requesters requesters, SchemaVersion schema_version);

  // Logs the outcome and answers. `effects` apply only if there is no failure. If `commit` has
  // prepares, the record is also their decision.
  // Precondition: admit_write returned true, and no outcome was logged since.
  void finish_write(Requesters requesters, const WriteIdentity& identity,
                    const ReplyContent& result, const Effects& effects, const Commit& commit = {});
  // Logs the decision of an attempt that was handed off. It carries the outcome, even that of a
  // failure, to the initiator.
  void finish_delegated_write(const WriteIdentity& identity, const ReplyContent& result,
                              ByteView write_set, const Commit& commit);
  // Answers with an outcome that another partition has decided and replicated.
  void send_decided_reply(Requesters requesters, Epoch epoch, ByteView body);
  // Answers a transaction that logs nothing. `barrier` was requested after its last local read.
  void finish_read(Requesters requesters, const ReplyContent& result, Epoch epoch, Barrier barrier);

  // Sends an UnconfirmedReply and returns true if `ticket` allows it for a read that saw no version
  // above `read_version`.
  bool finish_unconfirmed_read(const Requester& requester, const ReadTicket& ticket,
                               const ReplyContent& result, RowVersion read_version);

  void handle_outcome_request(const Requester& requester, const OutcomeRequest& request);

 private:
  // Returns true if no other partition is deciding the ID. Otherwise refuses `requesters`.
  bool admit_undelegated(Requesters requesters, const WriteIdentity& identity);
  // The result is valid until the next encode_reply_body.
  OutcomeRecord build_outcome(WriteIdentity identity, const ReplyContent& result,
                              const Effects& effects);
  void append_decision(const Commit& commit, ByteView write_set, const OutcomeRecord& outcome);
  // Returns true if no ID of `session` can execute any more.
  [[nodiscard]] bool is_session_closed(const SessionId& session, std::uint32_t sequence) const;
  // Returns an error if the leader cannot have announced `epoch` yet, as far as this worker knows.
  Status check_epoch_announced(Epoch epoch) const;
  // Refuses `requesters` if `sequence` would store a long gap in `session` while outcomes take
  // 1 / `share_divisor` of the partition's share.
  bool admit_gap(Requesters requesters, const SequenceOutcomes& session, std::uint32_t sequence,
                 std::size_t share_divisor);
  // Returns true if the table may grow by one session. Otherwise refuses `requesters`.
  bool admit_session(Requesters requesters, const SessionId& session);
  Status check_session_capacity() const;
  // Precondition: the ID's outcome is `is_committed`.
  [[nodiscard]] std::optional<RetainedReply> find_reply(const WriteIdentity& identity,
                                                        bool is_committed) const;
  // Returns std::nullopt unless the ID is a recent commit.
  [[nodiscard]] std::optional<Epoch> find_commit_epoch(const WriteIdentity& identity,
                                                       bool is_committed) const;
  void repeat_reply(Requesters requesters, const WriteIdentity& identity, bool is_committed);
  // Returns the encoding of the fields of an ExecuteReply from `status` on.
  ByteView encode_reply_body(const ReplyContent& result);
  // Without `barrier`, the replies wait for a new one.
  void queue_write_replies(Requesters requesters, Epoch epoch, ByteView body,
                           std::optional<Barrier> barrier = {});

  PrimaryPartition& primary_;
  DecisionService& decisions_;
};

}  // namespace tessdb
