#pragma once

#include "engine/partition/offset_set.h"

namespace tessdb {

// Maps the sequences of one session at one home to committed, aborted or no outcome. Sequences are
// dense and mostly commit, so only the exceptions are stored.
class SequenceOutcomes {
 public:
  SequenceOutcomes() = default;
  // Makes every sequence below `end_sequence` <= kMaxSequence + 1 committed.
  explicit SequenceOutcomes(std::uint32_t end_sequence);

  // Returns whether `sequence` committed, or std::nullopt if it has no outcome.
  [[nodiscard]] std::optional<bool> find_outcome(std::uint32_t sequence) const;
  [[nodiscard]] std::uint64_t count_outcomes() const;
  [[nodiscard]] std::uint64_t count_aborts() const;

  // Returns about the memory that an outcome of `sequence` takes for the sequences that it skips.
  // A short gap counts as 0, because it is normally filled soon.
  [[nodiscard]] std::size_t count_gap_bytes(std::uint32_t sequence) const;

  // Returns the earlier count_gap_bytes. Precondition: `sequence` <= kMaxSequence has no outcome.
  std::size_t add_outcome(std::uint32_t sequence, bool is_committed);
  // Precondition: `sequence` has an outcome.
  void remove_outcome(std::uint32_t sequence);

  friend bool operator==(const SequenceOutcomes&, const SequenceOutcomes&) = default;

 private:
  friend struct Codec<SequenceOutcomes>;

  // The OffsetSet::kLimit sequences from `number` * OffsetSet::kLimit on.
  struct Block {
    std::uint16_t number = 0;
    std::uint16_t end_offset = 0;  // No offset from this one on has an outcome.
    OffsetSet undecided;           // The lower offsets that have none.
    OffsetSet aborted;

    friend bool operator==(const Block&, const Block&) = default;
  };

  // Returns the index of the first block that does not end before `sequence`.
  [[nodiscard]] std::size_t find_block_index(std::uint32_t sequence) const;
  Block& find_or_add_block(std::uint32_t sequence);

  std::vector<Block> blocks_;  // Ordered by number. An absent block has no outcome.
};

// The number of blocks, then each block's number, end offset and two sets. Integers are varints.
template <>
struct Codec<SequenceOutcomes> {
  static void write(Buffer& output, const SequenceOutcomes& outcomes);
  static void read(Decoder& input, SequenceOutcomes& outcomes);
};

}  // namespace tessdb
