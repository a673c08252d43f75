#pragma once

#include <set>

#include "protocol/view.h"

namespace tessdb {

// The views on which the logs of one worker may depend: its own, and later ones that other workers
// have used. Each message that can change a log names the sender's last one, so a declaration can
// tell whether any remaining record depends on a view that it discards. Not thread-safe.
class ViewDependencies {
 public:
  void install_view(const View& view);

  // Call these before the records that depend on the views enter a log.
  void record_view(ViewNumber number) {
    if (number != last_view_ && number != installed_view_) [[unlikely]] {
      record_views({number});
    }
  }
  void record_views(const std::set<ViewNumber>& numbers);
  // Like record_view, for a message of another partition. Returns false, and records nothing, if
  // the message must be ignored because a declaration has discarded its view.
  [[nodiscard]] bool admit_message(ViewNumber number) {
    return number == last_view_ || admit_other_view(number);
  }

  [[nodiscard]] ViewNumber get_last_view() const { return last_view_; }
  // Omits the predecessors of the installed view.
  [[nodiscard]] const std::set<ViewNumber>& get_views() const { return views_; }
  // Returns true if the fork of the installed generation discards a recorded view.
  [[nodiscard]] bool has_discarded_view() const {
    return !views_.empty() && is_discarded_by_open_fork(*views_.begin());
  }

 private:
  bool admit_other_view(ViewNumber number);
  [[nodiscard]] bool is_discarded_by_open_fork(ViewNumber number) const {
    return is_last_fork_open_ && forks_.back().discards_view(number);
  }

  ViewNumber last_view_;
  ViewNumber installed_view_;
  std::set<ViewNumber> views_;
  std::vector<HistoryFork> forks_;
  bool is_last_fork_open_ = false;
};

}  // namespace tessdb
