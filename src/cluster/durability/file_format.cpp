#include "cluster/durability/file_format.h"

#include <charconv>

namespace tessdb {
namespace {

constexpr std::string_view kSegmentPrefix = "log-";
constexpr std::string_view kCheckpointPrefix = "checkpoint-";

// Returns the integer that starts at `index` of `name`, or 0. Callers validate the result by
// formatting the name again.
std::uint64_t parse_integer_at(std::string_view name, std::size_t index, int base) {
  name.remove_prefix(std::min(index, name.size()));
  std::uint64_t value = 0;
  std::from_chars(name.data(), name.data() + name.size(), value, base);
  return value;
}

}  // namespace

std::string format_segment_name(std::uint64_t segment) {
  return fmt::format("{}{:012}", kSegmentPrefix, segment);
}

std::optional<std::uint64_t> parse_segment_name(std::string_view name) {
  const std::uint64_t segment = parse_integer_at(name, kSegmentPrefix.size(), 10);
  return segment != 0 && name == format_segment_name(segment) ? std::optional(segment)
                                                              : std::nullopt;
}

std::string format_checkpoint_name(PartitionId partition, CheckpointId id) {
  return fmt::format("{}{}-{:016x}", kCheckpointPrefix, partition, id.value);
}

std::optional<CheckpointId> parse_checkpoint_name(std::string_view name) {
  const PartitionId partition{
      static_cast<std::uint16_t>(parse_integer_at(name, kCheckpointPrefix.size(), 10))};
  const CheckpointId id{parse_integer_at(name, name.rfind('-') + 1, 16)};
  return name == format_checkpoint_name(partition, id) ? std::optional(id) : std::nullopt;
}

std::string format_partial_checkpoint_name(PartitionId partition) {
  return fmt::format("{}{}.partial", kCheckpointPrefix, partition);
}

}  // namespace tessdb
