#include <gmock/gmock.h>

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
  EXPECT_EQ(file_count, 7);
}

TEST_F(CredentialsTest, SecondRunCreatesOnlyMissingFiles) {
  const std::string key = *read_secret_file(get_path(kClusterKeyFile));
  EXPECT_THAT(*generate_credentials(config, {"db.example"}),
              ElementsAre(get_path("host-db.example.pem")));
  EXPECT_EQ(*read_secret_file(get_path(kClusterKeyFile)), key);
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

TEST_F(CredentialsTest, ValidatesUserChanges) {
  const SecuritySettings& settings = config.security;
  EXPECT_EQ(add_user(settings, "a b", Role::kRead, "x").get_code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(add_user(settings, "a", Role::kRead, "").get_code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(add_user(settings, "admin", Role::kAdmin, "x").get_code(), ErrorCode::kAlreadyExists);
  EXPECT_EQ(remove_user(settings, "missing").get_code(), ErrorCode::kNotFound);
  EXPECT_EQ(remove_user(settings, "admin").get_code(), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(read_users(settings)->size(), 1);
}

TEST_F(CredentialsTest, StoreKeepsUsersWhenFileIsMalformed) {
  UserStore store(config.security);
  EXPECT_TRUE(*store.reload());
  EXPECT_FALSE(*store.reload());
  ASSERT_TRUE(write_secret_file(get_path(kUsersFile), "\nbilling node x").is_ok());
  EXPECT_THAT(store.reload().get_status().get_message(), HasSubstr("line 2: role is \"node\""));
  EXPECT_EQ(store.get_user("admin").role, Role::kAdmin);
}

TEST_F(CredentialsTest, UnknownUserHasStableSalt) {
  UserStore store(config.security);
  ASSERT_TRUE(store.reload().is_ok());
  EXPECT_EQ(store.get_user("first"), store.get_user("first"));
  EXPECT_NE(store.get_user("first").verifier.salt, store.get_user("second").verifier.salt);
  EXPECT_EQ(store.get_user("first").verifier.salt.size(),
            store.get_user("admin").verifier.salt.size());
}

TEST_F(CredentialsTest, NodeReportsMissingFiles) {
  for (const std::string_view name : {"ca.crt", "host-127.0.0.1.pem", "users", "cluster_key"}) {
    std::filesystem::remove(get_path(name));
    const auto result = Authenticator::create_for_node(config, NodeId{1}, Incarnation{1}, true);
    EXPECT_THAT(result.get_status().get_message(), HasSubstr(get_path(name)));
  }
}

}  // namespace
}  // namespace tessdb
