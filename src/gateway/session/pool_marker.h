#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace tessdb::gateway {

// Tells whether a connection pool has given the session to another client.
//
// PgBouncer remembers the last DateStyle that was reported to each client and by each session.
// Before it joins two whose values differ, it sets the client's value in the session. So a session
// that has state of a client appends a marker to the reported value, and sees each change of its
// client. Drivers read only the start of the value. See journal/pooled_sessions.md.
class PoolMarker {
 public:
  // What a value of DateStyle says about the client that sets it.
  struct Marker {
    bool waits_for_durability = false;
  };

  // Removes the marker from `date_style`, if it has one.
  static std::optional<Marker> remove_marker(std::string& date_style);

  // Call it when the session gets state that another client must not take for its own. Returns true
  // if that changes the marker.
  bool mark_client();
  // Call it for each SET of DateStyle. Only a pool sets a value that `has_marker`.
  void record_set(bool has_marker);
  // For DISCARD ALL, after which the session has no such state.
  void clear_mark() { token_.clear(); }

  // Returns true if the client may change after each transaction without a SET.
  [[nodiscard]] bool is_shared() const { return is_shared_; }
  // Returns the text that follows the reported DateStyle.
  [[nodiscard]] std::string format_marker(Marker marker) const;

 private:
  std::string token_;  // No other session, and no earlier client of this one, has the same.
  bool is_shared_ = false;
};

}  // namespace tessdb::gateway
