#include "gateway/session/session_settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <charconv>
#include <cmath>

#include "gateway/catalog/sql_table.h"
#include "gateway/protocol/wire.h"
#include "gateway/types/value_format.h"

namespace tessdb::gateway {
namespace {

enum class SettingKind : std::uint8_t {
  kAnyText,
  kFlag,
  kDuration,
  kZoneName,
  kChoice,  // One of the accepted values.
  kFixed,   // Every accepted value is satisfied by the initial one.
};

struct SettingInfo {
  std::string_view name;
  std::string_view initial_value;
  SettingKind kind;
  bool is_reported = false;
  std::string_view accepted_values{};  // In lower case and without spaces, each between bars.
};

using enum SettingKind;

constexpr std::string_view kIsolationLevels =
    "|serializable|repeatableread|readcommitted|readuncommitted|";

// In the order of Setting.
constexpr SettingInfo kSettings[] = {
    {"application_name", "", kAnyText, true},
    {"bytea_output", "hex", kChoice, false, "|hex|escape|"},
    {"check_function_bodies", "on", kFlag},
    {"client_encoding", "UTF8", kFixed, true, "|utf8|utf-8|'utf-8'|unicode|sql_ascii|"},
    {"client_min_messages", "notice", kChoice, false, "|notice|warning|error|"},
    {"DateStyle", "ISO, MDY", kFixed, true, "|iso|iso,mdy|iso,dmy|iso,ymd|"},
    {"default_table_access_method", "heap", kFixed},
    {"default_tablespace", "", kFixed},
    {"default_transaction_isolation", "serializable", kFixed, false, kIsolationLevels},
    {"default_transaction_read_only", "off", kFlag, true},
    {"extra_float_digits", "1", kChoice, false, "|1|2|3|"},
    {"idle_in_transaction_session_timeout", "0", kDuration},
    {"integer_datetimes", "on", kFixed, true},
    {"IntervalStyle", "postgres", kFixed, true, "|postgres|"},
    {"lock_timeout", "0", kDuration},
    {"max_identifier_length", "63", kFixed},
    {"row_security", "on", kFlag},  // No table has a policy.
    {"search_path", "public", kFixed, false, "||public|$user,public|public,pg_catalog|"},
    {"server_encoding", "UTF8", kFixed, true},
    {"server_version", "15.0 (tessdb)", kFixed, true},
    {"server_version_num", "150000", kFixed},
    {"standard_conforming_strings", "on", kFixed, true, "|on|true|"},
    {"statement_timeout", "0", kDuration},
    {"synchronous_commit", "remote_write", kFixed, false, "|off|remote_write|"},
    {"TimeZone", "UTC", kZoneName, true},
    {"transaction_isolation", "serializable", kFixed, false, kIsolationLevels},
    {"transaction_read_only", "off", kFlag},
    {"xmloption", "content", kFixed},
    {"tessdb.autocommit_ddl", "off", kFlag},
    {"tessdb.wait_for_durability", "off", kFlag},
};

// In milliseconds, the largest first.
constexpr std::pair<std::string_view, double> kDurationUnits[] = {
    {"d", 86'400'000}, {"h", 3'600'000}, {"min", 60'000}, {"s", 1000},
    {"ms", 1},         {"", 1},          {"us", 0.001}};

std::optional<std::int64_t> parse_milliseconds(std::string_view word) {
  double number = 0;
  const auto [end, error] = std::from_chars(word.begin(), word.end(), number);
  for (const auto& [unit, size] : kDurationUnits) {
    const double count = std::nearbyint(number * size);
    if (error == std::errc() && unit == std::string_view(end, word.end()) && count >= 0 &&
        count <= INT32_MAX) {
      return count;
    }
  }
  return std::nullopt;
}

// Uses the largest unit that divides the duration.
std::string normalize_duration(const SettingInfo& info, const std::string& word) {
  const std::optional<std::int64_t> count = parse_milliseconds(word);
  if (!count) {
    throw SqlError(sqlstate::kInvalidParameterValue, R"(invalid value for parameter "{}": "{}")",
                   info.name, word);
  }
  const auto& [unit, size] =
      *std::find_if(std::begin(kDurationUnits), std::end(kDurationUnits),
                    [&](const auto& entry) { return std::fmod(*count, entry.second) == 0; });
  return *count == 0 ? "0" : fmt::format("{}{}", *count / static_cast<std::int64_t>(size), unit);
}

std::string normalize_value(const SettingInfo& info, const std::string& value) {
  std::string word = absl::AsciiStrToLower(value);
  std::erase(word, ' ');
  switch (info.kind) {
    case kAnyText:
      return std::string(truncate_identifier(value));
    case kFlag:
      return parse_bool(word) ? "on" : "off";
    case kDuration:
      return normalize_duration(info, word);
    case kZoneName:
      if (const std::optional<NamedTimeZone> zone = find_time_zone(value)) {
        return zone->name;
      }
      throw SqlError(sqlstate::kInvalidParameterValue, R"(invalid value for parameter "{}": "{}")",
                     info.name, value);
    case kChoice:
    case kFixed:
      break;
  }
  if (value != info.initial_value &&
      info.accepted_values.find("|" + word + "|") == std::string_view::npos) {
    throw_unsupported(fmt::format("{} = '{}'", info.name, value));
  }
  return info.kind == kFixed ? std::string(info.initial_value) : word;
}

}  // namespace

SessionSettings::SessionSettings() {
  static_assert(std::size(kSettings) == std::tuple_size_v<decltype(values_)>);
  for (std::size_t index = 0; index < values_.size(); ++index) {
    set_value(static_cast<Setting>(index), std::string(kSettings[index].initial_value),
              Scope::kStartup);
  }
}

Setting SessionSettings::resolve_name(std::string_view name) {
  for (std::size_t index = 0; index < std::size(kSettings); ++index) {
    if (absl::EqualsIgnoreCase(std::string(kSettings[index].name), std::string(name))) {
      return static_cast<Setting>(index);
    }
  }
  throw_unsupported(fmt::format("the configuration parameter \"{}\"", name));
}

std::string_view SessionSettings::get_name(Setting setting) {
  return kSettings[static_cast<std::size_t>(setting)].name;
}

Duration SessionSettings::get_duration(Setting setting) const {
  return std::chrono::milliseconds(parse_milliseconds(get_value(setting)).value());
}

absl::TimeZone SessionSettings::get_time_zone() {
  if (const std::string& name = get_value(Setting::kTimeZone); name != time_zone_.name) {
    time_zone_ = {name, find_time_zone(name).value().zone};
  }
  return time_zone_.zone;
}

void SessionSettings::set_value(Setting setting, const std::string& value, Scope scope) {
  const auto index = static_cast<std::size_t>(setting);
  SettingValues& values = values_[index];
  std::string normalized = normalize_value(kSettings[index], value);
  if (setting == Setting::kReadOnly && (has_run_query_ || has_savepoint_) && is_enabled(setting) &&
      normalized != values.current) {
    throw SqlError(sqlstate::kActiveTransaction,
                   "transaction read-write mode must be set before any query or savepoint");
  }
  values.current = std::move(normalized);
  if (scope >= Scope::kSession) {
    values.after_commit = values.current;
  }
  if (scope == Scope::kStartup) {
    values.after_rollback = values.after_reset = values.current;
  }
  is_changed_in_transaction_ = has_unreported_changes_ = true;
}

std::function<void()> SessionSettings::make_undo_action(Setting setting) {
  SettingValues& values = values_[static_cast<std::size_t>(setting)];
  return [this, &values, current = values.current, after_commit = values.after_commit] {
    values.current = current;
    values.after_commit = after_commit;
    has_unreported_changes_ = true;
  };
}

void SessionSettings::reset_value(Setting setting, Scope scope) {
  set_value(setting, values_[static_cast<std::size_t>(setting)].after_reset, scope);
}

void SessionSettings::reset_all() {
  for (std::size_t index = 0; index < values_.size(); ++index) {
    if (const auto setting = static_cast<Setting>(index); setting != Setting::kReadOnly) {
      reset_value(setting, Scope::kSession);
    }
  }
}

void SessionSettings::restore_values(const SessionSettings& earlier) {
  for (std::size_t index = 0; index < values_.size(); ++index) {
    values_[index].current = earlier.values_[index].current;
    values_[index].after_commit = earlier.values_[index].after_commit;
  }
  has_unreported_changes_ = true;
}

void SessionSettings::restore_access_mode(const SessionSettings& earlier) {
  values_[static_cast<std::size_t>(Setting::kReadOnly)].current =
      earlier.get_value(Setting::kReadOnly);
}

void SessionSettings::end_transaction(bool is_committed) {
  has_run_query_ = false;
  if (!std::exchange(is_changed_in_transaction_, false)) {
    return;
  }
  for (SettingValues& values : values_) {
    values.current = is_committed ? values.after_commit : values.after_rollback;
    values.after_commit = values.after_rollback = values.current;
  }
  values_[static_cast<std::size_t>(Setting::kReadOnly)].current =
      get_value(Setting::kDefaultReadOnly);
  has_unreported_changes_ = true;
}

void SessionSettings::set_date_style(std::string value, Scope scope) {
  const std::optional<PoolMarker::Marker> marker = PoolMarker::remove_marker(value);
  set_value(Setting::kDateStyle, value, scope);
  pool_marker_.record_set(marker.has_value());
  if (marker) {
    set_value(Setting::kWaitForDurability, marker->waits_for_durability ? "on" : "off", scope);
  }
  if (pool_marker_.is_shared()) {
    // The pool learns the session's value only from a report.
    values_[static_cast<std::size_t>(Setting::kDateStyle)].reported.clear();
  }
}

void SessionSettings::append_changes(Buffer& output) {
  for (std::size_t index = 0; has_unreported_changes_ && index < values_.size(); ++index) {
    SettingValues& values = values_[index];
    if (!kSettings[index].is_reported) {
      continue;
    }
    std::string value = values.current;
    if (static_cast<Setting>(index) == Setting::kDateStyle) {
      value += pool_marker_.format_marker(
          {values_[static_cast<std::size_t>(Setting::kWaitForDurability)].after_rollback == "on"});
    }
    if (values.reported != value) {
      WireMessage(output, backend::kParameterStatus)
          .add_string(kSettings[index].name)
          .add_string(value);
      values.reported = std::move(value);
    }
  }
  has_unreported_changes_ = false;
}

}  // namespace tessdb::gateway
