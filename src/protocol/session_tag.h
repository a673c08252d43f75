#pragma once

// The high bits of a session's nonce are those of the ID of its cluster. The libraries of earlier
// releases make the whole nonce random, so another tag does not prove another cluster.

#include "protocol/epoch_numbers.h"

namespace tessdb {

inline constexpr std::uint64_t kSessionTagMask = std::uint64_t{0xFFFF} << 48;

constexpr std::uint64_t make_session_nonce(ClusterId cluster, std::uint64_t random_bits) {
  return (cluster.value & kSessionTagMask) | (random_bits & ~kSessionTagMask);
}

constexpr bool has_cluster_tag(const SessionId& session, ClusterId cluster) {
  return session.nonce == make_session_nonce(cluster, session.nonce);
}

// Also accepts the tag of each get_cluster_alias.
inline bool has_cluster_tag(const SessionId& session, const View& view) {
  for (std::size_t fork_count = 0; fork_count <= view.forks.size(); ++fork_count) {
    if (has_cluster_tag(session, get_cluster_alias(view.cluster_id, fork_count))) {
      return true;
    }
  }
  return false;
}

}  // namespace tessdb
