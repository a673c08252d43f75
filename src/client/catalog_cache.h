#pragma once

#include <map>
#include <vector>

#include "client/dispatcher.h"
#include "engine/program/catalog.h"
#include "engine/program/compiled_program.h"

namespace tessdb {

// The client's copy of the catalog.
class CatalogCache {
 public:
  CatalogCache(ClientContext& context, Dispatcher& dispatcher)
      : context_(context), dispatcher_(dispatcher) {}

  // Returns false until the catalog is fetched in the current generation. A cluster recovery can
  // undo schema changes, after which the same version denotes another catalog.
  [[nodiscard]] bool is_valid() const {
    return revision_ != 0 && fetch_epoch_.generation >= context_.latest_epoch.generation;
  }
  // The next fetch replaces the catalog, whatever its version.
  void invalidate_catalog() { fetch_epoch_ = {}; }
  [[nodiscard]] const Catalog& get_catalog() const { return catalog_; }
  // Increases whenever the catalog is replaced.
  [[nodiscard]] std::uint32_t get_revision() const { return revision_; }

  // Compiles an encoded Program. A staged table has uncommitted rows, so it fails with
  // kUnknownTable for one, unless this client stages tables itself.
  [[nodiscard]] Result<std::shared_ptr<const CompiledProgram>> compile_program(
      ByteView encoded_program) const;
  void allow_staged_tables() { allows_staged_tables_ = true; }

  // Updates the catalog with every schema change that is acknowledged by now.
  // A `timeout` of zero selects the default.
  void fetch_catalog(TargetPartition partition, StatusCallback callback, Duration timeout = {});
  // Like fetch_catalog, but waiting requests share fetches. Ends with the handle_catalog_refresh or
  // the handle_failure of `request`, whose target names the partition to ask.
  void wait_for_refresh(Request& request);
  // For a call of several requests that a schema change has restarted, `age` after it began. The
  // cluster delays the next change by that long, so repeated changes do not starve the call.
  void delay_schema_changes(Duration age);

 private:
  void submit_fetch(const RequestTarget& target, StatusCallback callback);
  void fetch_for_waiters(TargetPartition partition);
  void resume_waiters(TargetPartition partition, const std::vector<RequestId>& waiters,
                      const Status& status);
  Status install_catalog(const CatalogReply& reply);

  ClientContext& context_;
  Dispatcher& dispatcher_;
  Catalog catalog_;
  Epoch fetch_epoch_;
  std::uint32_t revision_ = 0;
  bool allows_staged_tables_ = false;
  TimePoint change_delay_end_ = TimePoint::min();  // Of the last delay_schema_changes.
  // For each partition with a fetch in progress, the requests that wait for the next fetch.
  std::map<TargetPartition, std::vector<RequestId>> next_waiters_;
};

}  // namespace tessdb
