#include "security/authenticator.h"

#include "security/certificates.h"
#include "security/secret_file.h"

namespace tessdb {
namespace {

// The cluster key is random, so a constant salt suffices and lets each node derive the keys once.
constexpr const char* kClusterKeySalt = "tessdb cluster key";

std::string format_address(const ProcessConfig& process) {
  return fmt::format("{}:{}", process.host, process.port);
}

}  // namespace

std::string describe_process(NodeId node) {
  return node == kClientNodeId ? "the client" : get_process_name(node);
}

Authenticator::Authenticator(const ClientCredentials& credentials)
    : identity_{.name = credentials.user},
      password_(get_shared_scram_password(credentials.password)),
      password_file_(credentials.password_file),
      tls_policy_(credentials.tls),
      ca_file_(credentials.ca_file) {
  if (const Result<std::string> text = read_secret_file(password_file_); text.is_ok()) {
    password_file_text_ = *text;
  }
}

Result<std::shared_ptr<Authenticator>> Authenticator::create_for_node(const ClusterConfig& config,
                                                                      NodeId node,
                                                                      Incarnation incarnation,
                                                                      bool needs_tls) {
  const SecuritySettings& settings = config.security;
  const ProcessConfig& process = config.get_process(node);
  TESSDB_ASSIGN_OR_RETURN(key, read_cluster_key(settings));
  auto result = std::make_shared<Authenticator>(
      ClientCredentials{"", key, get_credential_path(settings, kCaCertificateFile), settings.tls});
  result->identity_ = {{}, {node}, incarnation, format_address(process)};
  result->config_ = &config;
  result->cluster_verifier_ =
      result->password_->derive_keys(kClusterKeySalt, kScramIterationCount).verifier;
  result->salt_secret_ = compute_hmac_sha256(key, "salts of unknown users");
  result->set_users({});
  if (needs_tls) {
    result->certificate_file_ =
        get_credential_path(settings, get_host_certificate_file(process.host));
    TESSDB_RETURN_IF_ERROR(result->reload_certificates().get_status());
  }
  return result;
}

// A file that is being replaced may be unreadable, so the previous password then stays in use.
ScramPassword& Authenticator::get_password() {
  if (!password_file_.empty()) {
    if (const Result<std::string> text = read_secret_file(password_file_);
        text.is_ok() && !text->empty() && std::exchange(password_file_text_, *text) != *text) {
      password_ = get_shared_scram_password(*text);
    }
  }
  return *password_;
}

SessionIdentity Authenticator::get_identity(ActorIndex actor_index) const {
  SessionIdentity identity = identity_;
  identity.cluster_id = cluster_id_;
  identity.endpoint.actor_index = actor_index;
  return identity;
}

void Authenticator::set_cluster_id(ClusterId cluster_id) {
  if (cluster_id_.exchange(cluster_id) != cluster_id) {
    ++revision_;
  }
}

void Authenticator::set_users(UserMap users) {
  users[kClusterKeyUser] = {Role::kAdmin, {cluster_verifier_}};
  users_.set_users(std::move(users), salt_secret_);
  ++revision_;
}

User Authenticator::get_user(const SessionIdentity& peer) const {
  return peer.endpoint.is_client() ? users_.get_user(peer.name)
                                   : User{Role::kNode, {cluster_verifier_}};
}

Status Authenticator::validate_identity(const SessionIdentity& peer) const {
  const ClusterId cluster_id = cluster_id_;
  if (cluster_id.value != 0 && peer.cluster_id.value != 0 && peer.cluster_id != cluster_id) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} has cluster ID {:016x}, but {} has cluster ID {:016x}",
                      describe_process(peer.endpoint.node), peer.cluster_id,
                      describe_process(identity_.endpoint.node), cluster_id);
  }
  return config_ == nullptr || peer.endpoint.is_client() ? Status() : validate_node(peer);
}

Status Authenticator::validate_node(const SessionIdentity& peer) const {
  const NodeId node = peer.endpoint.node;
  // The address of a node that the file does not list comes from the view.
  const ProcessConfig* process = config_->find_process(node);
  const std::string address = process != nullptr ? format_address(*process) : peer.name;
  if (peer.name != address) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} is configured with address {}, but {} expects {}", describe_process(node),
                      peer.name, describe_process(identity_.endpoint.node), address);
  }
  if (node == identity_.endpoint.node) {
    return make_error(ErrorCode::kFailedPrecondition, "{} is already running at {}",
                      describe_process(node), address);
  }
  return {};
}

Status Authenticator::revalidate_peer(const AuthenticatedPeer& peer) const {
  if (peer.identity.endpoint.is_client() && !get_user(peer.identity).permits_login(peer.user)) {
    // Not a final error: the handshake of the next connection decides.
    return make_error(ErrorCode::kUnavailable, "user \"{}\" was changed or removed",
                      peer.identity.name);
  }
  return validate_identity(peer.identity);
}

Incarnation Authenticator::get_listening_incarnation(NodeId node) const {
  const std::lock_guard lock(mutex_);
  const auto entry = listening_incarnations_.find(node);
  return entry == listening_incarnations_.end() ? Incarnation{} : entry->second;
}

void Authenticator::set_listening_incarnation(NodeId node, Incarnation incarnation) {
  const std::lock_guard lock(mutex_);
  listening_incarnations_[node] = incarnation;
}

Result<bool> Authenticator::reload_certificates() {
  if (certificate_file_.empty()) {
    return false;
  }
  TESSDB_ASSIGN_OR_RETURN(host_text, read_secret_file(certificate_file_));
  TESSDB_ASSIGN_OR_RETURN(authority_text, read_secret_file(ca_file_));
  const std::string text = host_text + "\n" + authority_text;
  if (text == certificate_text_) {
    return false;
  }
  TESSDB_ASSIGN_OR_RETURN(server_context, TlsContext::create_server(certificate_file_));
  TESSDB_ASSIGN_OR_RETURN(client_context, TlsContext::create_client(ca_file_));
  certificate_text_ = text;
  const auto expiry_time = find_earliest_expiry(text);
  const std::lock_guard lock(mutex_);
  server_context_ = server_context;
  client_context_ = client_context;
  certificate_expiry_time_ = expiry_time;
  return true;
}

std::optional<std::time_t> Authenticator::get_certificate_expiry_time() const {
  const std::lock_guard lock(mutex_);
  return certificate_expiry_time_;
}

Status Authenticator::reload_authorities() {
  const Result<std::string> text = read_secret_file(ca_file_);
  if (!client_context_ || (text.is_ok() && *text != certificate_text_)) {
    TESSDB_ASSIGN_OR_RETURN(context, TlsContext::create_client(ca_file_));
    client_context_ = context;
    certificate_text_ = text.is_ok() ? *text : "";
  }
  return {};
}

Result<std::unique_ptr<TlsSession>> Authenticator::create_tls_client(const std::string& host) {
  const std::lock_guard lock(mutex_);
  if (!client_context_ && config_ != nullptr) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} requires TLS, but this process started with loopback peers only", host);
  }
  if (config_ == nullptr) {
    // A file that is being replaced may be unreadable, so the previous authorities then stay in
    // use.
    if (Status status = reload_authorities(); !client_context_) {
      return status;
    }
  }
  return std::make_unique<TlsSession>(client_context_.value(), host);
}

Result<std::unique_ptr<TlsSession>> Authenticator::create_tls_server() const {
  const std::lock_guard lock(mutex_);
  if (!server_context_) {
    return make_error(ErrorCode::kFailedPrecondition, "{} is configured without TLS",
                      describe_process(identity_.endpoint.node));
  }
  return std::make_unique<TlsSession>(*server_context_);
}

}  // namespace tessdb
