#pragma once

#include <boost/circular_buffer.hpp>
#include <optional>
#include <vector>

#include "common/ids.h"

namespace tessdb {

struct RecentCommit {
  std::uint64_t nonce = 0;  // Of the session.
  std::uint64_t epoch_number = 0;
  std::uint32_t generation = 0;
  std::uint32_t sequence = 0;
};

// The epochs of the last commits of one home, in log order. They outlast the replies.
class RecentCommits {
 public:
  static constexpr std::size_t kMaxCount = 32'768;

  void add_commit(const RecentCommit& commit) {
    if (commits_.full() && commits_.size() < kMaxCount) [[unlikely]] {
      commits_.set_capacity(std::max<std::size_t>(64, 2 * commits_.size()));
    }
    commits_.push_back(commit);
  }
  // Has no effect unless the ID is that of the newest commit.
  void remove_newest_commit(const SessionId& session, std::uint32_t sequence) {
    if (!commits_.empty() && has_id(commits_.back(), session, sequence)) {
      commits_.pop_back();
    }
  }
  // Takes time linear in the age of the commit.
  [[nodiscard]] std::optional<Epoch> find_epoch(const SessionId& session,
                                                std::uint32_t sequence) const {
    for (auto commit = commits_.rbegin(); commit != commits_.rend(); ++commit) {
      if (has_id(*commit, session, sequence)) {
        return Epoch{commit->generation, commit->epoch_number};
      }
    }
    return std::nullopt;
  }
  [[nodiscard]] std::vector<RecentCommit> list_commits() const {
    return {commits_.begin(), commits_.end()};
  }

 private:
  static bool has_id(const RecentCommit& commit, const SessionId& session, std::uint32_t sequence) {
    return commit.nonce == session.nonce && commit.sequence == sequence;
  }

  boost::circular_buffer<RecentCommit> commits_;
};

}  // namespace tessdb
