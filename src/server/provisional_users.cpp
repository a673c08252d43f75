#include "server/provisional_users.h"

#include <spdlog/spdlog.h>

#include "client/admin_client.h"
#include "common/errors.h"

namespace tessdb {

void ProvisionalUsers::start_fetching() {
  thread_ = std::jthread([this](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "user-fetch");
    if (const Status status = fetch_users(stop); !status.is_ok()) {
      spdlog::warn("cannot fetch the cluster's users: {}", status);
    }
  });
}

void ProvisionalUsers::stop_fetching() {
  const std::lock_guard lock(mutex_);
  thread_.request_stop();
}

Status ProvisionalUsers::fetch_users(const std::stop_token& stop) {
  constexpr Duration kFetchInterval = 200ms;
  constexpr Duration kFetchTimeout = 500ms;
  TESSDB_ASSIGN_OR_RETURN(key, read_cluster_key(config_.security));
  TESSDB_ASSIGN_OR_RETURN(client, AdminClient::create(config_, kClusterKeyUser, key));
  std::vector<NodeId> sources = config_.topology.list_processes();
  std::erase(sources, self_);
  UserDirectory directory;
  for (std::size_t index = 0; !stop.stop_requested(); std::this_thread::sleep_for(kFetchInterval)) {
    const std::string known_digest = directory.get_digest();
    const Result<UserListReply> reply =
        client->list_users(sources[index % sources.size()], known_digest, kFetchTimeout);
    // A process that does not serve may be outdated.
    index += reply.is_ok() && reply->is_serving ? 0 : 1;
    if (const Result<UserDirectory> fetched =
            UserDirectory::parse(reply.is_ok() ? reply->directory : "");
        fetched.is_ok()) {
      directory.merge_directory(*fetched);
    }
    const std::lock_guard lock(mutex_);
    if (!stop.stop_requested() && directory.get_digest() != known_digest) {
      authenticator_.set_users(directory.get_users());
    }
  }
  return {};
}

}  // namespace tessdb
