#pragma once

// Internal identifiers, and fmt formatters for all identifiers.

#include <fmt/format.h>

#include "tessdb/ids.h"

namespace tessdb {

using ClusterId = StrongId<struct ClusterIdTag, std::uint64_t>;      // Random; 0 before init.
using Incarnation = StrongId<struct IncarnationTag, std::uint64_t>;  // Random; never 0.
using ViewNumber = StrongId<struct ViewNumberTag, std::uint32_t>;    // The first view is 1.
using Term = ViewNumber;    // The view that last changed a group.
using Lsn = std::uint64_t;  // The first record of a partition is 1.

inline constexpr NodeId kArbitratorId{0};

// Returns "node N" or "the arbitrator".
std::string get_process_name(NodeId id);

// Formats any type that has a to_string overload.
struct ToStringFormatter : fmt::formatter<std::string_view> {
  template <typename T>
  auto format(const T& value, fmt::format_context& context) const {
    return fmt::formatter<std::string_view>::format(to_string(value), context);
  }
};

}  // namespace tessdb

template <typename Tag, typename Integer>
struct fmt::formatter<tessdb::StrongId<Tag, Integer>> : fmt::formatter<Integer> {
  auto format(tessdb::StrongId<Tag, Integer> id, fmt::format_context& context) const {
    return fmt::formatter<Integer>::format(id.value, context);
  }
};
template <>
struct fmt::formatter<tessdb::Epoch> : tessdb::ToStringFormatter {};
template <>
struct fmt::formatter<tessdb::TransactionId> : tessdb::ToStringFormatter {};
template <>
struct fmt::formatter<tessdb::Status> : tessdb::ToStringFormatter {};
