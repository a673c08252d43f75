#include <fmt/format.h>

#include <map>
#include <sstream>

#include "config/config_file.h"
#include "config/quantity.h"
#include "config/toml.h"

namespace tessdb {
namespace {

constexpr std::string_view kClusterTemplate =
    R"(# tessdb cluster configuration. Every process and client reads the same file.
# Relative paths are relative to the directory of this file.

[cluster]
# Data nodes in each group: 2 or 3
replica_count = {}
# Worker threads of each data node
worker_count = {}
# `tessdb cluster init` creates this many partitions for each worker. The cluster can grow by that
# factor. The default is 48 divided by the number of workers, but from 2 to 6.
partitions_per_worker = {}

# The arbitrator holds no rows. It decides which side of a network partition serves, and keeps the
# log while no group is whole. It has one worker, unless it sets worker_count.
# metrics_port (optional) is the HTTP port of the metrics and health endpoints.
# failure_domain (for all processes or none) names a host, rack or zone. The replicas of a group
# need distinct domains, and the arbitrator needs a domain without data nodes.
[arbitrator]
{}
# Data nodes. Nodes 1 to replica_count form group 0, and so on, unless a node sets `group`.
# A node may also set its own worker_count. After a change, run `tessdb cluster reconfigure`.
# Each process listens on port to port + worker_count.)";

std::string quote_string(const std::string& value) {
  std::ostringstream text;
  text << toml::toml_formatter(toml::value(value), toml::format_flags::none);
  return text.str();
}

template <typename Field>
std::string format_value(std::string_view key, const Field& value) {
  if constexpr (std::same_as<Field, std::string>) {
    return quote_string(value);
  } else if constexpr (std::same_as<Field, Duration>) {
    return quote_string(format_duration(value));
  } else {
    return std::integral<Field> && is_size_key(key) ? quote_string(format_byte_count(value))
                                                    : fmt::to_string(value);
  }
}

std::string format_process(const ProcessConfig& process) {
  std::string text =
      fmt::format("host = {}\nport = {}\n", quote_string(process.host), process.port);
  if (process.metrics_port != 0) {
    text += fmt::format("metrics_port = {}\n", process.metrics_port);
  }
  text += fmt::format("data_directory = {}\n", quote_string(process.data_directory));
  if (!process.failure_domain.empty()) {
    text += fmt::format("failure_domain = {}\n", quote_string(process.failure_domain));
  }
  if (process.group) {
    text += fmt::format("group = {}\n", *process.group);
  }
  if (process.worker_count) {
    text += fmt::format("worker_count = {}\n", *process.worker_count);
  }
  return text;
}

template <typename Settings>
std::string format_settings(std::string_view table_name, Settings& settings) {
  std::map<std::string_view, std::string> default_by_key;
  Settings().visit_fields([&](std::string_view key, const auto& field, auto...) {
    default_by_key[key] = format_value(key, field);
  });
  std::string text = fmt::format("\n[{}]\n", table_name);
  settings.visit_fields(
      [&](std::string_view key, const auto& field, std::string_view description, auto...) {
        const std::string value = format_value(key, field);
        text += fmt::format("# {}\n{}{} = {}\n", description,
                            value == default_by_key[key] ? "#" : "", key, value);
      });
  return text;
}

}  // namespace

std::string format_config(const ClusterConfig& config) {
  std::string text =
      fmt::format(kClusterTemplate, config.defaults.replica_count, config.defaults.worker_count,
                  config.get_partitions_per_worker(), format_process(config.processes.front()));
  for (const ProcessConfig& node : std::span(config.processes).subspan(1)) {
    text += fmt::format("\n[[node]]\nid = {}\n{}", node.id, format_process(node));
  }
  ClusterConfig(config).visit_settings_tables([&](std::string_view table_name, auto& settings) {
    text += format_settings(table_name, settings);
  });
  return text;
}

}  // namespace tessdb
