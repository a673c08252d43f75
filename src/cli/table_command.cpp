#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "cli/user_command.h"
#include "common/errors.h"
#include "transfer/schema_text.h"

namespace tessdb {
namespace {

struct TableOptions {
  TableSchema schema;
  std::vector<std::string> columns;
  std::vector<std::string> unique_keys;
  std::vector<std::string> indexes;
  std::string argument;  // A column, an index or a unique key.
  std::vector<std::string> filters;
  bool restarts_sequences = false;
  bool prints_json = false;
  // Of `drop`, which also changes the users.
  std::string config_path;
  Duration timeout = 60s;
};

Status create_table(Client& client, const TableOptions& options) {
  TableSchema schema = options.schema;
  for (const std::string& text : options.columns) {
    TESSDB_ASSIGN_OR_RETURN(column, transfer::parse_column(text));
    schema.columns.push_back(std::move(column));
  }
  for (const std::string& text : options.unique_keys) {
    schema.unique_keys.push_back(transfer::parse_unique_key(text));
  }
  for (const std::string& text : options.indexes) {
    schema.indexes.push_back(transfer::parse_index(text));
  }
  return client.create_table(std::move(schema));
}

Status add_column(Client& client, const TableOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(column, transfer::parse_column(options.argument));
  return client.add_column(options.schema.name, std::move(column));
}

Status create_index(Client& client, const TableOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(table, client.describe_table(options.schema.name));
  IndexSchema index = transfer::parse_index(options.argument);
  for (const std::string& text : options.filters) {
    TESSDB_ASSIGN_OR_RETURN(filter, transfer::parse_filter(table, text));
    index.predicate = index.predicate.is_empty() ? filter : index.predicate && filter;
  }
  return client.create_index(table.name, std::move(index));
}

Status add_unique_key(Client& client, const TableOptions& options) {
  return client.add_unique_key(options.schema.name, transfer::parse_unique_key(options.argument));
}

Status drop_index(Client& client, const TableOptions& options) {
  return client.drop_index(options.schema.name, options.argument);
}

Status truncate_table(Client& client, const TableOptions& options) {
  return client.truncate_table(options.schema.name, options.restarts_sequences);
}

Status drop_table(const TableOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(
      client, Client::connect(options.config_path, {.default_timeout = options.timeout}));
  TESSDB_RETURN_IF_ERROR(client->drop_table(options.schema.name));
  const Status status =
      remove_table_grants(options.config_path, options.schema.name, options.timeout);
  return status.is_ok() ? status
                        : make_error(status.get_code(),
                                     "the table was dropped, but privileges on it may remain: {}",
                                     status.get_message());
}

nlohmann::ordered_json convert_to_json(const ColumnSchema& column) {
  nlohmann::ordered_json json{{"name", column.name},
                              {"type", to_string(column.get_type())},
                              {"nullable", column.is_nullable},
                              {"default", nullptr}};
  if (const std::optional<std::string> text = transfer::format_default(column)) {
    json["default"] = *text;
  }
  return json;
}

nlohmann::ordered_json convert_to_json(const TableSchema& table) {
  nlohmann::ordered_json json{{"name", table.name},
                              {"columns", nlohmann::json::array()},
                              {"primary_key", table.primary_key},
                              {"partition_key", transfer::get_partition_key(table)},
                              {"unique_keys", nlohmann::json::object()},
                              {"indexes", nlohmann::json::object()},
                              {"being_built", nlohmann::json::array()},
                              {"being_restored", table.restore_id != 0},
                              {"checks", nlohmann::json::array()},
                              {"reference", table.is_reference},
                              {"expiry_column", nullptr}};
  for (const ColumnSchema& column : table.columns) {
    json["columns"].push_back(convert_to_json(column));
  }
  for (const UniqueKeySchema& key : table.unique_keys) {
    json["unique_keys"][key.name] = key.columns;
    if (!key.is_ready) {
      json["being_built"].push_back(key.name);
    }
  }
  for (const IndexSchema& index : table.indexes) {
    json["indexes"][index.name] = {{"columns", index.columns},
                                   {"partial", !index.predicate.is_empty()}};
    if (!index.is_ready) {
      json["being_built"].push_back(index.name);
    }
  }
  for (const CheckSchema& check : table.checks) {
    json["checks"].push_back(check.name);
  }
  if (!table.expiry_column.empty()) {
    json["expiry_column"] = table.expiry_column;
  }
  return json;
}

Status describe_table(Client& client, const TableOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(table, client.describe_table(options.schema.name));
  if (options.prints_json) {
    print_json(convert_to_json(table));
    return {};
  }
  const auto print_line = [](std::string_view label, const auto& value) {
    fmt::print("{:<17}{}\n", label, value);
  };
  const auto format_index = [](const auto& index) {
    return fmt::format("{}={}{}", index.name, fmt::join(index.columns, ","),
                       index.is_ready ? "" : " (being built)");
  };
  print_line(table.is_reference ? "reference table" : "table",
             table.name + (table.restore_id != 0 ? " (being restored)" : ""));
  for (const ColumnSchema& column : table.columns) {
    print_line("column", transfer::format_column(column));
  }
  print_line("primary key", fmt::to_string(fmt::join(table.primary_key, ",")));
  if (!table.is_reference) {
    print_line("partition key", fmt::to_string(fmt::join(transfer::get_partition_key(table), ",")));
  }
  for (const UniqueKeySchema& key : table.unique_keys) {
    print_line("unique key", format_index(key));
  }
  for (const IndexSchema& index : table.indexes) {
    print_line(index.predicate.is_empty() ? "index" : "partial index", format_index(index));
  }
  for (const CheckSchema& check : table.checks) {
    print_line("check", check.name);
  }
  if (!table.expiry_column.empty()) {
    print_line("expiry column", table.expiry_column);
  }
  return {};
}

Status list_tables(Client& client, const TableOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(tables, client.list_tables());
  std::vector<std::string> names(tables.size());
  std::ranges::transform(tables, names.begin(), &TableSchema::name);
  if (options.prints_json) {
    print_json({{"tables", names}});
  } else if (!names.empty()) {
    fmt::print("{}\n", fmt::join(names, "\n"));
  }
  return {};
}

void add_create_options(CLI::App& command, TableOptions& options) {
  command
      .add_option(
          "--column", options.columns,
          "NAME:TYPE[:not-null][=DEFAULT]; TYPE is a name such as int64, text or decimal(12,2)")
      ->required()
      ->allow_extra_args(false);
  add_list_option(command, "--primary-key", options.schema.primary_key,
                  "Columns of the primary key; by default a random ID is added");
  add_list_option(command, "--partition-key", options.schema.partition_key,
                  "Leading primary key columns that determine the partition; by default all");
  command.add_option("--unique-key", options.unique_keys, "[NAME=]COLUMN[,COLUMN...]")
      ->allow_extra_args(false);
  command.add_option("--index", options.indexes, "[NAME=]COLUMN[,COLUMN...]")
      ->allow_extra_args(false);
  command.add_flag("--reference", options.schema.is_reference, "Store all rows in every partition");
  command.add_option("--expiry-column", options.schema.expiry_column,
                     "Timestamp column after whose time a row is deleted");
}

}  // namespace

void add_table_command(CLI::App& app) {
  CLI::App& group = add_command_group(app, "table", "Create, inspect, alter or drop tables");
  const auto options = std::make_shared<TableOptions>();
  CLI::App& create = add_client_command(group, "create", "Create a table", options, create_table);
  CLI::App& describe =
      add_client_command(group, "describe", "Print a table's schema", options, describe_table);
  CLI::App& list = add_client_command(group, "list", "Print the table names", options, list_tables);
  CLI::App& drop = add_command(group, "drop", "Delete a table and its rows",
                               [options] { return drop_table(*options); });
  add_config_option(drop, options->config_path);
  add_timeout_option(drop, options->timeout);
  CLI::App& alter =
      add_client_command(group, "add-column", "Add a column to a table", options, add_column);
  CLI::App& truncate =
      add_client_command(group, "truncate", "Delete all rows of a table", options, truncate_table);
  CLI::App& index =
      add_client_command(group, "create-index", "Build an ordered index", options, create_index);
  CLI::App& unique_key =
      add_client_command(group, "add-unique-key", "Build a unique key", options, add_unique_key);
  CLI::App& index_removal =
      add_client_command(group, "drop-index", "Drop an index or a unique key", options, drop_index);
  for (CLI::App* command :
       {&create, &describe, &drop, &alter, &truncate, &index, &unique_key, &index_removal}) {
    command->add_option("TABLE", options->schema.name, "Table name")->required();
  }
  add_create_options(create, *options);
  add_json_flag(describe, options->prints_json);
  add_json_flag(list, options->prints_json);
  truncate.add_flag("--restart-sequences", options->restarts_sequences, "Start them at 1 again");
  for (CLI::App* command : {&index, &unique_key}) {
    command->add_option("COLUMNS", options->argument, "[NAME=]COLUMN[,COLUMN...]")->required();
  }
  index.add_option("--where", options->filters, "Index only the rows that pass every filter")
      ->allow_extra_args(false);
  index_removal.add_option("NAME", options->argument, "Name of the index or key")->required();
  alter.add_option("COLUMN", options->argument, "NAME:TYPE[:not-null][=DEFAULT]")->required();
}

}  // namespace tessdb
