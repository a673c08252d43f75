#include "security/handshake.h"

#include <gmock/gmock.h>

#include "security/test_credentials.h"

namespace tessdb {
namespace {

using testing::HasSubstr;

constexpr NodeId kServer{1};
constexpr NodeId kPeer{2};

class HandshakeTest : public testing::Test, protected TestCredentials {
 protected:
  // Exchanges the four frames and returns the first error message, or "" on success.
  std::string run_handshake(
      Authenticator& initiator,
      const std::function<void(SessionHello&)>& modify_hello = [](auto&) {}) {
    Buffer frame;
    const std::array<std::unique_ptr<Handshake>, 2> sides = {
        accept_handshake(*server_, kControlActor),
        initiate_handshake(initiator, kFirstWorkerActor, expected_peer_, 1, frame)};
    SessionHello hello = *decode<SessionHello>(frame.get_view().substr(kFrameHeaderSize));
    modify_hello(hello);
    frame.clear();
    append_frame(frame, hello);
    for (std::size_t step = 0; step < 4; ++step) {
      const Buffer input = std::exchange(frame, Buffer());
      ByteView bytes = input.get_view();
      const auto result = sides[step % 2]->handle_frame(*consume_frame(bytes), 2, frame);
      if (!result.is_ok()) {
        return result.get_status().get_message();
      }
      (step % 2 == 0 ? accepted_peer_ : dialed_peer_) = *result;
    }
    return "";
  }

  std::shared_ptr<Authenticator> server_ = create_authenticator(kServer);
  std::shared_ptr<Authenticator> peer_ = create_authenticator(kPeer);
  Authenticator admin_{get_admin_credentials()};
  Endpoint expected_peer_{kServer};
  std::optional<AuthenticatedPeer> accepted_peer_;
  std::optional<AuthenticatedPeer> dialed_peer_;
};

TEST_F(HandshakeTest, NodesLearnEndpointsAndIncarnations) {
  ASSERT_EQ(run_handshake(*peer_), "");
  EXPECT_EQ(accepted_peer_->identity.endpoint, get_worker_endpoint(kPeer, 0));
  EXPECT_EQ(accepted_peer_->identity.incarnation, Incarnation{2});
  EXPECT_EQ(accepted_peer_->user.role, Role::kNode);
  EXPECT_EQ(dialed_peer_->identity.incarnation, Incarnation{1});
}

TEST_F(HandshakeTest, UserHasItsRoleUntilRemoved) {
  server_->set_users(get_users_with_billing());
  Authenticator client({"billing", "secret"});
  ASSERT_EQ(run_handshake(client), "");
  EXPECT_EQ(accepted_peer_->user.role, Role::kWrite);
  EXPECT_TRUE(server_->revalidate_peer(*accepted_peer_).is_ok());

  server_->set_users(get_users());
  EXPECT_FALSE(server_->revalidate_peer(*accepted_peer_).is_ok());
}

TEST_F(HandshakeTest, PasswordsOverlapUntilTheOldOneIsRemoved) {
  UserMap users = get_users_with_billing();
  std::vector<ScramVerifier>& verifiers = users["billing"].verifiers;
  verifiers.push_back(
      ScramPassword("old").derive_keys(verifiers[0].salt, kScramIterationCount).verifier);
  server_->set_users(users);
  Authenticator old_client({"billing", "old"});
  Authenticator new_client({"billing", "secret"});
  ASSERT_EQ(run_handshake(old_client), "");
  const AuthenticatedPeer old_peer = *accepted_peer_;
  ASSERT_EQ(run_handshake(new_client), "");

  verifiers.pop_back();
  server_->set_users(users);
  EXPECT_TRUE(server_->revalidate_peer(*accepted_peer_).is_ok());
  EXPECT_FALSE(server_->revalidate_peer(old_peer).is_ok());
}

TEST_F(HandshakeTest, SaltOfAnUnknownUserDependsOnlyOnTheClusterKeyAndTheName) {
  const auto get_salt = [](const Authenticator& node, const std::string& name) {
    return node.get_user({.name = name}).verifiers.at(0).salt;
  };
  TestCredentials other;
  const std::shared_ptr<Authenticator> other_node = other.create_authenticator(kServer);
  other_node->set_users(get_users());
  peer_->set_users({});
  EXPECT_EQ(get_salt(*server_, "first"), get_salt(*peer_, "first"));
  EXPECT_NE(get_salt(*server_, "first"), get_salt(*other_node, "first"));
  EXPECT_NE(get_salt(*server_, "first"), get_salt(*server_, "second"));
  EXPECT_EQ(get_salt(*server_, "first").size(), get_salt(*server_, "admin").size());
}

TEST_F(HandshakeTest, WrongPasswordAndUnknownUserGetTheSameError) {
  for (const std::string user : {"admin", "missing"}) {
    Authenticator client({user, "wrong"});
    EXPECT_EQ(run_handshake(client), "password authentication failed for user \"" + user + "\"");
  }
}

TEST_F(HandshakeTest, ErrorHasNoControlCharactersOfUserName) {
  Authenticator client({"a\nb", "wrong"});
  EXPECT_THAT(run_handshake(client), HasSubstr("\"a?b\""));
}

TEST_F(HandshakeTest, UserPasswordDoesNotAuthenticateANode) {
  EXPECT_THAT(
      run_handshake(admin_, [&](SessionHello& hello) { hello.identity = peer_->get_identity(0); }),
      HasSubstr("different cluster keys"));
}

TEST_F(HandshakeTest, ProofCoversTheIdentity) {
  EXPECT_NE(run_handshake(*peer_, [](SessionHello& hello) { ++hello.identity.incarnation.value; }),
            "");
}

TEST_F(HandshakeTest, RejectsDifferentClusterKey) {
  TestCredentials other;
  EXPECT_EQ(run_handshake(*other.create_authenticator(kPeer)),
            "node 2 and node 1 have different cluster keys");
}

TEST_F(HandshakeTest, RejectsPeerWithoutACommonVersion) {
  EXPECT_THAT(run_handshake(admin_,
                            [](SessionHello& hello) {
                              hello.versions = {{98}, {99}};
                            }),
              HasSubstr("supports protocol versions 98 to 99; expected"));
  EXPECT_THAT(run_handshake(admin_,
                            [](SessionHello& hello) {
                              hello.versions = {{2}, {3}};
                            }),
              HasSubstr("supports protocol versions 2 to 3; expected"));
}

TEST_F(HandshakeTest, RejectsAServerProcessOfVersion2) {
  const auto offer_version_2 = [](SessionHello& hello) { hello.versions = {{2}, {2}}; };
  EXPECT_THAT(run_handshake(*peer_, offer_version_2),
              HasSubstr("node 2 supports protocol versions 2 to 2; expected"));
  EXPECT_THAT(run_handshake(*create_authenticator(kArbitratorId), offer_version_2),
              HasSubstr("the arbitrator supports protocol versions 2 to 2; expected"));
}

TEST_F(HandshakeTest, DetectsAChangedVersionRange) {
  EXPECT_THAT(run_handshake(admin_, [](SessionHello& hello) { ++hello.versions.max.value; }),
              HasSubstr("authentication failed"));
}

TEST_F(HandshakeTest, RejectsDifferentClusterIdButNotAnEmptyNode) {
  server_->set_cluster_id({0xA});
  EXPECT_EQ(run_handshake(*peer_), "");
  peer_->set_cluster_id({0xB});
  EXPECT_EQ(run_handshake(*peer_),
            "node 2 has cluster ID 000000000000000b, but node 1 has cluster ID 000000000000000a");
}

TEST_F(HandshakeTest, ClientRequiresTheFirstClusterIdThatItSaw) {
  server_->set_cluster_id({0xA});
  EXPECT_EQ(run_handshake(admin_), "");
  server_->set_cluster_id({0xB});
  EXPECT_THAT(run_handshake(admin_), HasSubstr("the client has cluster ID 000000000000000a"));
}

TEST_F(HandshakeTest, RejectsUnexpectedNodeAtAnAddress) {
  expected_peer_.node = kArbitratorId;
  EXPECT_EQ(run_handshake(*peer_),
            "the address belongs to actor 0 of node 1; expected actor 0 of the arbitrator");
}

TEST_F(HandshakeTest, RejectsSecondProcessForANodeId) {
  config.processes[kPeer.value].port = 7000;
  EXPECT_EQ(run_handshake(*peer_),
            "node 2 is configured with address 127.0.0.1:0, but node 1 expects 127.0.0.1:7000");
  EXPECT_THAT(run_handshake(*create_authenticator(kServer)), HasSubstr("already running"));
}

}  // namespace
}  // namespace tessdb
