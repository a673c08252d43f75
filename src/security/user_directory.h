#pragma once

#include <map>
#include <optional>
#include <string>

#include "security/user.h"

namespace tessdb {

inline constexpr std::size_t kMaxUserCount = 4096;

using UserMap = std::map<std::string, User, std::less<>>;

// The text form of the users file has one line for each user: NAME ROLE VERIFIER [VERIFIER].
std::string format_users(const UserMap& users);
// Fails unless a user has the admin role.
Result<UserMap> parse_users(const std::string& text);

// One process's replica of the cluster's users. Each name has a version, also after its removal, so
// replicas that merge each other in any order become equal. Not thread-safe.
class UserDirectory {
 public:
  // The text form has a line with the format version and a checksum, then one line for each name:
  // NAME VERSION [ROLE VERIFIER [VERIFIER]].
  static Result<UserDirectory> parse(const std::string& text);
  [[nodiscard]] const std::string& get_text() const { return text_; }
  // Equal directories have equal digests. That of an empty one is empty.
  [[nodiscard]] const std::string& get_digest() const { return digest_; }
  [[nodiscard]] bool is_empty() const { return records_.empty(); }

  [[nodiscard]] UserMap get_users() const;
  // Gives a new version to each name that `users` adds, changes or omits.
  void set_users(const UserMap& users);
  // Gives `name` a version above those of all changes in earlier views, also of changes that this
  // replica has never seen. Views are ordered by `generation` and then by `view_number`.
  void advance_version(const std::string& name, std::uint32_t generation,
                       std::uint32_t view_number);
  // Keeps the later version of each name.
  void merge_directory(const UserDirectory& other);

 private:
  struct Record {
    std::uint64_t version = 0;
    std::string user;  // The text form; empty after a removal.
  };

  Status parse_record(const std::string& line);
  void update_text();

  std::map<std::string, Record> records_;
  std::string text_;
  std::string digest_;
};

}  // namespace tessdb
