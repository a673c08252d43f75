#pragma once

#include <map>

#include "engine/storage/executor.h"
#include "engine/transaction/transaction_messages.h"

namespace tessdb {

// Divides a large planned request, so that each participant receives, compiles and binds only its
// part: its operations, the parameters and hints that they use, and its entries of the read set.
class RequestSplitter {
 public:
  // `program` is the binding of `encoded_program`, and is not dependent. It is null if the request
  // has only a read set. All arguments are valid, and outlive this object.
  RequestSplitter(const BoundProgram* program, ByteView encoded_program, ByteView read_set);

  // Fills in the part of step.partition, which is valid until the next call.
  void describe_step(ParticipantRequest& step);

 private:
  struct Part {
    std::vector<std::uint32_t> operation_indexes;
    Buffer read_set;
  };

  // Returns the sorted indexes of the operations of `part`, and of the operations on reference
  // tables that it uses. If `has_all_references` is true, it includes the unused ones too.
  [[nodiscard]] std::vector<std::uint32_t> list_operations(const Part& part,
                                                           bool has_all_references) const;
  void encode_operations(std::span<const std::uint32_t> operation_indexes);

  const BoundProgram* program_;
  std::vector<ByteView> encoded_operations_;
  std::vector<std::uint32_t> reference_operation_indexes_;
  std::map<PartitionId, Part> parts_;

  // Only one part is stored at a time, because all of them may repeat a large parameter.
  struct {
    Buffer program;
    Buffer description;  // A ProgramPart.
    Buffer hints;
    Buffer parameters;
  } encoded_part_;
};

}  // namespace tessdb
