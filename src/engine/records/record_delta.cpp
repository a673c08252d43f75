#include "engine/records/record_delta.h"

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <array>
#include <bit>
#include <span>

#include "protocol/log_record.h"

namespace tessdb {
namespace {

// A record's size and type precede its body, which is its position and its payload.
constexpr std::size_t kBodyOffset = sizeof(std::uint32_t) + sizeof(RecordType);
constexpr std::size_t kPositionBytes = kRecordHeaderSize - kBodyOffset;
constexpr std::size_t kCellBytes = 16;
constexpr std::size_t kCellsPerTag = 4;
constexpr std::array<char, kCellBytes> kZeroCell{};

enum CellKind : std::uint8_t { kEqualCell, kLiteralCell, kMaskedCell };

// Finds the body with which a record is compared. It starts at least a header before that record,
// so each of its cells is decoded before the cell that needs it.
class ReferenceTable {
 public:
  // Returns nullptr for the first record of a type. `body` becomes the reference of later ones.
  const char* exchange_reference(std::uint8_t type, std::uint32_t payload_size, const char* body) {
    const std::uint32_t key = payload_size << 8 | type;
    Entry& entry = by_size_[key * 2'654'435'761U >> 24];
    const char* last_of_type = std::exchange(by_type_[type], body);
    const Entry previous = std::exchange(entry, {body, key});
    return previous.key == key ? previous.body : last_of_type;
  }

 private:
  struct Entry {
    const char* body = nullptr;
    std::uint32_t key = 0;
  };

  std::array<Entry, 256> by_size_{};
  std::array<const char*, 256> by_type_{};
};

// Returns a bit for each of the 16 bytes that differ.
std::uint32_t compare_cells(const char* left, const char* right) {
#ifdef __SSE2__
  return 0xFFFF ^ _mm_movemask_epi8(_mm_cmpeq_epi8(load_unaligned<__m128i>(left),
                                                   load_unaligned<__m128i>(right)));
#else
  std::uint32_t mask = 0;
  for (std::size_t index = 0; index < kCellBytes; ++index) {
    mask |= static_cast<std::uint32_t>(left[index] != right[index]) << index;
  }
  return mask;
#endif
}

// `cell` has 16 readable bytes, of which `size` count.
[[gnu::always_inline]] inline CellKind encode_cell(const char* cell, const char* reference,
                                                   std::size_t size, char*& output) {
  const std::uint32_t all_bits = (1U << size) - 1;
  std::uint32_t mask = compare_cells(cell, reference) & all_bits;
  if (mask == 0) {
    return kEqualCell;
  }
  // The mask takes as much as two equal bytes save.
  std::uint32_t equal_bits = mask ^ all_bits;
  equal_bits &= equal_bits - 1;
  if ((equal_bits & (equal_bits - 1)) == 0) {
    std::memcpy(output, cell, kCellBytes);
    output += size;
    return kLiteralCell;
  }
  store_unaligned(output, static_cast<std::uint16_t>(mask));
  output += sizeof(std::uint16_t);
  for (; mask != 0; mask &= mask - 1) {
    *output++ = cell[std::countr_zero(mask)];
  }
  return kMaskedCell;
}

char* encode_body(ByteView body, const char* reference, const char* input_end, char* output) {
  std::array<char, kCellBytes> last_cell{};
  for (std::size_t offset = 0; offset < body.size();) {
    char* const tag_address = output++;
    unsigned tag = 0;
    for (std::size_t index = 0; index < kCellsPerTag && offset < body.size();
         ++index, offset += kCellBytes) {
      const char* cell = body.data() + offset;
      const std::size_t size = std::min(kCellBytes, body.size() - offset);
      if (std::cmp_less(input_end - cell, kCellBytes)) [[unlikely]] {
        std::memcpy(last_cell.data(), cell, size);
        cell = last_cell.data();
      }
      tag |= encode_cell(cell, reference == nullptr ? kZeroCell.data() : reference + offset, size,
                         output)
             << 2 * index;
    }
    *tag_address = static_cast<char>(tag);
  }
  return output;
}

// It may overwrite 15 bytes after `body`.
bool decode_body(Decoder& input, const char* reference, std::span<char> body) {
  unsigned tag = 0;
  for (std::size_t offset = 0; offset < body.size() && input.is_ok();
       offset += kCellBytes, tag >>= 2) {
    if (offset % (kCellsPerTag * kCellBytes) == 0) {
      tag = input.read<std::uint8_t>();
    }
    char* const cell = body.data() + offset;
    if (tag % 4 == kLiteralCell) {
      store_bytes(cell, input.read_bytes(std::min(kCellBytes, body.size() - offset)));
      continue;
    }
    std::memcpy(cell, reference == nullptr ? kZeroCell.data() : reference + offset, kCellBytes);
    if (tag % 4 == kMaskedCell) {
      for (unsigned mask = input.read<std::uint16_t>(); mask != 0; mask &= mask - 1) {
        cell[std::countr_zero(mask)] = static_cast<char>(input.read<std::uint8_t>());
      }
    } else if (tag % 4 != kEqualCell) {
      return false;
    }
  }
  return input.is_ok();
}

}  // namespace

bool encode_record_deltas(ByteView records, Buffer& output) {
  output.clear();
  // No cell grows, and the header of a record shrinks by more than its first tag.
  char* const start = output.extend(records.size() + records.size() / 32 + 2 * kCellBytes);
  char* position = start;
  const char* const end = records.data() + records.size();
  ReferenceTable references;
  while (records.size() >= kRecordHeaderSize) {
    const auto payload_size = load_unaligned<std::uint32_t>(records.data());
    if (payload_size > records.size() - kRecordHeaderSize) {
      break;
    }
    const auto type = static_cast<std::uint8_t>(records[sizeof(payload_size)]);
    const ByteView body(records.data() + kBodyOffset, kPositionBytes + payload_size);
    *position = static_cast<char>(type);
    position = encode_body(body, references.exchange_reference(type, payload_size, body.data()),
                           end, store_varint(position + 1, payload_size));
    records.remove_prefix(kBodyOffset + body.size());
  }
  output.truncate(position - start);
  return records.empty();
}

bool decode_record_deltas(ByteView input, std::size_t record_bytes, Buffer& output) {
  output.clear();
  if (record_bytes > input.size() * kCellsPerTag * kCellBytes) {
    return false;
  }
  std::span<char> remainder(output.extend(record_bytes + kCellBytes), record_bytes);
  output.truncate(record_bytes);
  Decoder decoder(input);
  ReferenceTable references;
  while (remainder.size() >= kRecordHeaderSize) {
    const auto type = decoder.read<std::uint8_t>();
    const std::uint64_t encoded_size = decoder.read_varint();
    if (encoded_size > remainder.size() - kRecordHeaderSize) {
      return false;
    }
    const auto payload_size = static_cast<std::uint32_t>(encoded_size);
    store_unaligned(remainder.data(), payload_size);
    remainder[sizeof(payload_size)] = static_cast<char>(type);
    const std::span<char> body = remainder.subspan(kBodyOffset, kPositionBytes + payload_size);
    if (!decode_body(decoder, references.exchange_reference(type, payload_size, body.data()),
                     body)) {
      return false;
    }
    remainder = remainder.subspan(kBodyOffset + body.size());
  }
  return remainder.empty() && decoder.is_complete();
}

}  // namespace tessdb
