#pragma once

#include <filesystem>
#include <functional>
#include <future>

#include "common/time.h"
#include "tessdb/client.h"

namespace tessdb::transfer {

// Calls `attempt` once, or with `follows` until its result is not that of an outage of the cluster.
Status retry_during_outage(bool follows, const std::function<Status()>& attempt);

// Connects like Client::connect, and with `follows` waits for the end of an outage.
Result<std::unique_ptr<Client>> connect_consumer(const std::filesystem::path& config_file,
                                                 const ClientOptions& options, bool follows);

// Reads a subscription for a command. SIGINT and SIGTERM end it between two batches.
class ChangePump {
 public:
  // Precondition: `client` outlives the pump, and has Threading::kInternalThread. That thread
  // decodes the next epochs while the command processes a batch.
  ChangePump(Client& client, std::string name) : client_(client), name_(std::move(name)) {}

  // Unless it `follows`, the pump ends with the epochs of the commits that are acknowledged by now.
  Status open(std::optional<Epoch> position, bool follows);
  [[nodiscard]] Epoch get_position() const { return position_; }
  [[nodiscard]] static bool is_interrupted();
  [[nodiscard]] bool is_finished() const;
  // Without `follows`, fails if a signal has left batches unread, or `has_other_work`.
  Status check_completion(bool has_other_work = false) const;
  // Returns std::nullopt after a signal. A pump that follows also does after an outage's timeout.
  Result<std::optional<ChangeBatch>> read_batch();

  // Returns true if the last acknowledgement is a second old, or the pump has finished.
  [[nodiscard]] bool is_acknowledgement_due() const;
  // A pump that follows only reports an outage, because a later call makes up for this one.
  Status acknowledge_batch(const ChangeBatch& batch);
  // Call it for each batch. It waits for no round trip, which can take longer than an epoch, so one
  // acknowledgement may cover several batches. An error is that of an earlier one.
  Status acknowledge_in_background(const ChangeBatch& batch);
  // Returns an error if a power loss has undone the last acknowledgement, or still can.
  Status wait_for_durable_position();

 private:
  // Returns success, after printing `error`, if the pump outlasts it.
  [[nodiscard]] Status tolerate_outage(const Status& error) const;

  Client& client_;
  std::string name_;
  SubscriptionCursor cursor_;
  Epoch position_;
  std::optional<Epoch> last_epoch_;
  TimePoint acknowledgement_time_;
  std::optional<ChangeBatch> acknowledged_batch_;
  std::future<Status> running_acknowledgement_;
  bool needs_acknowledgement_ = false;
};

}  // namespace tessdb::transfer
