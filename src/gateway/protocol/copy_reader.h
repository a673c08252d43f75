#pragma once

#include <algorithm>
#include <functional>

#include "gateway/protocol/copy_format.h"

namespace tessdb::gateway {

// Parses the data of COPY FROM while it arrives. Errors throw SqlError.
class CopyReader {
 public:
  // Returns the next bytes, or std::nullopt at the end.
  using DataSource = std::function<std::optional<ByteView>()>;

  // Receives the first kBufferSize bytes.
  CopyReader(CopyFormat format, DataSource receive_data);

  // The text of a transaction's values can be twice as large as they are.
  static constexpr std::size_t kBufferSize = 40 * kMiB;

  // Returns true if the constructor has received all of the data.
  [[nodiscard]] bool can_rewind() const { return can_rewind_; }
  // Returns the number of line ends in the buffer.
  [[nodiscard]] std::size_t count_lines() const { return std::ranges::count(buffer_, '\n'); }
  // Precondition: can_rewind(), or no record has been read.
  void rewind();
  // Returns false at the end of the data.
  bool read_record(const std::vector<SqlType>& types, const FormatContext& context,
                   std::vector<Value>& values);

 private:
  void fill_buffer();
  std::optional<CopyFormat::Fields> read_fields();

  CopyFormat format_;
  DataSource receive_data_;
  std::string buffer_;
  std::string_view records_;  // The whole records of `buffer_` that have not been read.
  std::size_t whole_size_ = 0;
  std::size_t record_number_ = 0;
  bool is_at_end_ = false;
  bool can_rewind_ = false;
};

}  // namespace tessdb::gateway
