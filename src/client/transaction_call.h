#pragma once

#include "client/request.h"
#include "client/session.h"
#include "tessdb/async_client.h"

namespace tessdb {

// What programs and schema changes have in common: the transaction ID, the ExecuteReply, and the
// rule that a write that may have executed is never reported as not executed.
class TransactionCall : public Request {
 public:
  explicit TransactionCall(ClientComponents& client) : client_(client) {}

  void append_frames(Buffer& output, const RequestHeader& header, WorkerLink& link) final;
  void handle_reply(const Message& message) final;
  void handle_refusal(const Refusal& refusal) override;
  void handle_failure(Status status) final;

 protected:
  virtual void append_transaction(Buffer& output, const RequestHeader& header,
                                  WorkerLink& link) = 0;
  // Called before the callback of a transaction that succeeded.
  virtual void handle_success(Epoch /*epoch*/) {}
  // Called when a closed session has replaced the ID.
  virtual void submit_with_new_id();
  // Called after the callback. It may destroy or reuse the call.
  virtual void release() = 0;

  void reset(TransactionCallback&& callback, const TransactionId* id, SessionOwner id_owner);
  // An ID makes the call a write, and sets its target to the ID's home.
  void create_id(PartitionId home);
  // Starts to use the ID that was passed to reset, if any.
  void adopt_id();
  // Returns true if the caller's ID may be from the cluster whose backup was restored.
  [[nodiscard]] bool may_have_committed_elsewhere() const;
  // Precondition: the call is a write.
  WriteIdentity get_identity();
  // Gives up sending. If an earlier send is open, the home first fences the ID or reports a commit.
  void abandon(Status cause);

  bool is_id_adopted_ = false;    // This member and the next fit into the padding of Request.
  SchemaVersion schema_version_;  // Of the last send of a program.
  ClientComponents& client_;

 private:
  void handle_execute_reply(ExecuteReply& reply);
  // Runs the transaction again under a new ID.
  void replace_id();
  // Returns true if the ID's generation has ended without losing a write that a client has seen.
  [[nodiscard]] bool was_interrupted_by_switchover() const;
  void handle_outcome_reply(const OutcomeReply& reply);
  void release_id();
  // For a commit whose own epoch was freed with its results. `epoch` is a later, durable one.
  void handle_discarded_results(Epoch epoch);
  void observe_result_epoch(Epoch epoch);
  void complete_without_results(Epoch epoch);
  void complete(Status status);
  // `result` holds everything but the ID.
  void complete(TransactionResult& result);

  SessionOwner id_owner_ = 0;  // As in TransactionOptions.
  TransactionCallback callback_;
  std::optional<TransactionId> id_;
  LocalPointer<WriteSession> session_;     // Null unless this call is the first use of its ID.
  std::unique_ptr<Status> abandon_cause_;  // Set while the outcome is requested.
};

}  // namespace tessdb
