#include "engine/partition/sequence_outcomes.h"

#include "common/errors.h"
#include "protocol/client_messages.h"

namespace tessdb {
namespace {

std::uint32_t get_block_number(std::uint32_t sequence) { return sequence / OffsetSet::kLimit; }
std::uint16_t get_block_offset(std::uint32_t sequence) { return sequence % OffsetSet::kLimit; }

std::size_t estimate_gap_bytes(int end_offset, int offset) {
  constexpr int kMinLength = 64;
  return offset - end_offset < kMinLength
             ? 0
             : std::min<int>(2 * (offset - end_offset), OffsetSet::kLimit / 8);
}

}  // namespace

SequenceOutcomes::SequenceOutcomes(std::uint32_t end_sequence) {
  for (std::uint32_t first = 0; first < end_sequence; first += OffsetSet::kLimit) {
    find_or_add_block(first).end_offset = std::min(end_sequence - first, OffsetSet::kLimit);
  }
}

std::optional<bool> SequenceOutcomes::find_outcome(std::uint32_t sequence) const {
  const std::size_t index = find_block_index(sequence);
  if (index == blocks_.size() || blocks_[index].number != get_block_number(sequence)) {
    return std::nullopt;
  }
  const Block& block = blocks_[index];
  const std::uint16_t offset = get_block_offset(sequence);
  if (offset >= block.end_offset || block.undecided.contains(offset)) {
    return std::nullopt;
  }
  return !block.aborted.contains(offset);
}

std::uint64_t SequenceOutcomes::count_outcomes() const {
  std::uint64_t count = 0;
  for (const Block& block : blocks_) {
    count += block.end_offset - block.undecided.size();
  }
  return count;
}

std::uint64_t SequenceOutcomes::count_aborts() const {
  std::uint64_t count = 0;
  for (const Block& block : blocks_) {
    count += block.aborted.size();
  }
  return count;
}

std::size_t SequenceOutcomes::count_gap_bytes(std::uint32_t sequence) const {
  const std::size_t index = find_block_index(sequence);
  const bool has_block =
      index < blocks_.size() && blocks_[index].number == get_block_number(sequence);
  return estimate_gap_bytes(has_block ? blocks_[index].end_offset : 0, get_block_offset(sequence));
}

std::size_t SequenceOutcomes::add_outcome(std::uint32_t sequence, bool is_committed) {
  Block& block = find_or_add_block(sequence);
  const std::uint16_t offset = get_block_offset(sequence);
  const std::size_t gap_bytes = estimate_gap_bytes(block.end_offset, offset);
  if (offset < block.end_offset) {
    block.undecided.erase(offset);
  } else {
    for (std::uint16_t skipped = block.end_offset; skipped < offset; ++skipped) {
      block.undecided.insert(skipped);
    }
    block.end_offset = offset + 1;
  }
  if (!is_committed) {
    block.aborted.insert(offset);
  }
  return gap_bytes;
}

void SequenceOutcomes::remove_outcome(std::uint32_t sequence) {
  TESSDB_CHECK(find_outcome(sequence).has_value(), "sequence {} has no outcome", sequence);
  Block& block = find_or_add_block(sequence);
  block.undecided.insert(get_block_offset(sequence));
  block.aborted.erase(get_block_offset(sequence));
}

std::size_t SequenceOutcomes::find_block_index(std::uint32_t sequence) const {
  const std::uint32_t number = get_block_number(sequence);
  if (number < blocks_.size() && blocks_[number].number == number) [[likely]] {
    return number;
  }
  return std::ranges::lower_bound(blocks_, number, {}, &Block::number) - blocks_.begin();
}

SequenceOutcomes::Block& SequenceOutcomes::find_or_add_block(std::uint32_t sequence) {
  const std::size_t index = find_block_index(sequence);
  const auto number = static_cast<std::uint16_t>(get_block_number(sequence));
  if (index == blocks_.size() || blocks_[index].number != number) [[unlikely]] {
    TESSDB_CHECK(sequence <= kMaxSequence, "sequence is {}", sequence);
    blocks_.insert(blocks_.begin() + static_cast<std::ptrdiff_t>(index), Block{number});
  }
  return blocks_[index];
}

void Codec<SequenceOutcomes>::write(Buffer& output, const SequenceOutcomes& outcomes) {
  encode_varint(output, outcomes.blocks_.size());
  for (const SequenceOutcomes::Block& block : outcomes.blocks_) {
    encode_varint(output, block.number);
    encode_varint(output, block.end_offset);
    encode(output, block.undecided, block.aborted);
  }
}

void Codec<SequenceOutcomes>::read(Decoder& input, SequenceOutcomes& outcomes) {
  std::vector<SequenceOutcomes::Block>& blocks = outcomes.blocks_;
  blocks.clear();
  for (std::uint64_t count = input.read_varint(); count > 0 && input.is_ok(); --count) {
    const std::uint64_t number = input.read_varint();
    const std::uint64_t end_offset = input.read_varint();
    SequenceOutcomes::Block block{static_cast<std::uint16_t>(number),
                                  static_cast<std::uint16_t>(end_offset)};
    input.read_into(block.undecided, block.aborted);
    if (number > get_block_number(kMaxSequence) ||
        (!blocks.empty() && number <= blocks.back().number) || end_offset > OffsetSet::kLimit ||
        !block.undecided.is_below(end_offset) || !block.aborted.is_below(end_offset) ||
        block.undecided.intersects(block.aborted)) {
      input.set_failed();
    }
    blocks.push_back(std::move(block));
  }
}

}  // namespace tessdb
