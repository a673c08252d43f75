#include "engine/partition/view_dependencies.h"

namespace tessdb {

void ViewDependencies::install_view(const View& view) {
  installed_view_ = view.number;
  forks_ = view.forks;
  is_last_fork_open_ = find_open_fork(view) != nullptr;
  record_views({view.number});
}

void ViewDependencies::record_views(const std::set<ViewNumber>& numbers) {
  views_.insert(numbers.begin(), numbers.end());
  std::erase_if(views_, [&](ViewNumber number) {
    return number < installed_view_ && !is_discarded_by_open_fork(number);
  });
  last_view_ = views_.empty() ? ViewNumber{} : *views_.rbegin();
}

bool ViewDependencies::admit_other_view(ViewNumber number) {
  if (std::ranges::any_of(forks_, [&](const auto& fork) { return fork.discards_view(number); })) {
    return false;
  }
  record_view(number);
  return true;
}

}  // namespace tessdb
