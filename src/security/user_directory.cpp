#include "security/user_directory.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "common/errors.h"
#include "security/crypto.h"

namespace tessdb {
namespace {

constexpr const char* kHeaderPrefix = "tessdb-users 1 ";

std::string compute_digest(const std::string& lines) {
  return absl::BytesToHexString(compute_sha256(lines));
}

Status parse_user_line(const std::string& line, UserMap& users) {
  const std::pair<std::string, std::string> fields =
      absl::StrSplit(absl::StripAsciiWhitespace(line), absl::MaxSplits(absl::ByAnyChar(" \t"), 1));
  if (fields.first.empty()) {
    return {};
  }
  TESSDB_RETURN_IF_ERROR(validate_user_name(fields.first));
  TESSDB_ASSIGN_OR_RETURN(user, parse_user(fields.second));
  if (!users.emplace(fields.first, user).second) {
    return make_error(ErrorCode::kInvalidArgument, "duplicate user \"{}\"", fields.first);
  }
  return {};
}

}  // namespace

std::string format_users(const UserMap& users) {
  std::string text;
  for (const auto& [name, user] : users) {
    text += fmt::format("{} {}\n", name, to_string(user));
  }
  return text;
}

Result<UserMap> parse_users(const std::string& text) {
  const std::vector<std::string> lines =
      absl::StrSplit(absl::StripPrefix(text, "\xEF\xBB\xBF"), '\n');
  UserMap users;
  for (std::size_t index = 0; index < lines.size(); ++index) {
    if (const Status status = parse_user_line(lines[index], users); !status.is_ok()) {
      return make_error(status.get_code(), "line {}: {}", index + 1, status.get_message());
    }
  }
  if (std::ranges::none_of(users,
                           [](const auto& entry) { return entry.second.role == Role::kAdmin; })) {
    return Status(ErrorCode::kFailedPrecondition, "at least one user must have the admin role");
  }
  return users;
}

Result<UserDirectory> UserDirectory::parse(const std::string& text) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits('\n', 1));
  if (parts.first != kHeaderPrefix + compute_digest(parts.second)) {
    return Status(ErrorCode::kCorruption, "the header or the checksum is invalid");
  }
  UserDirectory directory;
  const std::vector<std::string> lines = absl::StrSplit(parts.second, '\n', absl::SkipEmpty());
  for (const std::string& line : lines) {
    TESSDB_RETURN_IF_ERROR(directory.parse_record(line));
  }
  directory.update_text();
  return directory;
}

Status UserDirectory::parse_record(const std::string& line) {
  std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(' ', 2));
  fields.resize(3);
  TESSDB_RETURN_IF_ERROR(validate_user_name(fields[0]));
  Record& record = records_[fields[0]];
  if (!absl::SimpleAtoi(fields[1], &record.version)) {
    return make_error(ErrorCode::kCorruption, "user \"{}\" has no version", fields[0]);
  }
  record.user = fields[2];
  return record.user.empty() ? Status() : parse_user(record.user).get_status();
}

UserMap UserDirectory::get_users() const {
  UserMap users;
  for (const auto& [name, record] : records_) {
    if (!record.user.empty()) {
      users.emplace(name, *parse_user(record.user));
    }
  }
  return users;
}

void UserDirectory::set_users(const UserMap& users) {
  for (const auto& [name, user] : users) {
    records_.try_emplace(name);
  }
  for (auto& [name, record] : records_) {
    const auto user = users.find(name);
    const std::string text = user == users.end() ? "" : to_string(user->second);
    record.version += std::exchange(record.user, text) != text ? 1 : 0;
  }
  update_text();
}

void UserDirectory::advance_version(const std::string& name, std::uint32_t generation,
                                    std::uint32_t view_number) {
  // The low 16 bits count the changes in one view. Releases up to 0.3.0 used only a counter.
  const std::uint64_t first_version =
      std::min<std::uint64_t>(generation, UINT16_MAX) << 48 | std::uint64_t{view_number} << 16;
  std::uint64_t& version = records_[name].version;
  version = std::max(version + 1, first_version);
  update_text();
}

void UserDirectory::merge_directory(const UserDirectory& other) {
  for (const auto& [name, incoming] : other.records_) {
    Record& record = records_[name];
    // Of concurrent changes, the lower text wins, so a removal wins against any other.
    if (incoming.version > record.version ||
        (incoming.version == record.version && incoming.user < record.user)) {
      record = incoming;
    }
  }
  update_text();
}

void UserDirectory::update_text() {
  if (is_empty()) {
    return;
  }
  std::string lines;
  for (const auto& [name, record] : records_) {
    lines +=
        fmt::format("{}{} {} {}", lines.empty() ? "" : "\n", name, record.version, record.user);
  }
  digest_ = compute_digest(lines);
  text_ = kHeaderPrefix + digest_ + "\n" + lines;
}

}  // namespace tessdb
