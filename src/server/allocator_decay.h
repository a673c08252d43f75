#pragma once

#include <cstdint>
#include <thread>

namespace tessdb {

// jemalloc keeps freed memory for a second, in which large requests can free hundreds of mebibytes.
// The returned thread makes it return that memory at once while the process is near its share.
std::jthread start_allocator_decay_thread(std::uint64_t share_bytes, std::uint64_t worker_count);

}  // namespace tessdb
