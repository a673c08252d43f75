#include "tessdb/transaction.h"

#include "client/prepared_program.h"
#include "tessdb/scan.h"

namespace tessdb {

PreparedTransaction::PreparedTransaction() : PreparedTransaction(Program()) {}

PreparedTransaction::PreparedTransaction(const Program& program)
    : program_(std::make_shared<const PreparedProgram>(program)),
      encoding_(program_->get_encoding()),
      hash_(std::hash<std::string_view>()(encoding_)),
      operation_count_(program.operations.size()) {}

TransactionResult::TransactionResult(const TransactionResult& other)
    : summary_(other.summary_),
      storage_(other.encoded_results_.begin(), other.encoded_results_.end()) {
  storage_.insert(storage_.end(), other.read_set_.begin(), other.read_set_.end());
  encoded_results_ = {storage_.data(), other.encoded_results_.size()};
  read_set_ = {storage_.data() + encoded_results_.size(), other.read_set_.size()};
  if (!encoded_results_.empty()) {
    summary_.status = results_.parse(encoded_results_);
  }
}

TransactionResult& TransactionResult::operator=(const TransactionResult& other) {
  *this = TransactionResult(other);
  return *this;
}

ValueView TransactionResult::get_returned_value(std::size_t value_index) const {
  for (std::size_t index = size(); index-- > 0;) {
    if ((*this)[index].is_return()) {
      return (*this)[index].get_value(value_index);
    }
  }
  return {};
}

TransactionResult TransactionResult::copy_from_operation(std::uint32_t first_operation) const {
  TransactionResult copy(*this);
  copy.summary_.first_operation = first_operation;
  if (summary_.failed_operation >= first_operation) {
    *copy.summary_.failed_operation -= first_operation;
  } else {
    copy.summary_.failed_operation.reset();
  }
  return copy;
}

ScanQuery ScanQuery::for_table(std::string table) {
  ScanQuery query;
  query.program.scan(std::move(table)).returning_all_columns();
  return query;
}

std::string_view to_string(Outcome outcome) {
  constexpr std::array<std::string_view, 3> kNames{"committed", "aborted", "expired"};
  return kNames.at(static_cast<std::size_t>(outcome));
}

std::string_view to_string(EpochStatus status) {
  constexpr std::array<std::string_view, 4> kNames{"durable", "pending", "lost", "unknown"};
  return kNames.at(static_cast<std::size_t>(status));
}

}  // namespace tessdb
