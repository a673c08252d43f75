#pragma once

#include <mutex>
#include <optional>
#include <string>

#include "tessdb/program.h"

namespace tessdb {

// The contents that the copies of a PreparedTransaction share. Thread-safe.
class PreparedProgram {
 public:
  struct Decoded {
    Program program;
    std::size_t parameter_count = 0;
  };

  explicit PreparedProgram(const Program& program);

  [[nodiscard]] std::string_view get_encoding() const { return encoding_; }
  // Decodes the program in the first call. Returns std::nullopt if it is malformed or too large.
  [[nodiscard]] const std::optional<Decoded>& get_decoded() const;

 private:
  std::string encoding_;
  mutable std::once_flag decode_flag_;
  mutable std::optional<Decoded> decoded_;
};

}  // namespace tessdb
