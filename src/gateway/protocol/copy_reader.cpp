#include "gateway/protocol/copy_reader.h"

#include "gateway/process_memory.h"
#include "gateway/sql_error.h"
#include "gateway/types/value_format.h"

namespace tessdb::gateway {

CopyReader::CopyReader(CopyFormat format, DataSource receive_data)
    : format_(std::move(format)), receive_data_(std::move(receive_data)) {
  fill_buffer();
  can_rewind_ = is_at_end_;
}

void CopyReader::rewind() {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  records_ = std::string_view(buffer_).substr(0, whole_size_);
  records_.remove_prefix(records_.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  record_number_ = 0;
}

bool CopyReader::read_record(const std::vector<SqlType>& types, const FormatContext& context,
                             std::vector<Value>& values) {
  try {
    if (record_number_ == 0 && format_.has_header()) {
      read_fields();
    }
    const std::optional<CopyFormat::Fields> fields = read_fields();
    if (!fields) {
      return false;
    }
    if (fields->size() != types.size()) {
      throw SqlError(sqlstate::kBadCopyFileFormat, "the record has {} fields; expected {}",
                     fields->size(), types.size());
    }
    values.resize(types.size());
    for (std::size_t index = 0; index < types.size(); ++index) {
      values[index] =
          (*fields)[index] ? parse_text_value(types[index], *(*fields)[index], context) : Value();
    }
    return true;
  } catch (SqlError& error) {
    error.detail = fmt::format("In record {} of the COPY data.", record_number_);
    throw;
  }
}

void CopyReader::fill_buffer() {
  buffer_.erase(0, whole_size_);
  while (!is_at_end_ && buffer_.size() < kBufferSize) {
    const std::optional<ByteView> data = receive_data_();
    is_at_end_ = !data;
    buffer_.append(data.value_or(""));
    check_free_memory(buffer_.size());
  }
  whole_size_ = is_at_end_ ? buffer_.size() : format_.measure_whole_records(buffer_);
  if (whole_size_ == 0 && !is_at_end_) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "a record of COPY has more than {} bytes",
                   kBufferSize);
  }
  records_ = std::string_view(buffer_).substr(0, whole_size_);
}

std::optional<CopyFormat::Fields> CopyReader::read_fields() {
  if (records_.empty() && !is_at_end_) {
    fill_buffer();
  }
  ++record_number_;
  std::optional<CopyFormat::Fields> fields = format_.consume_record(records_);
  // Data after the end marker is ignored.
  while (!fields && !is_at_end_) {
    is_at_end_ = !receive_data_();
  }
  return fields;
}

}  // namespace tessdb::gateway
