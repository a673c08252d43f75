#pragma once

// Messages about users, to and between control threads. A `directory` is the text form of a
// UserDirectory, and a `digest` identifies one.

#include <string>

#include "common/ids.h"
#include "protocol/frame.h"
#include "protocol/site.h"

namespace tessdb {

// Requires Role::kGateway. The reply waits briefly for a directory other than `known_digest`.
struct UserListRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kAdmin, 32);
  std::uint64_t request_id = 0;
  std::string known_digest;
};

struct UserListReply {
  static constexpr MessageType kType = make_message_type(MessageFamily::kAdmin, 33);
  std::uint64_t request_id = 0;
  Status status;            // kUnavailable if the process has no directory yet.
  bool is_serving = false;  // If false, the directory may be outdated.
  std::string directory;    // Empty if it has `known_digest`.
  std::string salt_secret;
  std::vector<SiteAddress> standby_nodes{};  // Of the view.
};

// To a serving data node; requires Role::kAdmin. The AdminReply follows when every live node
// applies the change and it is durable.
struct UserChangeRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kAdmin, 34);
  std::uint64_t request_id = 0;
  std::string name;
  // The text forms of a User; empty for none. The change fails with kConflict unless the name has
  // one of these two values.
  std::string old_user;
  std::string new_user;
};

// The receiver merges `directory` and answers with its own state.
struct UserSync {
  static constexpr MessageType kType = make_message_type(MessageFamily::kAdmin, 35);
  ClusterId cluster_id;
  bool is_reply = false;
  Incarnation requester;    // A reply repeats this field and the next.
  std::uint64_t round = 0;  // Increases when the requester needs newer replies.
  std::string digest;
  bool is_saved = false;  // The sender's disk has the directory with `digest`.
  std::string directory;  // Empty unless the receiver is known to have another one.
};

}  // namespace tessdb
