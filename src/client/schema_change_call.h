#pragma once

#include "client/transaction_call.h"
#include "engine/program/change_request.h"

namespace tessdb {

// One schema change. It is an element of ClientComponents::schema_changes until it completes.
class SchemaChangeCall final : public TransactionCall {
 public:
  using TransactionCall::TransactionCall;

  void start(const ChangeRequest& request, TransactionCallback callback, SessionOwner id_owner = 0);

 private:
  void append_transaction(Buffer& output, const RequestHeader& header, WorkerLink& link) override;
  void handle_catalog_refresh() override;
  void release() override;

  std::string encoded_change_;
  ChangeOptions options_;
  TimePoint start_time_;
  bool was_sent_ = false;
};

}  // namespace tessdb
