#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <tuple>
#include <vector>

#include "common/buffer.h"
#include "protocol/session_owner.h"

namespace tessdb {

// Sessions expire in this order.
struct SessionOrder {
  bool operator()(const SessionId& left, const SessionId& right) const {
    return std::tuple(get_opening_epoch(left), left.nonce, left.opening_epoch.generation) <
           std::tuple(get_opening_epoch(right), right.nonce, right.opening_epoch.generation);
  }
};

// An ordered map from session IDs to byte strings that packs neighboring entries into pages. An
// entry takes about 16 bytes beside its value. An operation takes time linear in the size of a
// page.
class SessionArchive {
 public:
  // Returns false to end the iteration. It must not modify the archive.
  using Visitor = absl::FunctionRef<bool(const SessionId&, ByteView value)>;

  [[nodiscard]] std::size_t get_session_count() const { return session_count_; }
  [[nodiscard]] std::size_t get_allocated_bytes() const;

  // The result is valid until the archive changes.
  [[nodiscard]] std::optional<ByteView> find_value(const SessionId& id) const;
  // Visits the entries from `first` on, in order.
  void visit_sessions(const SessionId& first, Visitor visit) const;

  // Precondition: `value` does not point into the archive.
  void put_value(const SessionId& id, ByteView value);
  // Erases the first page if all of its sessions opened before `epoch`, and returns their IDs.
  std::vector<SessionId> erase_first_page_before(Epoch epoch);

 private:
  using Page = std::vector<char>;  // Encoded entries in order.

  void add_pages(ByteView entries);

  absl::btree_map<SessionId, Page, SessionOrder> pages_;  // Keyed by the last session of the page.
  std::size_t session_count_ = 0;
  std::size_t entry_bytes_ = 0;
  Buffer scratch_;
};

}  // namespace tessdb
