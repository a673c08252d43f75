#pragma once

#include "common/errors.h"
#include "engine/program/bound_program.h"
#include "engine/program/change_request.h"
#include "engine/transaction/program_registry.h"

namespace tessdb {

// The request of a running transaction. It refers to the received frame until retain_payload, so a
// transaction that finishes in the poll of its arrival copies nothing.
class TransactionRequest {
 public:
  // `fields` is the decoded `payload`, and `program` is the program that it names. `binding` is
  // null, or binds the request under the partition's current catalog.
  TransactionRequest(ByteView payload, const ExecuteRequest& fields, InternedProgram& program,
                     const BoundProgram* binding = nullptr)
      : payload_(payload), program_(&program), binding_(binding), fields_(fields) {}

  explicit TransactionRequest(const SchemaChangeRequest& request)
      : payload_(request.change.bytes),
        fields_{request.header, ExecuteMode::kWrite, 0, request.identity} {
    if (const std::optional<ChangeRequest> change = decode_change_request(payload_)) {
      fields_.flags.age_milliseconds = change->options.age_milliseconds;
    }
  }

  // Copies the payload, unless that was done before, and drops the binding. Earlier views of the
  // request keep pointing into the frame.
  void retain_payload() {
    binding_ = nullptr;
    if (!storage_.empty()) {
      return;
    }
    storage_.append(payload_);
    for (ByteView* field :
         {&fields_.inline_program, &fields_.hints, &fields_.read_set, &fields_.parameters.bytes}) {
      *field = field->empty()
                   ? ByteView()
                   : storage_.get_view().substr(field->data() - payload_.data(), field->size());
    }
    payload_ = storage_.get_view();
  }

  // For the decider of a handoff, which must not mistake the ID for one of its own.
  void delegate_identity() { delegated_identity_ = std::exchange(fields_.identity, std::nullopt); }
  [[nodiscard]] const std::optional<WriteIdentity>& get_delegated_identity() const {
    return delegated_identity_;
  }

  [[nodiscard]] const ExecuteRequest& get_fields() const { return fields_; }
  // Returns the encoded ExecuteRequest or ChangeRequest.
  [[nodiscard]] ByteView get_payload() const { return payload_; }
  [[nodiscard]] const BoundProgram* get_binding() const { return binding_; }
  [[nodiscard]] bool changes_catalog() const { return program_ == nullptr; }
  [[nodiscard]] InternedProgram& get_program() const {
    TESSDB_CHECK(!changes_catalog());
    return *program_;
  }

 private:
  ByteView payload_;
  Buffer storage_;
  ProgramPointer program_;
  const BoundProgram* binding_ = nullptr;
  std::optional<WriteIdentity> delegated_identity_;
  ExecuteRequest fields_;  // Points into `payload_`.
};

}  // namespace tessdb
