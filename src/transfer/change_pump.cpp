#include "transfer/change_pump.h"

#include <atomic>
#include <csignal>
#include <future>
#include <thread>

#include "common/errors.h"
#include "common/ids.h"
#include "engine/program/subscription_table.h"

namespace tessdb::transfer {
namespace {

std::atomic<bool> has_stop_signal = false;

// A second signal ends the process at once, as when its output blocks.
void install_stop_handler() {
  struct sigaction action {};
  action.sa_handler = [](int /*signal*/) { has_stop_signal = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  for (const int number : {SIGINT, SIGTERM}) {
    sigaction(number, &action, nullptr);
  }
}

// Returns the epoch of the partition that has the subscriptions.
Result<Epoch> fetch_position_epoch(Client& client) {
  Program program;
  program.read(kSubscriptionTable, {0, "", 0});
  const TransactionResult result = client.execute(program);
  return result.is_ok() ? Result<Epoch>(result.get_epoch()) : result.get_status();
}

// Returns an epoch that no acknowledged commit exceeds. A snapshot needs every group, and the
// epochs before an outage can be read without it.
Result<Epoch> fetch_last_commit_epoch(Client& client) {
  ScanQuery query;
  query.program.scan(kSubscriptionTable).skip_unless(false);
  const Result<Epoch> epoch =
      client.scan({query}, [](const ScanPage& /*page*/) { return Status(); });
  return epoch.is_ok() ? epoch : fetch_position_epoch(client);
}

bool is_outage(const Status& status) {
  using enum ErrorCode;
  constexpr std::array kOutageCodes{kUnavailable, kDeadlineExceeded, kOutcomeUnknown, kOverloaded,
                                    kAborted};
  return std::ranges::count(kOutageCodes, status.get_code()) > 0;
}

}  // namespace

Status retry_during_outage(bool follows, const std::function<Status()>& attempt) {
  constexpr Duration kRetryDelay = 1s;
  Status status = attempt();
  for (; follows && is_outage(status); status = attempt()) {
    fmt::print(stderr, "waiting for the cluster: {}\n", status.get_message());
    std::this_thread::sleep_for(kRetryDelay);
  }
  return status;
}

Result<std::unique_ptr<Client>> connect_consumer(const std::filesystem::path& config_file,
                                                 const ClientOptions& options, bool follows) {
  std::unique_ptr<Client> client;
  TESSDB_RETURN_IF_ERROR(retry_during_outage(follows, [&]() -> Status {
    TESSDB_ASSIGN_OR_RETURN(connected, Client::connect(config_file, options));
    client = std::move(connected);
    return {};
  }));
  return client;
}

Status ChangePump::open(std::optional<Epoch> position, bool follows) {
  TESSDB_ASSIGN_OR_RETURN(cursor, client_.open_subscription(name_, position));
  cursor_ = std::move(cursor);
  position_ = cursor_.get_start_epoch();
  if (!follows) {
    TESSDB_ASSIGN_OR_RETURN(epoch, fetch_last_commit_epoch(client_));
    last_epoch_ = epoch;
  }
  acknowledgement_time_ = std::chrono::steady_clock::now();
  install_stop_handler();
  return {};
}

bool ChangePump::is_interrupted() { return has_stop_signal; }

bool ChangePump::is_finished() const {
  return has_stop_signal || (last_epoch_ && position_ >= *last_epoch_);
}

Status ChangePump::check_completion(bool has_other_work) const {
  return last_epoch_ && (position_ < *last_epoch_ || has_other_work) && has_stop_signal
             ? make_error(ErrorCode::kCancelled,
                          "a signal has ended the command at epoch {}, before it was complete",
                          position_)
             : Status();
}

Status ChangePump::tolerate_outage(const Status& error) const {
  if (last_epoch_ || !is_outage(error)) {
    return error;
  }
  fmt::print(stderr, "subscription {} waits at epoch {}: {}\n", name_, position_,
             error.get_message());
  return {};
}

Result<std::optional<ChangeBatch>> ChangePump::read_batch() {
  // After a signal, the callback outlives this call.
  const auto promise = std::make_shared<std::promise<Result<ChangeBatch>>>();
  std::future<Result<ChangeBatch>> future = promise->get_future();
  client_.read_changes_async(
      cursor_, [promise](Result<ChangeBatch> batch) { promise->set_value(std::move(batch)); });
  while (future.wait_for(100ms) != std::future_status::ready) {
    if (has_stop_signal) {
      return std::optional<ChangeBatch>();
    }
  }
  const Result<ChangeBatch> batch = future.get();
  if (!batch.is_ok()) {
    TESSDB_RETURN_IF_ERROR(tolerate_outage(batch.get_status()));
    return std::optional<ChangeBatch>();
  }
  position_ = batch->get_epoch();
  return std::optional(*batch);
}

bool ChangePump::is_acknowledgement_due() const {
  return is_finished() || std::chrono::steady_clock::now() >= acknowledgement_time_ + 1s;
}

Status ChangePump::acknowledge_batch(const ChangeBatch& batch) {
  acknowledgement_time_ = std::chrono::steady_clock::now();
  acknowledged_batch_ = batch;
  const Status status = client_.acknowledge_changes(batch);
  return status.is_ok() ? status : tolerate_outage(status);
}

Status ChangePump::acknowledge_in_background(const ChangeBatch& batch) {
  acknowledged_batch_ = batch;
  needs_acknowledgement_ |= !batch.is_empty() || is_acknowledgement_due();
  if (running_acknowledgement_.valid()) {
    if (running_acknowledgement_.wait_for(0s) != std::future_status::ready) {
      return {};
    }
    const Status status = running_acknowledgement_.get();
    TESSDB_RETURN_IF_ERROR(status.is_ok() ? status : tolerate_outage(status));
  }
  if (std::exchange(needs_acknowledgement_, false)) {
    acknowledgement_time_ = std::chrono::steady_clock::now();
    const auto promise = std::make_shared<std::promise<Status>>();
    running_acknowledgement_ = promise->get_future();
    client_.acknowledge_changes_async(
        batch, [promise](const Status& status) { promise->set_value(status); });
  }
  return {};
}

Status ChangePump::wait_for_durable_position() {
  if (running_acknowledgement_.valid()) {
    running_acknowledgement_.wait();
  }
  if (!acknowledged_batch_) {
    return {};
  }
  // The last acknowledgement may be of an earlier batch, or lost to an outage or a recovery.
  TESSDB_RETURN_IF_ERROR(client_.acknowledge_changes(*acknowledged_batch_));
  TESSDB_ASSIGN_OR_RETURN(epoch, fetch_position_epoch(client_));
  return client_.wait_until_durable(epoch);
}

}  // namespace tessdb::transfer
