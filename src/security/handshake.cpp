#include "security/handshake.h"

#include <absl/strings/ascii.h>

#include "common/errors.h"

namespace tessdb {
namespace {

using Progress = std::optional<AuthenticatedPeer>;

constexpr const char* kBindingType = "tessdb-identities";

// Keeps text from a peer from forging log lines.
std::string make_printable(std::string_view text) {
  constexpr std::size_t kMaxSize = 400;
  std::string result(text.substr(0, kMaxSize));
  std::replace_if(result.begin(), result.end(), std::not_fn(absl::ascii_isprint), '?');
  return result;
}

// Includes the versions, so that a third party cannot force an older one.
std::string bind_identities(VersionRange offered_versions, ProtocolVersion version,
                            const SessionIdentity& initiator, const SessionIdentity& acceptor) {
  return compute_sha256(encode_to_string(offered_versions, version, initiator, acceptor));
}

VersionRange get_accepted_versions(Endpoint initiator) {
  const VersionRange supported = get_supported_versions();
  return {initiator.is_client() ? kMinClientVersion : supported.min, supported.max};
}

template <typename M>
Result<M> decode_expected(const Frame& frame) {
  if (frame.type == SessionRejection::kType) {
    return decode_rejection(frame.payload);
  }
  std::optional<M> message = frame.type == M::kType ? decode<M>(frame.payload) : std::nullopt;
  if (!message) {
    return make_error(ErrorCode::kCorruption,
                      "malformed handshake frame of type {:#06x}; expected a valid frame of type "
                      "{:#06x}",
                      static_cast<unsigned>(frame.type), static_cast<unsigned>(M::kType));
  }
  return std::move(*message);
}

class InitiatorHandshake final : public Handshake {
 public:
  InitiatorHandshake(Authenticator& authenticator, ActorIndex actor_index,
                     std::optional<Endpoint> expected_peer, std::uint64_t sequence, Buffer& output)
      : authenticator_(authenticator),
        identity_(authenticator.get_identity(actor_index)),
        expected_peer_(expected_peer) {
    append_frame(output, SessionHello{get_supported_versions(), identity_, sequence,
                                      exchange_.get_client_first()});
  }

  Result<Progress> handle_frame(const Frame& frame, std::uint64_t /*sequence*/,
                                Buffer& output) override {
    return peer_ ? handle_welcome(frame) : handle_challenge(frame, output);
  }

 private:
  Result<Progress> handle_challenge(const Frame& frame, Buffer& output) {
    TESSDB_ASSIGN_OR_RETURN(challenge, decode_expected<SessionChallenge>(frame));
    version_ = challenge.version;
    TESSDB_RETURN_IF_ERROR(
        negotiate_version(get_supported_versions(), {version_, version_}).get_status());
    peer_ = challenge.identity;
    const Endpoint actual = peer_->endpoint;
    const Endpoint expected = expected_peer_.value_or(actual);
    if (actual.is_client()) {
      return Status(ErrorCode::kCorruption, "the server claims to be a client");
    }
    if (actual != expected) {
      // Not a rejection: the address may be outdated.
      return make_error(ErrorCode::kUnavailable,
                        "the address belongs to actor {} of {}; expected actor {} of {}",
                        actual.actor_index, describe_process(actual.node), expected.actor_index,
                        describe_process(expected.node));
    }
    // Two new processes could not admit each other if this waited for the Welcome. A false claim
    // admits nobody who lacks the cluster key.
    authenticator_.set_listening_incarnation(actual.node, peer_->incarnation);
    TESSDB_ASSIGN_OR_RETURN(
        proof, exchange_.handle_server_first(
                   challenge.server_first, authenticator_.get_password(),
                   bind_identities(get_supported_versions(), version_, identity_, *peer_)));
    append_frame(output, SessionProof{proof});
    return Progress();
  }

  Result<Progress> handle_welcome(const Frame& frame) {
    TESSDB_ASSIGN_OR_RETURN(welcome, decode_expected<SessionWelcome>(frame));
    TESSDB_RETURN_IF_ERROR(exchange_.handle_server_final(welcome.server_final));
    TESSDB_RETURN_IF_ERROR(authenticator_.validate_identity(*peer_));
    if (identity_.endpoint.is_client() && peer_->cluster_id.value != 0) {
      authenticator_.set_cluster_id(peer_->cluster_id);
    }
    return Progress({*peer_, {Role::kNode}, welcome.sequence, version_});
  }

  Authenticator& authenticator_;
  SessionIdentity identity_;
  std::optional<Endpoint> expected_peer_;
  ScramClient exchange_{kBindingType};
  std::optional<SessionIdentity> peer_;
  ProtocolVersion version_;
};

class AcceptorHandshake final : public Handshake {
 public:
  AcceptorHandshake(const Authenticator& authenticator, ActorIndex actor_index,
                    std::string peer_host)
      : authenticator_(authenticator),
        actor_index_(actor_index),
        peer_host_(std::move(peer_host)) {}

  Result<Progress> handle_frame(const Frame& frame, std::uint64_t sequence,
                                Buffer& output) override {
    return exchange_ ? handle_proof(frame, sequence, output) : handle_hello(frame, output);
  }

 private:
  Result<Progress> handle_hello(const Frame& frame, Buffer& output) {
    TESSDB_ASSIGN_OR_RETURN(hello, decode_expected<SessionHello>(frame));
    const Endpoint initiator = hello.identity.endpoint;
    TESSDB_ASSIGN_OR_RETURN(version,
                            negotiate_version(get_accepted_versions(initiator), hello.versions,
                                              describe_process(initiator.node)));
    const SessionIdentity identity = authenticator_.get_identity(actor_index_);
    peer_ = {hello.identity, authenticator_.get_user(hello.identity), hello.sequence, version,
             peer_host_};
    exchange_.emplace(peer_.user.verifiers.front(),
                      ChannelBinding{kBindingType, bind_identities(hello.versions, version,
                                                                   hello.identity, identity)});
    TESSDB_ASSIGN_OR_RETURN(server_first, exchange_->handle_client_first(hello.client_first));
    append_frame(output, SessionChallenge{version, identity, server_first});
    return Progress();
  }

  Result<Progress> handle_proof(const Frame& frame, std::uint64_t sequence, Buffer& output) {
    TESSDB_ASSIGN_OR_RETURN(proof, decode_expected<SessionProof>(frame));
    const Result<std::string> server_final =
        finish_login(*exchange_, proof.client_final, peer_.user);
    // The cluster key is too long to be guessed.
    if (peer_.identity.endpoint.is_client() && peer_.identity.name != kClusterKeyUser) {
      const bool is_known =
          server_final.is_ok() || authenticator_.get_user_store().is_former_password(
                                      peer_.identity.name, *exchange_, proof.client_final);
      TESSDB_RETURN_IF_ERROR(authenticator_.get_login_throttle()
                                 .record_attempt(peer_host_, peer_.identity.name, is_known,
                                                 std::chrono::steady_clock::now())
                                 .get_status());
    }
    if (!server_final.is_ok()) {
      return make_authentication_error();
    }
    TESSDB_RETURN_IF_ERROR(authenticator_.validate_identity(peer_.identity));
    if (peer_.identity.endpoint.is_client()) {
      authenticator_.get_login_log().record_login(peer_host_, peer_.identity.name,
                                                  std::chrono::steady_clock::now());
    }
    append_frame(output, SessionWelcome{sequence, *server_final});
    return Progress(peer_);
  }

  Status make_authentication_error() const {
    if (peer_.identity.endpoint.is_client()) {
      return make_error(ErrorCode::kUnauthenticated,
                        "password authentication failed for user \"{}\"",
                        make_printable(peer_.identity.name));
    }
    return make_error(ErrorCode::kUnauthenticated, "{} and {} have different cluster keys",
                      describe_process(peer_.identity.endpoint.node),
                      describe_process(authenticator_.get_identity(actor_index_).endpoint.node));
  }

  const Authenticator& authenticator_;
  ActorIndex actor_index_;
  std::string peer_host_;
  AuthenticatedPeer peer_;
  std::optional<ScramServer> exchange_;
};

}  // namespace

std::unique_ptr<Handshake> initiate_handshake(Authenticator& authenticator, ActorIndex actor_index,
                                              std::optional<Endpoint> expected_peer,
                                              std::uint64_t sequence, Buffer& output) {
  return std::make_unique<InitiatorHandshake>(authenticator, actor_index, expected_peer, sequence,
                                              output);
}

std::unique_ptr<Handshake> accept_handshake(const Authenticator& authenticator,
                                            ActorIndex actor_index, std::string peer_host) {
  return std::make_unique<AcceptorHandshake>(authenticator, actor_index, std::move(peer_host));
}

Status decode_rejection(ByteView payload) {
  const std::optional<SessionRejection> rejection = decode<SessionRejection>(payload);
  if (!rejection || rejection->status.is_ok()) {
    return {ErrorCode::kCorruption, "malformed rejection frame"};
  }
  return {rejection->status.get_code(), make_printable(rejection->status.get_message())};
}

}  // namespace tessdb
