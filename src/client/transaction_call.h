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
  // Called after the callback. It may destroy or reuse the call.
  virtual void release() = 0;

  void reset(TransactionCallback&& callback);
  // Both make the call a write, and set its target to the ID's home.
  void create_id(PartitionId home);
  void adopt_id(const TransactionId& id);
  // Precondition: the call is a write.
  WriteIdentity get_identity();
  // Gives up sending. If an earlier send is open, the home first fences the ID or reports a commit.
  void abandon(Status cause);

  ClientComponents& client_;

 private:
  void handle_execute_reply(ExecuteReply& reply);
  void handle_outcome_reply(const OutcomeReply& reply);
  void release_id();
  void complete();

  TransactionCallback callback_;
  TransactionResult result_;
  std::shared_ptr<WriteSession> session_;  // Null unless this call is the first use of its ID.
  bool is_id_adopted_ = false;
  bool is_abandoned_ = false;
};

}  // namespace tessdb
