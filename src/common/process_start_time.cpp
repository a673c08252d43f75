#include "common/process_start_time.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <fstream>
#include <string>
#include <vector>

namespace tessdb {

std::optional<std::uint64_t> read_process_start_time(std::string_view name) {
  // The fields 3, 20 and 22 of proc(5), counted from the end of the program's name.
  constexpr std::size_t kStateIndex = 1;
  constexpr std::size_t kThreadCountIndex = 18;
  constexpr std::size_t kStartTimeIndex = 20;
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", name)), text, '\0');
  text.erase(0, text.rfind(')'));
  const std::vector<std::string> fields = absl::StrSplit(text, ' ');
  std::uint64_t start_time = 0;
  if (fields.size() <= kStartTimeIndex || !absl::SimpleAtoi(fields[kStartTimeIndex], &start_time) ||
      (fields[kStateIndex] == "Z" && fields[kThreadCountIndex] == "1")) {
    return std::nullopt;
  }
  return start_time;
}

}  // namespace tessdb
