#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <vector>

#include "common/prefetch.h"
#include "engine/storage/row_allocator.h"
#include "engine/storage/row_index.h"

namespace tessdb {

// Extendible hashing. The high bits of a hash select a 4 KiB segment, which is a linear-probing
// table. Growth splits one segment at a time and reads no row, so it causes no pause. A row's
// position is its hash, which neither splits nor merges change.
class HashIndex final : public RowIndex, private BlockOwner {
  struct Segment;

 public:
  static constexpr std::size_t kSegmentCapacity = 256;

  // A lookup that has not read the index yet. It is valid until the next insertion or removal.
  struct Probe {
    Segment* const* segment;
    std::uint64_t hash;
  };

  HashIndex(RowAllocator& allocator, std::uint64_t seed) : BlockOwner(allocator), seed_(seed) {}
  HashIndex(const HashIndex&) = delete;
  ~HashIndex() override;

  [[nodiscard]] Row* find_row(ByteView key) const override;
  Row* put_row(Row* row) override;
  Row* remove_row(ByteView key) override;
  void visit_rows(TableCursor& cursor, RowVisitor visit) const override;
  [[nodiscard]] std::string get_position(ByteView key) const override;
  [[nodiscard]] std::uint64_t get_seed() const { return seed_; }
  // Returns get_position of an index with `seed`.
  static std::string compute_position(ByteView key, std::uint64_t seed);

  // Precondition: the index is not empty.
  [[nodiscard]] Probe make_probe(ByteView key) const;
  static void prefetch_entries(const Probe& probe) {
    prefetch_memory(&(*probe.segment)->entries[probe.hash % kSegmentCapacity], 6 * sizeof(Entry));
  }
  // Prefetches what an insertion or a removal needs besides the entries.
  static void prefetch_entry_count(const Probe& probe) {
    prefetch_memory(&(*probe.segment)->entry_count, 1);
  }
  // Returns the row with the hash of `probe`, or null. It does not read the row.
  static const Row* find_candidate(const Probe& probe);

 private:
  struct Entry {
    std::uint64_t hash = 0;
    Row* row = nullptr;
  };

  using SortedEntries = boost::container::static_vector<Entry, kSegmentCapacity>;

  struct Segment {
    // Returns the first entry of the probe sequence of `hash` that is empty or satisfies
    // `is_match`.
    template <typename Predicate>
    Entry& probe_entries(std::uint64_t hash, Predicate is_match);
    Entry& find_entry(std::uint64_t hash, ByteView key);
    void insert_entry(Entry entry);
    void remove_entry(Entry& entry);
    // Replaces `sorted` with the entries from `min_hash` on, ordered by hash.
    void list_sorted_entries(std::uint64_t min_hash, SortedEntries& sorted) const;

    std::uint64_t sample_hash = 0;  // Any hash that belongs to this segment.
    unsigned depth = 0;  // The number of high bits that all hashes of this segment share.
    unsigned entry_count = 0;
    std::array<Entry, kSegmentCapacity> entries{};
  };

  void replace_block(const void* old_address, void* new_address) override;
  // Directs the hashes of `segment` to it.
  void link_segment(Segment* segment);
  [[nodiscard]] std::uint64_t hash_key(ByteView key) const;
  [[nodiscard]] std::size_t get_directory_index(std::uint64_t hash) const;
  [[nodiscard]] Segment& get_segment(std::uint64_t hash) const;
  // Directs all hashes that share `depth` high bits with `hash` to a new, empty segment.
  void create_segment(std::uint64_t hash, unsigned depth);
  // Moves the entries of a segment that has left the directory to its successors, and frees it.
  void redistribute_segment(Segment& segment);
  void split_segment(std::uint64_t hash);
  void merge_sparse_segments(std::uint64_t hash);

  std::uint64_t seed_;
  unsigned depth_ = 0;
  std::vector<Segment*> directory_;  // 2^depth_ elements, or none before the first insertion.
};

}  // namespace tessdb
