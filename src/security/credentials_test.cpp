#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "security/certificates.h"
#include "security/secret_file.h"
#include "security/test_credentials.h"

namespace tessdb {
namespace {

using std::filesystem::perms;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

class CredentialsTest : public testing::Test, protected TestCredentials {};

TEST_F(CredentialsTest, FilesAreReadableOnlyByTheirOwner) {
  int file_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(get_path(""))) {
    EXPECT_EQ(entry.status().permissions(), perms::owner_read | perms::owner_write) << entry;
    ++file_count;
  }
  EXPECT_EQ(file_count, 9);  // Including the lock file.
}

TEST_F(CredentialsTest, SecondRunCreatesOnlyMissingFiles) {
  const std::string key = *read_secret_file(get_path(kClusterKeyFile));
  EXPECT_THAT(*generate_credentials(config, {"db.example"}),
              ElementsAre(get_path("host-db.example.pem")));
  EXPECT_EQ(*read_secret_file(get_path(kClusterKeyFile)), key);
}

TEST(UserTest, GrantsWithAnyNameSurviveTheTextForm) {
  const User user{
      Role::kRestricted,
      {create_scram_verifier("secret")},
      {{Privilege::kSelect, "call log\n100%:\xc3\xa4"}, {Privilege::kExecute, "charge"}}};
  EXPECT_EQ(*parse_user(to_string(user)), user);
  for (const char* grant : {" select:", " select:%", " select:%zz", " select:a-b", " drop:table"}) {
    EXPECT_FALSE(parse_user(to_string(user) + grant).is_ok()) << grant;
  }
}

TEST_F(CredentialsTest, AuthorityOutlastsRenewedHostCertificates) {
  const auto read_validity_seconds = [&](std::string_view file_name) {
    return find_earliest_expiry(*read_secret_file(get_path(file_name))).value_or(0) -
           std::time(nullptr);
  };
  EXPECT_GT(read_validity_seconds(kCaCertificateFile),
            5 * read_validity_seconds("host-127.0.0.1.pem"));
}

TEST_F(CredentialsTest, RejectsInvalidHost) {
  for (const char* host : {"", "../x", "a,DNS:b"}) {
    EXPECT_EQ(generate_credentials(config, {host}).get_code(), ErrorCode::kInvalidArgument);
  }
}

TEST_F(CredentialsTest, UsersFileHoldsNoPassword) {
  EXPECT_THAT(*read_secret_file(get_path(kUsersFile)),
              Not(HasSubstr(get_admin_credentials().password)));
}

TEST_F(CredentialsTest, UsersFileMayHaveAByteOrderMarkAndCarriageReturns) {
  const UserMap users = get_users();
  const std::string text = absl::StrReplaceAll(format_users(users), {{"\n", " \r\n\r\n"}});
  EXPECT_EQ(*parse_users("\xEF\xBB\xBF" + text), users);
}

TEST_F(CredentialsTest, RejectsMalformedAndEmptyUsersFile) {
  EXPECT_THAT(parse_users("\nbilling node x").get_status().get_message(),
              HasSubstr("line 2: role is \"node\""));
  EXPECT_THAT(parse_users("").get_status().get_message(), HasSubstr("admin role"));
}

TEST_F(CredentialsTest, DirectoriesConvergeAndARemovalWins) {
  UserDirectory first;
  first.set_users(get_users_with_billing());
  UserDirectory second = *UserDirectory::parse(first.get_text());
  const UserDirectory outdated = first;
  UserMap changed = get_users_with_billing();
  changed["monitor"] = {Role::kRead, {create_scram_verifier("x")}};
  first.set_users(changed);
  second.set_users(get_users());

  first.merge_directory(second);
  second.merge_directory(*UserDirectory::parse(first.get_text()));
  second.merge_directory(outdated);
  changed.erase("billing");
  EXPECT_EQ(second.get_users(), changed);
  EXPECT_EQ(first.get_digest(), second.get_digest());
  EXPECT_EQ(UserDirectory::parse(first.get_text() + "x").get_code(), ErrorCode::kCorruption);
}

TEST_F(CredentialsTest, NodeReportsMissingFiles) {
  for (const std::string_view name : {"ca.crt", "host-127.0.0.1.pem", "cluster_key"}) {
    std::filesystem::remove(get_path(name));
    const auto result = Authenticator::create_for_node(config, NodeId{1}, Incarnation{1}, true);
    EXPECT_THAT(result.get_status().get_message(), HasSubstr(get_path(name)));
  }
}

}  // namespace
}  // namespace tessdb
