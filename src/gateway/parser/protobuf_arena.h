#pragma once

#include <pg_query.h>
#include <protobuf-c/protobuf-c.h>

#include <memory_resource>

#include "common/errors.h"

namespace tessdb::gateway {

// Decodes an output of libpg_query. The message lives as long as `arena`.
inline const ProtobufCMessage* unpack_message(const ProtobufCMessageDescriptor& descriptor,
                                              const PgQueryProtobuf& encoded,
                                              std::pmr::monotonic_buffer_resource& arena) {
  ProtobufCAllocator allocator{
      [](void* context, std::size_t size) {
        return static_cast<std::pmr::monotonic_buffer_resource*>(context)->allocate(size, 8);
      },
      [](void* /*context*/, void* /*pointer*/) {}, &arena};
  const ProtobufCMessage* message = protobuf_c_message_unpack(
      &descriptor, &allocator, encoded.len, reinterpret_cast<const std::uint8_t*>(encoded.data));
  TESSDB_CHECK(message != nullptr);
  return message;
}

}  // namespace tessdb::gateway
