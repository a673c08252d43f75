#include "security/scram.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <map>
#include <vector>

#include "common/errors.h"
#include "security/crypto.h"

namespace tessdb {
namespace {

constexpr std::string_view kMechanism = "SCRAM-SHA-256";
constexpr std::size_t kNonceSize = 18;
// Bounds the work that a server can demand before it has authenticated.
constexpr int kMaxIterationCount = 100'000;

std::string generate_nonce() { return absl::Base64Escape(generate_random_bytes(kNonceSize)); }

Status make_malformed_error(std::string_view message_name) {
  return make_error(ErrorCode::kInvalidArgument, "malformed SCRAM {} message", message_name);
}

std::string make_header(const std::string& binding_type) {
  return binding_type.empty() ? "n,," : fmt::format("p={},,", binding_type);
}

std::string make_final_without_proof(const std::string& header_and_binding,
                                     std::string_view nonce) {
  return fmt::format("c={},r={}", absl::Base64Escape(header_and_binding), nonce);
}

std::string make_server_final(const ScramVerifier& verifier, ByteView transcript) {
  return "v=" + absl::Base64Escape(compute_hmac_sha256(verifier.server_key, transcript));
}

// Converts a client key to a proof, or the reverse. Precondition: `value` has kSha256Size bytes.
std::string apply_client_signature(std::string value, const ScramVerifier& verifier,
                                   ByteView transcript) {
  const std::string signature = compute_hmac_sha256(verifier.stored_key, transcript);
  std::transform(value.begin(), value.end(), signature.begin(), value.begin(), std::bit_xor<>());
  return value;
}

// Returns the values of the leading attributes of `message` if their one-letter keys are `keys`.
std::optional<std::vector<std::string>> parse_attributes(const std::string& message,
                                                         std::string_view keys) {
  std::vector<std::string> values = absl::StrSplit(message, ',');
  values.resize(keys.size());
  for (std::size_t index = 0; index < keys.size(); ++index) {
    if (!values[index].starts_with(std::string{keys[index], '='})) {
      return std::nullopt;
    }
    values[index].erase(0, 2);
  }
  return values;
}

bool parse_iteration_count(const std::string& text, int& count) {
  return absl::SimpleAtoi(text, &count) && count >= kScramIterationCount &&
         count <= kMaxIterationCount;
}

bool parse_digest(const std::string& text, std::string& digest) {
  return absl::Base64Unescape(text, &digest) && digest.size() == kSha256Size;
}

}  // namespace

ScramVerifier create_scram_verifier(std::string_view password) {
  return ScramPassword(std::string(password))
      .derive_keys(generate_random_bytes(kScramSaltSize), kScramIterationCount)
      .verifier;
}

std::string to_string(const ScramVerifier& verifier) {
  return fmt::format("{}${}:{}${}:{}", kMechanism, verifier.iteration_count,
                     absl::Base64Escape(verifier.salt), absl::Base64Escape(verifier.stored_key),
                     absl::Base64Escape(verifier.server_key));
}

Result<ScramVerifier> parse_scram_verifier(const std::string& text) {
  const std::vector<std::string> fields = absl::StrSplit(text, absl::ByAnyChar("$:"));
  ScramVerifier verifier;
  if (fields.size() != 5 || fields[0] != kMechanism ||
      !parse_iteration_count(fields[1], verifier.iteration_count) ||
      !absl::Base64Unescape(fields[2], &verifier.salt) ||
      !parse_digest(fields[3], verifier.stored_key) ||
      !parse_digest(fields[4], verifier.server_key)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "malformed verifier; expected {}$ITERATIONS:SALT$STORED_KEY:SERVER_KEY",
                      kMechanism);
  }
  return verifier;
}

ScramKeys ScramPassword::derive_keys(const std::string& salt, int iteration_count) {
  const std::lock_guard lock(mutex_);
  if (!keys_ || keys_->verifier.salt != salt ||
      keys_->verifier.iteration_count != iteration_count) {
    const std::string salted_password = compute_pbkdf2_sha256(password_, salt, iteration_count);
    const std::string client_key = compute_hmac_sha256(salted_password, "Client Key");
    keys_ = ScramKeys{client_key,
                      {iteration_count, salt, compute_sha256(client_key),
                       compute_hmac_sha256(salted_password, "Server Key")}};
  }
  return *keys_;
}

std::shared_ptr<ScramPassword> get_shared_scram_password(const std::string& password) {
  static std::mutex mutex;
  static std::map<std::string, std::weak_ptr<ScramPassword>> instance_by_digest;
  const std::lock_guard lock(mutex);
  std::erase_if(instance_by_digest, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<ScramPassword>& entry = instance_by_digest[compute_sha256(password)];
  std::shared_ptr<ScramPassword> instance = entry.lock();
  if (!instance) {
    entry = instance = std::make_shared<ScramPassword>(password);
  }
  return instance;
}

ScramClient::ScramClient(const std::string& binding_type)
    : header_(make_header(binding_type)), nonce_(generate_nonce()) {}

std::string ScramClient::get_client_first() const {
  return fmt::format("{}n=,r={}", header_, nonce_);
}

Result<std::string> ScramClient::handle_server_first(const std::string& message,
                                                     ScramPassword& password,
                                                     const std::string& binding_data) {
  const auto values = parse_attributes(message, "rsi");
  std::string salt;
  int iteration_count = 0;
  if (!values || !(*values)[0].starts_with(nonce_) || !absl::Base64Unescape((*values)[1], &salt) ||
      !parse_iteration_count((*values)[2], iteration_count)) {
    return make_malformed_error("server-first");
  }
  const ScramKeys keys = password.derive_keys(salt, iteration_count);
  const std::string without_proof = make_final_without_proof(header_ + binding_data, (*values)[0]);
  const std::string transcript =
      fmt::format("{},{},{}", get_client_first().substr(header_.size()), message, without_proof);
  expected_server_final_ = make_server_final(keys.verifier, transcript);
  return without_proof + ",p=" +
         absl::Base64Escape(apply_client_signature(keys.client_key, keys.verifier, transcript));
}

Status ScramClient::handle_server_final(const std::string& message) const {
  if (message.empty() || !is_equal_in_constant_time(message, expected_server_final_)) {
    return {ErrorCode::kUnauthenticated, "the server's SCRAM signature is wrong"};
  }
  return {};
}

ScramServer::ScramServer(ScramVerifier verifier, ChannelBinding binding)
    : ScramServer(std::move(verifier), std::move(binding), generate_nonce()) {}

ScramServer::ScramServer(ScramVerifier verifier, ChannelBinding binding, std::string nonce)
    : verifier_(std::move(verifier)), binding_(std::move(binding)), nonce_(std::move(nonce)) {}

Result<std::string> ScramServer::handle_client_first(const std::string& message) {
  // "y" means that the client supports channel binding and that the server did not offer it.
  const std::string header =
      binding_.type.empty() && message.starts_with('y') ? "y,," : make_header(binding_.type);
  const std::string bare_message = message.starts_with(header) ? message.substr(header.size()) : "";
  const auto values = parse_attributes(bare_message, "nr");
  if (!values) {
    return make_malformed_error("client-first");
  }
  const std::string nonce = (*values)[1] + nonce_;
  std::string reply = fmt::format("r={},s={},i={}", nonce, absl::Base64Escape(verifier_.salt),
                                  verifier_.iteration_count);
  const std::string without_proof = make_final_without_proof(header + binding_.data, nonce);
  expected_final_prefix_ = without_proof + ",p=";
  transcript_ = fmt::format("{},{},{}", bare_message, reply, without_proof);
  return reply;
}

Result<std::string> ScramServer::handle_client_final(const std::string& message,
                                                     const ScramVerifier& verifier) const {
  std::string proof;
  if (transcript_.empty() || !message.starts_with(expected_final_prefix_) ||
      !parse_digest(message.substr(expected_final_prefix_.size()), proof)) {
    return make_malformed_error("client-final");
  }
  const std::string client_key = apply_client_signature(proof, verifier, transcript_);
  if (!is_equal_in_constant_time(compute_sha256(client_key), verifier.stored_key)) {
    return Status(ErrorCode::kUnauthenticated, "the client's SCRAM proof is wrong");
  }
  return make_server_final(verifier, transcript_);
}

}  // namespace tessdb
