#pragma once

#include <array>
#include <functional>
#include <string>

#include "common/buffer.h"
#include "common/time.h"
#include "gateway/session/pool_marker.h"
#include "gateway/types/time_zone.h"

namespace tessdb::gateway {

enum class Setting : std::uint8_t {
  kApplicationName,
  kByteaOutput,
  kCheckFunctionBodies,
  kClientEncoding,
  kClientMinMessages,
  kDateStyle,
  kDefaultAccessMethod,
  kDefaultTablespace,
  kDefaultIsolation,
  kDefaultReadOnly,
  kExtraFloatDigits,
  kIdleTransactionTimeout,
  kIntegerDatetimes,
  kIntervalStyle,
  kLockTimeout,
  kMaxIdentifierLength,
  kRowSecurity,
  kSearchPath,
  kServerEncoding,
  kServerVersion,
  kServerVersionNumber,
  kStandardConformingStrings,
  kStatementTimeout,
  kSynchronousCommit,
  kTimeZone,
  kIsolation,
  kReadOnly,
  kXmlOption,
  kAutocommitDdl,
  kWaitForDurability,
};

// The values of SET and SHOW. As in PostgreSQL, a rollback undoes changes. Errors throw SqlError.
class SessionSettings {
 public:
  enum class Scope : std::uint8_t { kTransaction, kSession, kStartup };

  SessionSettings();

  static Setting resolve_name(std::string_view name);
  static std::string_view get_name(Setting setting);

  [[nodiscard]] const std::string& get_value(Setting setting) const {
    return values_[static_cast<std::size_t>(setting)].current;
  }
  [[nodiscard]] bool is_enabled(Setting setting) const { return get_value(setting) == "on"; }
  [[nodiscard]] Duration get_duration(Setting setting) const;
  absl::TimeZone get_time_zone();

  void set_value(Setting setting, const std::string& value, Scope scope);
  // Returns a function that restores the present value within the current transaction.
  std::function<void()> make_undo_action(Setting setting);
  void reset_value(Setting setting, Scope scope);
  // Leaves the mode of the current transaction as it is.
  void reset_all();
  // From now on, a read-only transaction stays read-only.
  void begin_query() { has_run_query_ = true; }
  // It also stays read-only while a savepoint is open.
  void set_has_savepoint(bool has_savepoint) { has_savepoint_ = has_savepoint; }
  // For both, `earlier` is a copy from the current transaction.
  void restore_values(const SessionSettings& earlier);
  void restore_access_mode(const SessionSettings& earlier);
  void end_transaction(bool is_committed);

  // Sets a DateStyle that may come from a pool, with the durability that its marker names.
  void set_date_style(std::string value, Scope scope);
  [[nodiscard]] const PoolMarker& get_pool_marker() const { return pool_marker_; }
  void mark_client() { has_unreported_changes_ |= pool_marker_.mark_client(); }
  void clear_client_mark() { pool_marker_.clear_mark(); }

  // Appends a ParameterStatus message for each reported setting that changed since the last call.
  void append_changes(Buffer& output);

 private:
  struct SettingValues {
    std::string current;
    std::string after_commit;
    std::string after_rollback;
    std::string after_reset;
    std::string reported;
  };

  std::array<SettingValues, static_cast<std::size_t>(Setting::kWaitForDurability) + 1> values_;
  PoolMarker pool_marker_;
  NamedTimeZone time_zone_;  // Caches the result of get_time_zone.
  bool has_run_query_ = false;
  bool has_savepoint_ = false;
  bool is_changed_in_transaction_ = false;
  bool has_unreported_changes_ = true;
};

}  // namespace tessdb::gateway
