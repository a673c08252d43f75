#include "engine/partition/session_archive.h"

#include "protocol/codec.h"

namespace tessdb {
namespace {

// A larger page is split, unless it has only one entry.
constexpr std::size_t kMaxPageBytes = 1024;
// The slot in a half-full B-tree node, and the rounding of the page's allocation.
constexpr std::size_t kPageOverheadBytes = 160;

struct Entry {
  SessionId id;
  ByteView value;
};

ByteView get_view(const std::vector<char>& page) { return {page.data(), page.size()}; }

void append_entry(Buffer& output, const Entry& entry) {
  encode_varint(output, entry.id.opening_epoch.generation);
  encode_varint(output, entry.id.opening_epoch.number);
  encode(output, entry.id.nonce, entry.value);
}

Entry consume_entry(ByteView& entries) {
  Decoder decoder(entries);
  Entry entry;
  entry.id.opening_epoch.generation = static_cast<std::uint32_t>(decoder.read_varint());
  entry.id.opening_epoch.number = decoder.read_varint();
  decoder.read_into(entry.id.nonce, entry.value);
  entries = decoder.get_remainder();
  return entry;
}

// Returns the suffix of `entries` whose sessions are not below `id`.
ByteView skip_entries_below(ByteView entries, const SessionId& id) {
  for (ByteView next = entries; !next.empty() && SessionOrder()(consume_entry(next).id, id);) {
    entries = next;
  }
  return entries;
}

}  // namespace

std::size_t SessionArchive::get_allocated_bytes() const {
  return entry_bytes_ + pages_.size() * kPageOverheadBytes;
}

std::optional<ByteView> SessionArchive::find_value(const SessionId& id) const {
  std::optional<ByteView> found;
  visit_sessions(id, [&](const SessionId& candidate, ByteView value) {
    if (candidate == id) {
      found = value;
    }
    return false;
  });
  return found;
}

void SessionArchive::visit_sessions(const SessionId& first, Visitor visit) const {
  for (auto page = pages_.lower_bound(first); page != pages_.end(); ++page) {
    for (ByteView entries = skip_entries_below(get_view(page->second), first); !entries.empty();) {
      if (const Entry entry = consume_entry(entries); !visit(entry.id, entry.value)) {
        return;
      }
    }
  }
}

void SessionArchive::put_value(const SessionId& id, ByteView value) {
  Page old_page;
  if (!pages_.empty()) {
    const auto successor = pages_.lower_bound(id);
    const auto page = successor != pages_.end() ? successor : std::prev(successor);
    old_page = std::move(page->second);
    pages_.erase(page);
  }
  ByteView suffix = skip_entries_below(get_view(old_page), id);
  scratch_.clear();
  scratch_.append(get_view(old_page).substr(0, old_page.size() - suffix.size()));
  append_entry(scratch_, {id, value});
  if (ByteView next = suffix; !next.empty() && consume_entry(next).id == id) {
    suffix = next;
  } else {
    ++session_count_;
  }
  scratch_.append(suffix);
  entry_bytes_ += scratch_.size() - old_page.size();
  add_pages(scratch_.get_view());
}

void SessionArchive::add_pages(ByteView entries) {
  const std::size_t target_bytes =
      entries.size() > kMaxPageBytes ? kMaxPageBytes * 3 / 4 : kMaxPageBytes;
  while (!entries.empty()) {
    ByteView remainder = entries;
    SessionId last_id = consume_entry(remainder).id;
    for (ByteView next = remainder; !next.empty(); remainder = next) {
      const SessionId id = consume_entry(next).id;
      if (entries.size() - next.size() > target_bytes) {
        break;
      }
      last_id = id;
    }
    pages_.emplace(last_id, Page(entries.begin(), entries.end() - remainder.size()));
    entries = remainder;
  }
}

std::vector<SessionId> SessionArchive::erase_first_page_before(Epoch epoch) {
  std::vector<SessionId> ids;
  if (const auto page = pages_.begin();
      page != pages_.end() && get_opening_epoch(page->first) < epoch) {
    for (ByteView entries = get_view(page->second); !entries.empty();) {
      ids.push_back(consume_entry(entries).id);
    }
    session_count_ -= ids.size();
    entry_bytes_ -= page->second.size();
    pages_.erase(page);
  }
  return ids;
}

}  // namespace tessdb
