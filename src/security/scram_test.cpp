#include "security/scram.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

namespace tessdb {
namespace {

TEST(ScramTest, ServerMatchesRfc7677Example) {
  std::string salt;
  ASSERT_TRUE(absl::Base64Unescape("W22ZaJ0SNY7soEsUEjb6gQ==", &salt));
  ScramServer server(ScramPassword("pencil").derive_keys(salt, 4096).verifier, {},
                     "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0");
  const std::string nonce = "r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
  EXPECT_EQ(*server.handle_client_first("n,,n=user,r=rOprNGfwEbeRWgbNEkqO"),
            nonce + ",s=W22ZaJ0SNY7soEsUEjb6gQ==,i=4096");
  EXPECT_EQ(*server.handle_client_final("c=biws," + nonce +
                                        ",p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ="),
            "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
}

class ScramExchangeTest : public testing::Test {
 protected:
  std::string compute_client_final(const std::string& text, const std::string& binding_data) {
    ScramPassword password(text);
    return *client_.handle_server_first(*server_.handle_client_first(client_.get_client_first()),
                                        password, binding_data);
  }

  ScramVerifier verifier_ = create_scram_verifier("secret");
  ScramClient client_{"type"};
  ScramServer server_{verifier_, {"type", "data"}};
};

TEST_F(ScramExchangeTest, AuthenticatesBothSides) {
  std::string server_final = *server_.handle_client_final(compute_client_final("secret", "data"));
  EXPECT_TRUE(client_.handle_server_final(server_final).is_ok());
  server_final[5] ^= 1;
  EXPECT_EQ(client_.handle_server_final(server_final).get_code(), ErrorCode::kUnauthenticated);
}

TEST_F(ScramExchangeTest, RejectsWrongPassword) {
  EXPECT_EQ(server_.handle_client_final(compute_client_final("Secret", "data")).get_code(),
            ErrorCode::kUnauthenticated);
}

TEST_F(ScramExchangeTest, RejectsDifferentChannelBinding) {
  EXPECT_FALSE(server_.handle_client_final(compute_client_final("secret", "other")).is_ok());
  EXPECT_FALSE(server_.handle_client_first(ScramClient().get_client_first()).is_ok());
}

TEST_F(ScramExchangeTest, RejectsProofOfEarlierExchange) {
  const std::string client_final = compute_client_final("secret", "data");
  ScramServer second_server(verifier_, {"type", "data"});
  ASSERT_TRUE(second_server.handle_client_first(client_.get_client_first()).is_ok());
  EXPECT_FALSE(second_server.handle_client_final(client_final).is_ok());
}

TEST_F(ScramExchangeTest, RejectsFinalMessagesBeforeFirstMessages) {
  EXPECT_FALSE(client_.handle_server_final("").is_ok());
  EXPECT_FALSE(server_.handle_client_final(absl::Base64Escape(std::string(32, 'x'))).is_ok());
}

TEST_F(ScramExchangeTest, ClientBoundsIterationCount) {
  ScramPassword password("secret");
  for (const int iteration_count : {1, 2'000'000'000}) {
    verifier_.iteration_count = iteration_count;
    const std::string server_first =
        *ScramServer(verifier_, {"type", ""}).handle_client_first(client_.get_client_first());
    EXPECT_FALSE(client_.handle_server_first(server_first, password).is_ok());
  }
}

TEST_F(ScramExchangeTest, VerifierRoundTripsThroughText) {
  EXPECT_EQ(*parse_scram_verifier(to_string(verifier_)), verifier_);
  EXPECT_FALSE(parse_scram_verifier("SCRAM-SHA-256$4096:AAAA$AAAA:AAAA").is_ok());
}

}  // namespace
}  // namespace tessdb
