#pragma once

// A session belongs to the user who opened it. Its ID says so with a tag in the high bits of the
// number of its opening epoch, so every process can check that without any state, even before the
// session's first write. Another tag makes another session. Earlier libraries set none.

#include <array>

#include "common/topology.h"
#include "protocol/access.h"
#include "protocol/version.h"

namespace tessdb {

using SessionOwner = std::uint64_t;

// The active version from which nodes accept an owner tag.
inline constexpr ProtocolVersion kOwnerTagVersion = kVersion6;
inline constexpr int kOwnerTagShift = 44;
inline constexpr std::uint64_t kMaxOwnerTag = (1 << 19) - 1;  // Numbers stay below 2^63.

inline SessionOwner get_session_owner(std::string_view user) { return hash_partition_key(user); }

constexpr std::uint64_t get_owner_tag(const SessionId& session) {
  return session.opening_epoch.number >> kOwnerTagShift;
}

constexpr Epoch get_opening_epoch(const SessionId& session) {
  return {session.opening_epoch.generation,
          session.opening_epoch.number & ((std::uint64_t{1} << kOwnerTagShift) - 1)};
}

// It depends on the nonce, so no two users have the same tags.
inline std::uint64_t compute_owner_tag(const SessionId& session, SessionOwner owner) {
  const std::array<std::uint64_t, 2> fields = {session.nonce, owner};
  return 1 + hash_partition_key({reinterpret_cast<const char*>(fields.data()), sizeof(fields)}) %
                 kMaxOwnerTag;
}

// Precondition: `session` has no tag.
inline SessionId add_owner_tag(SessionId session, SessionOwner owner) {
  session.opening_epoch.number |= compute_owner_tag(session, owner) << kOwnerTagShift;
  return session;
}

inline bool has_other_owner(const SessionId& session, SessionOwner owner) {
  return get_owner_tag(session) != 0 && get_owner_tag(session) != compute_owner_tag(session, owner);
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
