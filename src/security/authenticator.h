#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "security/credentials.h"
#include "security/login_log.h"
#include "security/login_throttle.h"
#include "security/session_messages.h"
#include "security/tls.h"
#include "security/user_store.h"

namespace tessdb {

// The result of a handshake.
struct AuthenticatedPeer {
  SessionIdentity identity;
  User user;  // With the verifier of the password that it used. A node has only a role.
  // Of two connections with one incarnation of a peer, the peer uses the one with the higher value.
  std::uint64_t sequence = 0;
  ProtocolVersion version;  // Of the connection.
  std::string host{};       // From which an accepted connection has come.
};

// Returns "node N", "the arbitrator" or "the client".
std::string describe_process(NodeId node);

// The identity and secrets of one server process or one client, and the rules for its peers.
// A server's authenticator is thread-safe; a client's is not.
class Authenticator {
 public:
  // Reads the credentials directory. `config` must outlive the result. `needs_tls` makes the
  // certificates required.
  static Result<std::shared_ptr<Authenticator>> create_for_node(const ClusterConfig& config,
                                                                NodeId node,
                                                                Incarnation incarnation,
                                                                bool needs_tls);
  // Creates the authenticator of a client.
  explicit Authenticator(const ClientCredentials& credentials);

  // Returns the credentials with which this node is a client of the cluster with `cluster_key`.
  [[nodiscard]] ClientCredentials make_site_credentials(const std::string& cluster_key) const {
    return {kClusterKeyUser, cluster_key, ca_file_, tls_policy_};
  }

  [[nodiscard]] SessionIdentity get_identity(ActorIndex actor_index) const;
  void set_cluster_id(ClusterId cluster_id);
  // A node accepts no client until this is called. Precondition: this is a node.
  void set_users(UserMap users);
  [[nodiscard]] const std::string& get_salt_secret() const { return salt_secret_; }

  // Uses changed certificate files for new connections, and returns whether they changed. After an
  // error, the previous ones stay in use. One thread at a time may call this.
  Result<bool> reload_certificates();
  // Returns when the first of a node's certificate and its authorities expires.
  [[nodiscard]] std::optional<std::time_t> get_certificate_expiry_time() const;

  ScramPassword& get_password();
  [[nodiscard]] LoginThrottle& get_login_throttle() const { return login_throttle_; }
  [[nodiscard]] const UserStore& get_user_store() const { return users_; }
  [[nodiscard]] LoginLog& get_login_log() const { return login_log_; }
  // Returns the role and verifier that apply to `peer`. Precondition: this is a node.
  [[nodiscard]] User get_user(const SessionIdentity& peer) const;

  [[nodiscard]] Grants get_grants(std::string_view user) const {
    return users_.get_user(user).grants;
  }

  // Returns an error if `peer` belongs to another cluster or contradicts the configuration.
  Status validate_identity(const SessionIdentity& peer) const;
  // Returns an error if `peer` would no longer be accepted. The result can change only when
  // get_revision does.
  Status revalidate_peer(const AuthenticatedPeer& peer) const;
  [[nodiscard]] std::uint64_t get_revision() const { return revision_; }

  // The incarnation that last answered a connection to the configured address of `node`; 0 if none.
  [[nodiscard]] Incarnation get_listening_incarnation(NodeId node) const;
  void set_listening_incarnation(NodeId node, Incarnation incarnation);

  [[nodiscard]] const TlsPolicy& get_tls_policy() const { return tls_policy_; }
  Result<std::unique_ptr<TlsSession>> create_tls_client(const std::string& host);
  Result<std::unique_ptr<TlsSession>> create_tls_server() const;

 private:
  Status validate_node(const SessionIdentity& peer) const;
  // Makes a client trust the current content of `ca_file_`. Precondition: `mutex_` is held.
  Status reload_authorities();

  SessionIdentity identity_;
  std::atomic<ClusterId> cluster_id_;
  std::atomic<std::uint64_t> revision_ = 0;
  std::shared_ptr<ScramPassword> password_;
  std::string password_file_;
  std::string password_file_text_;  // When it was last read.
  TlsPolicy tls_policy_;
  std::string ca_file_;
  std::string certificate_text_;  // Of the files from which the TLS contexts were created.

  // Only a node has these.
  const ClusterConfig* config_ = nullptr;
  ScramVerifier cluster_verifier_;
  std::string salt_secret_;
  UserStore users_;
  mutable LoginThrottle login_throttle_;
  mutable LoginLog login_log_;
  std::string certificate_file_;  // Empty without TLS.

  mutable std::mutex mutex_;  // Guards the remaining members.
  std::optional<TlsContext> client_context_;
  std::optional<TlsContext> server_context_;
  std::optional<std::time_t> certificate_expiry_time_;
  std::map<NodeId, Incarnation> listening_incarnations_;
};

}  // namespace tessdb
