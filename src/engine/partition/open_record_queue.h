#pragma once

#include <limits>
#include <vector>

#include "common/prefetch.h"
#include "protocol/log_record.h"

namespace tessdb {

// The contents of log records that stay open until a later record ends them: prepares until they
// are resolved, or decisions until they are forgotten. They are stored back to back in log order,
// and are found by LSN, so a backup neither allocates nor hashes for them.
//
// An ended record is kept until it is released, so that its end can be revoked.
class OpenRecordQueue {
 public:
  static constexpr Lsn kNotEnded = std::numeric_limits<Lsn>::max();

  struct Attributes {
    Epoch epoch;  // The partition's when it applied the record.
    std::uint64_t reserved_bytes = 0;
    Term term;
    bool has_effects = false;
  };

  struct Entry {
    Attributes attributes;
    Lsn end_lsn = kNotEnded;
    std::size_t offset = 0;
    std::size_t size = 0;
  };

  // Stores the encoding of `contents`. Returns false, without a change, unless `lsn` is above that
  // of every stored record.
  template <typename Contents>
  bool add_record(Lsn lsn, const Attributes& attributes, const Contents& contents) {
    if (lsn <= (lsns_.empty() ? 0 : lsns_.back())) [[unlikely]] {
      return false;
    }
    lsns_.push_back(lsn);
    Entry& entry = entries_.emplace_back();
    entry.attributes = attributes;
    entry.offset = contents_.size();
    encode(contents_, contents);
    entry.size = contents_.size() - entry.offset;
    // The next record will probably have a similar size.
    prefetch_memory(contents_.data() + contents_.size(), std::min(entry.size, kKiB));
    ++open_count_;
    reserved_bytes_ += attributes.reserved_bytes;
    return true;
  }
  // Returns the entry, or nullptr if no record at `lsn` was open.
  const Entry* end_record(Lsn lsn, Lsn end_lsn);
  // Frees the records that ended at or before `end_lsn`, in amortized constant time for each.
  void release_records(Lsn end_lsn) {
    if (std::exchange(released_lsn_, end_lsn) < last_end_lsn_) {
      free_released_records();
    }
  }
  // Undoes the additions and the ends after `lsn`.
  void revoke_records(Lsn lsn);

  // These three concern the open records.
  [[nodiscard]] std::size_t size() const { return open_count_; }
  [[nodiscard]] bool empty() const { return open_count_ == 0; }
  [[nodiscard]] std::uint64_t get_reserved_bytes() const { return reserved_bytes_; }

  // Returns true if the record at `lsn` is open, or has ended but is not released.
  [[nodiscard]] bool contains_record(Lsn lsn) const;
  [[nodiscard]] bool contains_any_record(Lsn first_lsn, Lsn last_lsn) const;
  // Precondition: contains_record(lsn). Entries and contents are valid until a record is added or
  // released.
  [[nodiscard]] const Entry& get_entry(Lsn lsn) const;
  [[nodiscard]] ByteView get_contents(const Entry& entry) const {
    return {contents_.data() + entry.offset, entry.size};
  }
  // Returns nullptr if no record is open.
  [[nodiscard]] const Entry* find_first_open_record() const;

  // Calls visit(lsn, entry) for each open record, in log order. `visit` may end records.
  template <typename Visitor>
  void visit_open_records(Visitor&& visit) const {
    for (std::size_t index = head_; index < entries_.size(); ++index) {
      if (entries_[index].end_lsn == kNotEnded) {
        visit(lsns_[index], entries_[index]);
      }
    }
  }

 private:
  // Returns entries_.size() if no entry from `head_` on has `lsn`.
  [[nodiscard]] std::size_t find_index(Lsn lsn) const;
  void free_released_records();
  void compact_records();

  std::vector<Lsn> lsns_;  // Of `entries_`. A search reads only this array.
  std::vector<Entry> entries_;
  Buffer contents_;
  std::size_t head_ = 0;  // All earlier entries are released.
  std::size_t open_count_ = 0;
  std::uint64_t reserved_bytes_ = 0;
  Lsn released_lsn_ = 0;
  Lsn last_end_lsn_ = 0;            // At least that of each ended entry.
  std::size_t compacted_size_ = 0;  // Of `contents_`, after the last compaction.
};

}  // namespace tessdb
