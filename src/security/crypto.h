#pragma once

// Wrappers of OpenSSL primitives. All functions are thread-safe.

#include <memory>
#include <string>

#include "common/buffer.h"

namespace tessdb {

inline constexpr std::size_t kSha256Size = 32;

std::string generate_random_bytes(std::size_t count);
// Returns a printable random secret of 256 bits.
std::string generate_secret();

std::string compute_sha256(ByteView message);
std::string compute_hmac_sha256(ByteView key, ByteView message);
std::string compute_pbkdf2_sha256(ByteView password, ByteView salt, int iteration_count);
bool is_equal_in_constant_time(ByteView left, ByteView right);

// Returns the reason of the thread's oldest OpenSSL error and clears its error queue.
std::string take_openssl_error();

template <typename T>
using OpenSslPointer = std::unique_ptr<T, void (*)(T*)>;

}  // namespace tessdb
