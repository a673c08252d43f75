#pragma once

// A session belongs to the user who opened it. Its ID says so with a tag in its generation and
// its nonce, so every process can check that without any state, even before the
// session's first write. Another tag makes another session. Earlier libraries set none.

#include <array>

#include "common/topology.h"
#include "protocol/access.h"
#include "protocol/version.h"

namespace tessdb {

using SessionOwner = std::uint64_t;

// The active version from which nodes accept an owner tag.
inline constexpr ProtocolVersion kOwnerTagVersion = kVersion6;

// Applications pack a generation into 24 bits. The highest one marks a tagged session, and the next
// 7 hold one part of the tag. A later generation than kMaxTaggedGeneration has no tags.
inline constexpr std::uint32_t kOwnerTagMarker = 1 << 23;
inline constexpr std::uint32_t kMaxTaggedGeneration = (1 << 16) - 1;
inline constexpr std::uint32_t kOwnerTagGenerationMask = 0x7F << 16;
inline constexpr std::uint64_t kOwnerTagNonceMask = 0x3F;

inline SessionOwner get_session_owner(std::string_view user) { return hash_partition_key(user); }

constexpr bool has_owner_tag(const SessionId& session) {
  return (session.opening_epoch.generation & kOwnerTagMarker) != 0;
}

constexpr Epoch get_opening_epoch(const SessionId& session) {
  constexpr std::uint32_t kTagBits = kOwnerTagMarker | kOwnerTagGenerationMask;
  const auto [generation, number] = session.opening_epoch;
  return {has_owner_tag(session) ? generation & ~kTagBits : generation, number};
}

// Replaces any earlier tag. It depends on the nonce, so no two users have the same tags.
// Precondition: the session's generation is at most kMaxTaggedGeneration.
inline SessionId add_owner_tag(const SessionId& session, SessionOwner owner) {
  const std::uint64_t nonce = session.nonce & ~kOwnerTagNonceMask;
  const std::array<std::uint64_t, 2> fields = {nonce, owner};
  const std::uint64_t hash =
      hash_partition_key({reinterpret_cast<const char*>(fields.data()), sizeof(fields)});
  Epoch epoch = get_opening_epoch(session);
  epoch.generation |= kOwnerTagMarker | (hash & kOwnerTagGenerationMask);
  return {epoch, nonce | (hash & kOwnerTagNonceMask)};
}

inline bool has_other_owner(const SessionId& session, SessionOwner owner) {
  return has_owner_tag(session) && session != add_owner_tag(session, owner);
}

// Fails with kPermissionDenied unless `user` may execute, query and acknowledge the IDs of
// `session`. A gateway acts for its users, and an admin resolves the IDs of all.
inline Status check_session_owner(const SessionId& session, Role role, std::string_view user) {
  if (role >= Role::kGateway || !has_other_owner(session, get_session_owner(user))) [[likely]] {
    return {};
  }
  return {ErrorCode::kPermissionDenied,
          "the transaction ID belongs to another user than " + std::string(user)};
}

}  // namespace tessdb
