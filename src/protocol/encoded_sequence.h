#pragma once

#include "protocol/codec.h"

namespace tessdb {

// Calls `visit` with each T of `encoded`, a sequence without a count. Returns false if it stops at
// a malformed element.
template <typename T, typename Visitor>
bool visit_encoded(ByteView encoded, Visitor&& visit) {
  for (Decoder decoder(encoded); !decoder.get_remainder().empty();) {
    const T element = decoder.read<T>();
    if (!decoder.is_ok()) {
      return false;
    }
    visit(element);
  }
  return true;
}

}  // namespace tessdb
