#include "security/certificates.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <vector>

#include "common/errors.h"
#include "security/crypto.h"

namespace tessdb {
namespace {

constexpr int kValidityDays = 3650;
// Host certificates can be renewed under it, while its replacement involves every client.
constexpr int kAuthorityValidityDays = 10 * kValidityDays;
constexpr int kClockSkewDays = 1;

struct KeyPair {
  OpenSslPointer<EVP_PKEY> key;
  OpenSslPointer<X509> certificate;
};

struct Extension {
  int id;
  std::string value;
};

Status make_certificate_error(std::string_view action) {
  return make_error(ErrorCode::kInvalidArgument, "cannot {}: {}", action, take_openssl_error());
}

OpenSslPointer<BIO> open_memory(const std::string& text) {
  return {BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free_all};
}

std::string take_text(BIO* memory) {
  std::string text(BIO_ctrl_pending(memory), '\0');
  BIO_read(memory, text.data(), static_cast<int>(text.size()));
  return text;
}

bool set_subject(const KeyPair& subject, const std::string& common_name, int validity_days) {
  X509* certificate = subject.certificate.get();
  const auto serial = load_unaligned<std::uint64_t>(generate_random_bytes(8).data());
  return X509_set_version(certificate, X509_VERSION_3) == 1 &&
         ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) == 1 &&
         X509_time_adj_ex(X509_getm_notBefore(certificate), -kClockSkewDays, 0, nullptr) &&
         X509_time_adj_ex(X509_getm_notAfter(certificate), validity_days, 0, nullptr) &&
         X509_set_pubkey(certificate, subject.key.get()) == 1 &&
         X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                                    reinterpret_cast<const unsigned char*>(common_name.c_str()), -1,
                                    -1, 0) == 1;
}

bool sign_certificate(X509* certificate, const std::vector<Extension>& extensions,
                      const KeyPair& issuer) {
  if (X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())) != 1) {
    return false;
  }
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const OpenSslPointer<X509_EXTENSION> extension(
        X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()), X509_EXTENSION_free);
    if (!extension || X509_add_ext(certificate, extension.get(), -1) != 1) {
      return false;
    }
  }
  return X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0;
}

// A null `issuer` makes the certificate self-signed.
Result<CertifiedKey> create_certified_key(const std::string& common_name,
                                          const std::vector<Extension>& extensions,
                                          const KeyPair* issuer) {
  const KeyPair subject{{EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free},
                        {X509_new(), X509_free}};
  const OpenSslPointer<BIO> key_text(BIO_new(BIO_s_mem()), BIO_free_all);
  const OpenSslPointer<BIO> certificate_text(BIO_new(BIO_s_mem()), BIO_free_all);
  if (!subject.key || !subject.certificate ||
      !set_subject(subject, common_name, issuer ? kValidityDays : kAuthorityValidityDays) ||
      !sign_certificate(subject.certificate.get(), extensions, issuer ? *issuer : subject) ||
      PEM_write_bio_PrivateKey(key_text.get(), subject.key.get(), nullptr, nullptr, 0, nullptr,
                               nullptr) != 1 ||
      PEM_write_bio_X509(certificate_text.get(), subject.certificate.get()) != 1) {
    return make_certificate_error("create a certificate");
  }
  return CertifiedKey{take_text(key_text.get()), take_text(certificate_text.get())};
}

}  // namespace

Result<CertifiedKey> create_certificate_authority() {
  return create_certified_key("tessdb authority " + generate_secret().substr(0, 8),
                              {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                               {NID_key_usage, "critical,keyCertSign"},
                               {NID_subject_key_identifier, "hash"}},
                              nullptr);
}

Result<CertifiedKey> issue_host_certificate(const CertifiedKey& authority,
                                            const std::string& host) {
  const KeyPair issuer{
      {PEM_read_bio_PrivateKey(open_memory(authority.private_key).get(), nullptr, nullptr, nullptr),
       EVP_PKEY_free},
      {PEM_read_bio_X509(open_memory(authority.certificate).get(), nullptr, nullptr, nullptr),
       X509_free}};
  if (!issuer.key || !issuer.certificate ||
      X509_check_private_key(issuer.certificate.get(), issuer.key.get()) != 1) {
    return make_certificate_error("load the certificate authority");
  }
  const OpenSslPointer<ASN1_OCTET_STRING> address(a2i_IPADDRESS(host.c_str()),
                                                  ASN1_OCTET_STRING_free);
  return create_certified_key("tessdb host",
                              {{NID_basic_constraints, "critical,CA:FALSE"},
                               {NID_key_usage, "critical,digitalSignature"},
                               {NID_ext_key_usage, "serverAuth"},
                               {NID_authority_key_identifier, "keyid"},
                               {NID_subject_alt_name, (address ? "IP:" : "DNS:") + host}},
                              &issuer);
}

std::optional<std::time_t> find_earliest_expiry(const std::string& pem_text) {
  const OpenSslPointer<BIO> input = open_memory(pem_text);
  std::optional<std::time_t> earliest;
  while (const OpenSslPointer<X509> certificate{
      PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr), X509_free}) {
    std::tm fields{};
    ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &fields);
    const std::time_t time = timegm(&fields);
    earliest = std::min(earliest.value_or(time), time);
  }
  take_openssl_error();  // The end of the input.
  return earliest;
}

}  // namespace tessdb
