#include "engine/partition/open_record_queue.h"

#include "common/errors.h"

namespace tessdb {
namespace {

// The contents are compacted once they have grown by this factor and this size.
constexpr std::size_t kCompactionFactor = 3;
constexpr std::size_t kMinCompactionSize = 16 * kKiB;
constexpr std::size_t kMaxExcessCapacity = kMiB;

}  // namespace

std::size_t OpenRecordQueue::find_index(Lsn lsn) const {
  if (head_ == lsns_.size() || lsn < lsns_[head_]) {
    return entries_.size();
  }
  // Unlike std::lower_bound, this search has no branch that depends on the data.
  std::size_t index = head_;
  for (std::size_t count = lsns_.size() - head_; count > 1; count -= count / 2) {
    index += lsns_[index + count / 2] <= lsn ? count / 2 : 0;
  }
  return lsns_[index] == lsn ? index : entries_.size();
}

const OpenRecordQueue::Entry* OpenRecordQueue::end_record(Lsn lsn, Lsn end_lsn) {
  const std::size_t index = find_index(lsn);
  if (index == entries_.size() || entries_[index].end_lsn != kNotEnded) {
    return nullptr;
  }
  Entry& entry = entries_[index];
  entry.end_lsn = end_lsn;
  last_end_lsn_ = std::max(last_end_lsn_, end_lsn);
  --open_count_;
  reserved_bytes_ -= entry.attributes.reserved_bytes;
  return &entry;
}

void OpenRecordQueue::free_released_records() {
  while (head_ < entries_.size() && entries_[head_].end_lsn <= released_lsn_) {
    ++head_;
  }
  const std::size_t released_size =
      head_ < entries_.size() ? entries_[head_].offset : contents_.size();
  // One old record can hide any number of released ones behind `head_`.
  const std::size_t kept_size = std::min(contents_.size() - released_size, compacted_size_);
  if (contents_.size() >= kCompactionFactor * kept_size + kMinCompactionSize ||
      (head_ > 0 && head_ == entries_.size())) {
    compact_records();
  }
}

void OpenRecordQueue::compact_records() {
  std::size_t count = 0;
  compacted_size_ = 0;
  for (std::size_t index = std::exchange(head_, 0); index < entries_.size(); ++index) {
    if (Entry entry = entries_[index]; entry.end_lsn > released_lsn_) {
      std::memmove(contents_.data() + compacted_size_, contents_.data() + entry.offset, entry.size);
      entry.offset = compacted_size_;
      compacted_size_ += entry.size;
      lsns_[count] = lsns_[index];
      entries_[count++] = entry;
    }
  }
  lsns_.resize(count);
  entries_.resize(count);
  contents_.truncate(compacted_size_);
  if (contents_.capacity() > 4 * kCompactionFactor * compacted_size_ + kMaxExcessCapacity)
      [[unlikely]] {
    const Buffer contents = std::exchange(contents_, {});
    contents_.append(contents.get_view());
    lsns_.shrink_to_fit();
    entries_.shrink_to_fit();
  }
}

void OpenRecordQueue::revoke_records(Lsn lsn) {
  TESSDB_CHECK(lsn >= released_lsn_, "lsn is {}; expected at least {}", lsn, released_lsn_);
  for (; !lsns_.empty() && lsns_.back() > lsn; lsns_.pop_back()) {
    end_record(lsns_.back(), lsn);
    contents_.truncate(entries_.back().offset);
    entries_.pop_back();
  }
  for (Entry& entry : entries_) {
    if (entry.end_lsn > lsn && std::exchange(entry.end_lsn, kNotEnded) != kNotEnded) {
      ++open_count_;
      reserved_bytes_ += entry.attributes.reserved_bytes;
    }
  }
}

bool OpenRecordQueue::contains_record(Lsn lsn) const {
  const std::size_t index = find_index(lsn);
  return index < entries_.size() && entries_[index].end_lsn > released_lsn_;
}

bool OpenRecordQueue::contains_any_record(Lsn first_lsn, Lsn last_lsn) const {
  std::size_t index =
      std::lower_bound(lsns_.begin() + head_, lsns_.end(), first_lsn) - lsns_.begin();
  for (; index < lsns_.size() && lsns_[index] <= last_lsn; ++index) {
    if (entries_[index].end_lsn > released_lsn_) {
      return true;
    }
  }
  return false;
}

const OpenRecordQueue::Entry& OpenRecordQueue::get_entry(Lsn lsn) const {
  const std::size_t index = find_index(lsn);
  TESSDB_CHECK(index < entries_.size(), "no record is stored for LSN {}", lsn);
  return entries_[index];
}

const OpenRecordQueue::Entry* OpenRecordQueue::find_first_open_record() const {
  const auto entry =
      std::ranges::find(entries_.begin() + head_, entries_.end(), kNotEnded, &Entry::end_lsn);
  return entry == entries_.end() ? nullptr : &*entry;
}

}  // namespace tessdb
