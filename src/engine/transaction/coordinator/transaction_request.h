#pragma once

#include "common/errors.h"
#include "engine/transaction/program_registry.h"
#include "protocol/client_messages.h"

namespace tessdb {

// A copy of the request of a transaction that outlives the poll in which it arrived.
class TransactionRequest {
 public:
  // `payload` is a well-formed ExecuteRequest, and `program` is the program that it names.
  TransactionRequest(ByteView payload, InternedProgram& program)
      : program_(program.shared_from_this()) {
    payload_.append(payload);
    Decoder(payload_.get_view()).read_into(fields_);
  }
  explicit TransactionRequest(const SchemaChangeRequest& request)
      : fields_{request.header, ExecuteMode::kWrite, 0, request.identity} {
    payload_.append(request.change.bytes);
  }

  // For the decider of a handoff, which must not mistake the ID for one of its own.
  void delegate_identity() { delegated_identity_ = std::exchange(fields_.identity, std::nullopt); }

  [[nodiscard]] const std::optional<WriteIdentity>& get_delegated_identity() const {
    return delegated_identity_;
  }
  [[nodiscard]] const ExecuteRequest& get_fields() const { return fields_; }
  // Returns the encoded ExecuteRequest or CatalogChange.
  [[nodiscard]] ByteView get_payload() const { return payload_.get_view(); }
  [[nodiscard]] bool changes_catalog() const { return program_ == nullptr; }
  [[nodiscard]] InternedProgram& get_program() const {
    TESSDB_CHECK(!changes_catalog());
    return *program_;
  }

 private:
  Buffer payload_;
  ExecuteRequest fields_;  // Points into `payload_`.
  std::optional<WriteIdentity> delegated_identity_;
  std::shared_ptr<InternedProgram> program_;
};

}  // namespace tessdb
