#include <algorithm>

#include "common/errors.h"
#include "config/config_file.h"
#include "config/table_reader.h"
#include "config/text_file.h"
#include "config/validation.h"

namespace tessdb {
namespace {

// A value that is not valid TOML is taken as a string, so that 50ms needs no quotes in a shell.
Status apply_override(std::string_view assignment, toml::table& root) {
  const std::size_t dot_index = assignment.find('.');
  const std::size_t equals_index = assignment.find('=');
  toml::table* table = nullptr;
  if (equals_index != std::string_view::npos && dot_index < equals_index) {
    table = root.emplace<toml::table>(assignment.substr(0, dot_index)).first->second.as_table();
  }
  if (table == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "setting is \"{}\"; expected table.key=value",
                      assignment);
  }
  const std::string_view key = assignment.substr(dot_index + 1, equals_index - dot_index - 1);
  const std::string value(assignment.substr(equals_index + 1));
  if (const toml::parse_result parsed = toml::parse("value = " + value)) {
    table->insert_or_assign(key, parsed["value"]);
  } else {
    table->insert_or_assign(key, value);
  }
  return {};
}

// Reads the keys that data nodes and the arbitrator have in common.
Status read_process(TableReader& reader, ProcessConfig& process) {
  for (const std::string_view key : {"host", "port", "data_directory"}) {
    reader.require_key(key);
  }
  reader.read_field("host", process.host);
  reader.read_field("port", process.port);
  reader.read_field("metrics_port", process.metrics_port);
  reader.read_field("data_directory", process.data_directory);
  reader.read_field("failure_domain", process.failure_domain);
  if (reader.find_value("worker_count") != nullptr) {
    reader.read_field("worker_count", process.worker_count.emplace());
  }
  return reader.finish();
}

Status read_nodes(const toml::node& tables, std::vector<ProcessConfig>& processes) {
  if (!tables.is_array_of_tables()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "node is not an array of tables; expected one [[node]] for each data node");
  }
  for (const toml::node& table : *tables.as_array()) {
    TableReader reader(&table, "node");
    ProcessConfig& process = processes.emplace_back();
    reader.require_key("id");
    reader.read_field("id", process.id.value);
    if (reader.find_value("group") != nullptr) {
      reader.read_field("group", process.group.emplace(), ZeroAllowed::kYes);
    }
    if (const Status status = read_process(reader, process); !status.is_ok()) {
      return make_error(status.get_code(), "table at line {}: {}", table.source().begin.line,
                        status.get_message());
    }
  }
  std::stable_sort(processes.begin(), processes.end(),
                   [](const auto& left, const auto& right) { return left.id < right.id; });
  return {};
}

template <typename Settings>
Status read_settings(const toml::table& root, const std::string& table_name, Settings& settings) {
  TableReader reader(root.get(table_name), table_name);
  settings.visit_fields([&](std::string_view key, auto& field, std::string_view, auto... flags) {
    reader.read_field(key, field, flags...);
  });
  TESSDB_RETURN_IF_ERROR(reader.finish());
  if constexpr (requires { settings.validate(); }) {
    return settings.validate();
  }
  return {};
}

Status check_table_names(const toml::table& root) {
  TableReader reader(&root, "");
  for (const std::string_view table_name : {"cluster", "arbitrator", "node"}) {
    reader.find_value(table_name);
  }
  reader.require_key("arbitrator");
  reader.require_key("node");
  ClusterConfig().visit_settings_tables(
      [&](std::string_view table_name, auto&) { reader.find_value(table_name); });
  return reader.finish();
}

Result<ClusterConfig> read_config(const toml::table& root) {
  TESSDB_RETURN_IF_ERROR(check_table_names(root));
  ClusterConfig config;
  TableReader cluster_reader(root.get("cluster"), "cluster");
  cluster_reader.read_field("replica_count", config.defaults.replica_count);
  cluster_reader.read_field("worker_count", config.defaults.worker_count);
  if (cluster_reader.find_value("partitions_per_worker") != nullptr) {
    cluster_reader.read_field("partitions_per_worker",
                              config.defaults.partitions_per_worker.emplace());
  }
  TESSDB_RETURN_IF_ERROR(cluster_reader.finish());

  TableReader arbitrator_reader(root.get("arbitrator"), "arbitrator");
  TESSDB_RETURN_IF_ERROR(read_process(arbitrator_reader, config.processes.emplace_back()));
  TESSDB_RETURN_IF_ERROR(read_nodes(*root.get("node"), config.processes));
  Status status = build_topology(config);
  config.visit_settings_tables([&](const std::string& table_name, auto& settings) {
    if (status.is_ok()) {
      status = read_settings(root, table_name, settings);
    }
  });
  TESSDB_RETURN_IF_ERROR(std::move(status));
  return config;
}

bool has_content(const std::filesystem::path& path) {
  std::error_code error;
  return !std::filesystem::is_empty(path, error) && !error;
}

Status resolve_paths(const std::filesystem::path& base_directory, ClusterConfig& config) {
  Status status;
  const auto resolve_path = [&](std::string& path) {
    const std::string resolved = normalize_path(base_directory / path);
    // Releases up to 0.3.0 removed ".." as text, which differs after a symbolic link.
    if (const std::string former = (base_directory / path).lexically_normal();
        former != resolved && has_content(former) && !has_content(resolved)) {
      status = make_error(ErrorCode::kFailedPrecondition,
                          "\"{}\" is {}, which is empty or missing, but an earlier release has "
                          "used {}; set the absolute path",
                          path, resolved, former);
    }
    path = resolved;
  };
  for (ProcessConfig& process : config.processes) {
    resolve_path(process.data_directory);
  }
  config.visit_settings_tables([&](std::string_view, auto& settings) {
    settings.visit_fields([&]<typename Field>(std::string_view key, Field& field, auto...) {
      if constexpr (std::same_as<Field, std::string>) {
        if (!field.empty() && (key.ends_with("_directory") || key.ends_with("_file"))) {
          resolve_path(field);
        }
      }
    });
  });
  return status;
}

}  // namespace

Result<ClusterConfig> parse_config(std::string_view text, std::span<const std::string> overrides) {
  toml::parse_result parsed = toml::parse(text);
  if (!parsed) {
    const toml::source_position position = parsed.error().source().begin;
    return make_error(ErrorCode::kInvalidArgument, "line {}, column {}: {}", position.line,
                      position.column, parsed.error().description());
  }
  for (const std::string& assignment : overrides) {
    TESSDB_RETURN_IF_ERROR(apply_override(assignment, parsed.table()));
  }
  return read_config(parsed.table());
}

Result<ClusterConfig> load_config(const std::filesystem::path& path) {
  TESSDB_ASSIGN_OR_RETURN(text, read_text_file(path));
  Result<ClusterConfig> config = parse_config(text);
  if (!config.is_ok()) {
    return make_error(config.get_code(), "{}: {}", path.string(),
                      config.get_status().get_message());
  }
  TESSDB_RETURN_IF_ERROR(resolve_paths(std::filesystem::absolute(path).parent_path(), *config));
  return config;
}

}  // namespace tessdb
