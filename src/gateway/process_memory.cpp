#include "gateway/process_memory.h"

#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <sstream>

#include "common/buffer.h"
#include "gateway/memory_growth.h"
#include "gateway/sql_error.h"
#include "io/poller.h"

namespace tessdb::gateway {
namespace {

// Percentages of the available memory.
constexpr std::uint64_t kLimitPercent = 70;
constexpr std::uint64_t kExhaustionPercent = 85;
// What a session may have below and above kExhaustionPercent, however little is free.
constexpr std::uint64_t kSmallStatementBytes = kMiB;
constexpr std::uint64_t kMinimalStatementBytes = 64 * kKiB;

std::uint64_t available_bytes = 0;
FileDescriptor statistics_file;  // It stays open, because the gateway can run out of descriptors.
std::atomic<std::uint64_t> allowed_bytes = UINT64_MAX;
thread_local bool checks_free_memory = true;

std::uint64_t read_resident_bytes() {
  std::array<char, 64> text{};
  std::ignore = pread(statistics_file.get(), text.data(), text.size() - 1, 0);
  std::uint64_t mapped_page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::istringstream(text.data()) >> mapped_page_count >> resident_page_count;
  return resident_page_count * getpagesize();
}

}  // namespace

void set_available_memory(std::uint64_t byte_count) {
  available_bytes = byte_count;
  statistics_file = FileDescriptor(open("/proc/self/statm", O_RDONLY | O_CLOEXEC));
}

void update_free_memory() {
  if (available_bytes == 0) {
    return;
  }
  const std::uint64_t limit = available_bytes / 100 * kLimitPercent;
  const std::uint64_t resident_bytes = read_resident_bytes();
  allowed_bytes = resident_bytes > available_bytes / 100 * kExhaustionPercent
                      ? kMinimalStatementBytes
                      : std::max(limit - std::min(limit, resident_bytes), kSmallStatementBytes);
}

std::uint64_t get_free_memory() { return allowed_bytes; }

bool has_free_memory(std::uint64_t byte_count) {
  if (byte_count <= kMinimalStatementBytes || byte_count <= allowed_bytes) {
    return true;
  }
  release_unused_pages();
  update_free_memory();
  return byte_count <= allowed_bytes;
}

void check_free_memory(std::uint64_t byte_count) {
  if (byte_count > kMinimalStatementBytes && checks_free_memory && !has_free_memory(byte_count)) {
    throw SqlError(
        sqlstate::kOutOfMemory,
        "the session needs {} bytes; the gateway's memory limit of {} bytes allows {} now",
        byte_count, available_bytes / 100 * kLimitPercent, get_free_memory());
  }
}

bool is_memory_exhausted() { return allowed_bytes == kMinimalStatementBytes; }

void set_free_memory_checks(bool is_enabled) { checks_free_memory = is_enabled; }

bool has_free_memory_checks() { return checks_free_memory; }

}  // namespace tessdb::gateway
