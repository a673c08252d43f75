#include "security/crypto.h"

#include <absl/strings/escaping.h>
#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include "common/errors.h"

namespace tessdb {
namespace {

const unsigned char* get_input(ByteView bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

unsigned char* get_output(std::string& bytes) {
  return reinterpret_cast<unsigned char*>(bytes.data());
}

}  // namespace

std::string generate_random_bytes(std::size_t count) {
  std::string bytes(count, '\0');
  TESSDB_CHECK(RAND_bytes(get_output(bytes), count) == 1, "{}", take_openssl_error());
  return bytes;
}

std::string generate_secret() { return absl::BytesToHexString(generate_random_bytes(kSha256Size)); }

std::string compute_sha256(ByteView message) {
  std::string digest(kSha256Size, '\0');
  TESSDB_CHECK(SHA256(get_input(message), message.size(), get_output(digest)) != nullptr);
  return digest;
}

std::string compute_hmac_sha256(ByteView key, ByteView message) {
  std::string digest(kSha256Size, '\0');
  TESSDB_CHECK(HMAC(EVP_sha256(), key.data(), key.size(), get_input(message), message.size(),
                    get_output(digest), nullptr) != nullptr);
  return digest;
}

std::string compute_pbkdf2_sha256(ByteView password, ByteView salt, int iteration_count) {
  std::string key(kSha256Size, '\0');
  TESSDB_CHECK(PKCS5_PBKDF2_HMAC(password.data(), password.size(), get_input(salt), salt.size(),
                                 iteration_count, EVP_sha256(), key.size(), get_output(key)) == 1);
  return key;
}

bool is_equal_in_constant_time(ByteView left, ByteView right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

std::string take_openssl_error() {
  const unsigned long error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) {
    return std::generic_category().message(ERR_GET_REASON(error));
  }
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

}  // namespace tessdb
