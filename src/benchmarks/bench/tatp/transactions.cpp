#include "benchmarks/bench/tatp/transactions.h"

#include <fmt/core.h>

namespace tessdb::bench::tatp {
namespace {

constexpr ValueType kText = ValueType::kText;

TableSchema make_subscriber_schema() {
  TableSchema schema{.name = "tatp_subscriber",
                     .columns = {{"s_id"}, {"sub_nbr", kText}},
                     .primary_key = {"s_id"},
                     .unique_keys = {{"sub_nbr", {"sub_nbr"}}}};
  for (const std::string_view prefix : {"bit", "hex", "byte2"}) {
    for (int number = 1; number <= 10; ++number) {
      schema.columns.push_back({fmt::format("{}_{}", prefix, number)});
    }
  }
  schema.columns.insert(schema.columns.end(), {{"msc_location"}, {"vlr_location"}});
  return schema;
}

Program make_get_subscriber_data() {
  const Expression s_id = parameter(0);
  Program program;
  program.read("tatp_subscriber", {s_id}).returning_all_columns();
  return program;
}

Program make_get_new_destination() {
  const Expression s_id = parameter(0), sf_type = parameter(1), start_time = parameter(2),
                   end_time = parameter(3);
  Program program;
  const auto facility =
      program.read("tatp_special_facility", {s_id, sf_type}).skip_unless(column("is_active") == 1);
  program.read("tatp_call_forwarding", by_prefix({s_id, sf_type}))
      .skip_unless(facility.get_row_count() == 1 && column("start_time") <= start_time &&
                   end_time < column("end_time"))
      .returning_columns({"numberx"});
  return program;
}

Program make_get_access_data() {
  const Expression s_id = parameter(0), ai_type = parameter(1);
  Program program;
  program.read("tatp_access_info", {s_id, ai_type})
      .returning_columns({"data1", "data2", "data3", "data4"});
  return program;
}

Program make_update_subscriber_data() {
  const Expression s_id = parameter(0), sf_type = parameter(1), bit = parameter(2),
                   data_a = parameter(3);
  Program program;
  program.update("tatp_subscriber", {s_id}).set("bit_1", bit);
  program.update("tatp_special_facility", {s_id, sf_type}).set("data_a", data_a);
  return program;
}

Program make_update_location() {
  const Expression sub_nbr = parameter(0), location = parameter(1);
  Program program;
  program.update("tatp_subscriber", by_unique_key("sub_nbr", {sub_nbr}))
      .set("vlr_location", location)
      .returning_columns({"s_id"});
  return program;
}

Program make_find_subscriber_id() {
  const Expression sub_nbr = parameter(0);
  Program program;
  program.read("tatp_subscriber", by_unique_key("sub_nbr", {sub_nbr})).returning_columns({"s_id"});
  return program;
}

Program make_call_forwarding_change(bool is_insert) {
  const Expression s_id = parameter(0), sub_nbr = parameter(1), sf_type = parameter(2),
                   start_time = parameter(3), end_time = parameter(4), numberx = parameter(5);
  Program program;
  program.read("tatp_subscriber", {s_id}).conflict_unless(column("sub_nbr") == sub_nbr);
  if (!is_insert) {
    program.erase("tatp_call_forwarding", {s_id, sf_type, start_time});
    return program;
  }
  program.read("tatp_special_facility", by_prefix({s_id})).returning_columns({"sf_type"});
  program.read("tatp_special_facility", {s_id, sf_type})
      .abort_unless(row_exists());  // Foreign key.
  program.insert("tatp_call_forwarding", {s_id, sf_type, start_time})
      .set("end_time", end_time)
      .set("numberx", numberx);
  return program;
}

}  // namespace

std::vector<TableSchema> make_schemas() {
  return {
      make_subscriber_schema(),
      {.name = "tatp_access_info",
       .columns = {{"s_id"}, {"ai_type"}, {"data1"}, {"data2"}, {"data3", kText}, {"data4", kText}},
       .primary_key = {"s_id", "ai_type"},
       .partition_key = {"s_id"}},
      {.name = "tatp_special_facility",
       .columns =
           {{"s_id"}, {"sf_type"}, {"is_active"}, {"error_cntrl"}, {"data_a"}, {"data_b", kText}},
       .primary_key = {"s_id", "sf_type"},
       .partition_key = {"s_id"}},
      {.name = "tatp_call_forwarding",
       .columns = {{"s_id"}, {"sf_type"}, {"start_time"}, {"end_time"}, {"numberx", kText}},
       .primary_key = {"s_id", "sf_type", "start_time"},
       .partition_key = {"s_id"}}};
}

Transactions::Transactions()
    : get_subscriber_data(make_get_subscriber_data()),
      get_new_destination(make_get_new_destination()),
      get_access_data(make_get_access_data()),
      update_subscriber_data(make_update_subscriber_data()),
      update_location(make_update_location()),
      find_subscriber_id(make_find_subscriber_id()),
      insert_call_forwarding(make_call_forwarding_change(/*is_insert=*/true)),
      delete_call_forwarding(make_call_forwarding_change(/*is_insert=*/false)) {}

}  // namespace tessdb::bench::tatp
