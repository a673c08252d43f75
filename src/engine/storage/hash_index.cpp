#include "engine/storage/hash_index.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tessdb {
namespace {

constexpr std::size_t kSplitThreshold = 208;
constexpr std::size_t kMergeThreshold = 96;  // For two sibling segments together.
constexpr std::size_t kVisitedRowBytes = 96;
constexpr std::size_t kVisitPrefetchDistance = 24;

std::size_t get_next_index(std::size_t index) { return (index + 1) % HashIndex::kSegmentCapacity; }

// Returns the bit in which the hashes of two sibling segments of `depth` differ.
std::uint64_t get_sibling_bit(unsigned depth) { return std::uint64_t{1} << (64 - depth); }

std::uint64_t compute_key_hash(ByteView key, std::uint64_t seed) {
  return XXH3_64bits_withSeed(key.data(), key.size(), seed);
}

std::string encode_position(std::uint64_t hash) {
  std::string position(sizeof(hash), '\0');
  store_unaligned(position.data(), __builtin_bswap64(hash));
  return position;
}

std::uint64_t decode_position(const std::string& position) {
  return position.empty() ? 0 : __builtin_bswap64(load_unaligned<std::uint64_t>(position.data()));
}

}  // namespace

template <typename Predicate>
[[gnu::always_inline]] inline HashIndex::Entry& HashIndex::Segment::probe_entries(
    std::uint64_t hash, Predicate is_match) {
  std::size_t index = hash % kSegmentCapacity;
  while (entries[index].row != nullptr && !is_match(entries[index])) {
    index = get_next_index(index);
  }
  return entries[index];
}

[[gnu::always_inline]] inline HashIndex::Entry& HashIndex::Segment::find_entry(std::uint64_t hash,
                                                                               ByteView key) {
  return probe_entries(hash, [&](const Entry& entry) {
    return entry.hash == hash && are_keys_equal(entry.row->get_key(), key);
  });
}

void HashIndex::Segment::insert_entry(Entry entry) {
  probe_entries(entry.hash, [](const Entry&) { return false; }) = entry;
  ++entry_count;
}

// Moves later entries of the probe sequence back, so that no tombstone is needed.
void HashIndex::Segment::remove_entry(Entry& entry) {
  std::size_t gap = &entry - entries.data();
  for (std::size_t index = get_next_index(gap); entries[index].row != nullptr;
       index = get_next_index(index)) {
    if ((index - entries[index].hash) % kSegmentCapacity >= (index - gap) % kSegmentCapacity) {
      entries[std::exchange(gap, index)] = entries[index];
    }
  }
  entries[gap] = {};
  --entry_count;
}

// The hashes are uniform, so a counting sort by their first distinct bits leaves few out of order.
// A comparison sort would take longer than the cache misses of the rows.
void HashIndex::Segment::list_sorted_entries(std::uint64_t min_hash, SortedEntries& sorted) const {
  constexpr unsigned kBucketBits = 9;
  constexpr std::size_t kBucketCount = 1 << kBucketBits;
  // Empty and visited entries go to one further bucket, which avoids an unpredictable branch.
  const auto get_bucket = [&](const Entry& entry) {
    const std::size_t is_excluded = static_cast<std::size_t>(entry.row == nullptr) |
                                    static_cast<std::size_t>(entry.hash < min_hash);
    return std::max<std::size_t>(entry.hash << depth >> (64 - kBucketBits),
                                 is_excluded * kBucketCount);
  };
  std::array<std::uint16_t, kBucketCount + 1> offsets{};
  for (const Entry& entry : entries) {
    ++offsets[get_bucket(entry)];
  }
  std::uint16_t total = 0;
  for (std::uint16_t& offset : offsets) {
    total += std::exchange(offset, total);
  }
  const std::size_t count = offsets.back();
  sorted.resize(kSegmentCapacity);
  for (const Entry& entry : entries) {
    sorted[offsets[get_bucket(entry)]++] = entry;
  }
  sorted.resize(count);
  for (std::size_t end = 1; end < count; ++end) {
    for (std::size_t index = end; index > 0 && sorted[index].hash < sorted[index - 1].hash;
         --index) {
      std::swap(sorted[index], sorted[index - 1]);
    }
  }
}

HashIndex::~HashIndex() {
  for (std::size_t index = 0; index < directory_.size();) {
    Segment* segment = directory_[index];
    index += std::size_t{1} << (depth_ - segment->depth);
    allocator_.deallocate(segment);
  }
}

[[gnu::flatten]] inline std::uint64_t HashIndex::hash_key(ByteView key) const {
  return compute_key_hash(key, seed_);
}

inline std::size_t HashIndex::get_directory_index(std::uint64_t hash) const {
  return hash >> 1 >> (63 - depth_);
}

inline HashIndex::Segment& HashIndex::get_segment(std::uint64_t hash) const {
  return *directory_[get_directory_index(hash)];
}

[[gnu::flatten]] Row* HashIndex::find_row(ByteView key) const {
  if (directory_.empty()) {
    return nullptr;
  }
  const std::uint64_t hash = hash_key(key);
  return get_segment(hash).find_entry(hash, key).row;
}

Row* HashIndex::put_row(Row* row) {
  const std::uint64_t hash = hash_key(row->get_key());
  if (directory_.empty()) {
    directory_.resize(1);
    create_segment(hash, 0);
  }
  Segment& segment = get_segment(hash);
  if (Entry& entry = segment.find_entry(hash, row->get_key());
      entry.row != nullptr || segment.entry_count < kSplitThreshold) {
    segment.entry_count += entry.row == nullptr ? 1 : 0;
    return std::exchange(entry, {hash, row}).row;
  }
  while (get_segment(hash).entry_count >= kSplitThreshold) {
    split_segment(hash);
  }
  get_segment(hash).insert_entry({hash, row});
  return nullptr;
}

Row* HashIndex::remove_row(ByteView key) {
  if (directory_.empty()) {
    return nullptr;
  }
  const std::uint64_t hash = hash_key(key);
  Segment& segment = get_segment(hash);
  Entry& entry = segment.find_entry(hash, key);
  Row* row = entry.row;
  if (row != nullptr) {
    segment.remove_entry(entry);
    merge_sparse_segments(hash);
  }
  return row;
}

[[gnu::flatten]] HashIndex::Probe HashIndex::make_probe(ByteView key) const {
  const std::uint64_t hash = hash_key(key);
  return {&directory_[get_directory_index(hash)], hash};
}

const Row* HashIndex::find_candidate(const Probe& probe) {
  const auto has_hash = [&](const Entry& entry) { return entry.hash == probe.hash; };
  return (*probe.segment)->probe_entries(probe.hash, has_hash).row;
}

void HashIndex::visit_rows(TableCursor& cursor, RowVisitor visit) const {
  cursor.is_finished |= directory_.empty();
  std::uint64_t next_hash = decode_position(cursor.next_position);
  SortedEntries entries;
  for (bool is_stopped = false; !is_stopped && !cursor.is_finished;) {
    const Segment& segment = get_segment(next_hash);
    segment.list_sorted_entries(next_hash, entries);
    const auto prefetch_row = [&](std::size_t index) {
      if (index < entries.size()) {
        prefetch_memory(entries[index].row, kVisitedRowBytes);
      }
    };
    for (std::size_t index = 0; index < kVisitPrefetchDistance; ++index) {
      prefetch_row(index);
    }
    std::uint64_t last_hash = next_hash | UINT64_MAX >> segment.depth;
    for (std::size_t index = 0; index < entries.size() && entries[index].hash <= last_hash;
         ++index) {
      prefetch_row(index + kVisitPrefetchDistance);
      if (!visit(*entries[index].row)) {
        is_stopped = true;
        last_hash = entries[index].hash;
      }
    }
    next_hash = last_hash + 1;
    cursor.is_finished = next_hash == 0;
  }
  cursor.next_position = encode_position(next_hash);
}

std::string HashIndex::get_position(ByteView key) const { return compute_position(key, seed_); }

std::string HashIndex::compute_position(ByteView key, std::uint64_t seed) {
  return encode_position(compute_key_hash(key, seed));
}

void HashIndex::create_segment(std::uint64_t hash, unsigned depth) {
  link_segment(new (allocator_.allocate(sizeof(Segment), this)) Segment{hash, depth});
}

void HashIndex::link_segment(Segment* segment) {
  const std::size_t span = std::size_t{1} << (depth_ - segment->depth);
  std::fill_n(&directory_[get_directory_index(segment->sample_hash) / span * span], span, segment);
}

void HashIndex::replace_block(const void* /*old_address*/, void* new_address) {
  link_segment(static_cast<Segment*>(new_address));
}

void HashIndex::redistribute_segment(Segment& segment) {
  for (const Entry& entry : segment.entries) {
    if (entry.row != nullptr) {
      get_segment(entry.hash).insert_entry(entry);
    }
  }
  allocator_.deallocate(&segment);
}

void HashIndex::split_segment(std::uint64_t hash) {
  Segment& segment = get_segment(hash);
  const unsigned depth = segment.depth + 1;
  if (depth > depth_) {
    std::vector<Segment*> directory(2 * directory_.size());
    for (std::size_t index = 0; index < directory.size(); ++index) {
      directory[index] = directory_[index / 2];
    }
    directory_ = std::move(directory);
    depth_ = depth;
  }
  create_segment(hash, depth);
  create_segment(hash ^ get_sibling_bit(depth), depth);
  redistribute_segment(segment);
}

void HashIndex::merge_sparse_segments(std::uint64_t hash) {
  while (get_segment(hash).depth > 0 && get_segment(hash).entry_count <= kMergeThreshold / 2) {
    Segment& segment = get_segment(hash);
    Segment& sibling = get_segment(hash ^ get_sibling_bit(segment.depth));
    if (sibling.depth != segment.depth ||
        segment.entry_count + sibling.entry_count > kMergeThreshold) {
      return;
    }
    create_segment(hash, segment.depth - 1);
    redistribute_segment(segment);
    redistribute_segment(sibling);
  }
}

}  // namespace tessdb
