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
  bool is_switching_over = false;            // The other site is about to serve.
};

struct UserChange {
  std::string name;
  // The text forms of a User; empty for none. The change fails with kConflict unless the name has
  // one of these two values.
  std::string old_user;
  std::string new_user;
};

// To a serving data node; requires Role::kAdmin. The AdminReply follows when every live node
// applies the change and it is durable. Its text is a warning, if there is one.
struct UserChangeRequest {
  [[nodiscard]] std::vector<UserChange> list_changes() const {
    std::vector<UserChange> changes = further_changes;
    changes.insert(changes.begin(), change);
    return changes;
  }

  static constexpr MessageType kType = make_message_type(MessageFamily::kAdmin, 34);
  std::uint64_t request_id = 0;
  UserChange change;
  std::vector<UserChange> further_changes{};  // From version 6 on. All are made together.
};

// The receiver merges `directory` and answers with its own state.
struct UserSync {
  static constexpr MessageType kType = make_message_type(MessageFamily::kAdmin, 35);
  ClusterId cluster_id;
  bool is_reply = false;
  Incarnation requester;    // A reply repeats this field and the next.
  std::uint64_t round = 0;  // Increases when the requester needs newer replies.
  std::string digest;
  bool is_saved = false;        // The sender's disk has the directory with `digest`.
  std::string directory;        // Empty unless the receiver is known to have another one.
  bool is_unconfirmed = false;  // The sender may lack a completed change.
  bool is_at_standby = false;   // A process of the standby has the directory with `digest`.
};

// Control to workers. They refuse clients while the process may lack a completed change of users.
struct UsersConfirmation {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 77);
  bool is_confirmed = false;
};

}  // namespace tessdb
