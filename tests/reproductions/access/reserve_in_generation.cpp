// Runs the library's reservation of one sequence value, with the cluster's generation plus OFFSET
// and a durable value that is too high.
// Usage: reserve_in_generation CLUSTER_TOML TABLE COLUMN OFFSET

#include <tessdb/client.h>

#include <cstdio>
#include <cstdlib>

int main(int /*argc*/, char** argv) {
  using namespace tessdb;
  const auto client = *Client::connect(argv[1]);
  const Expression generation = parameter(1);
  const Expression stored_generation = column("generation");
  Program program;
  program.upsert(std::string(argv[2]) + ".$sequences", {std::string(argv[3])})
      .set("last_value", coalesce(column("last_value"), 0) +
                             if_else(stored_generation < generation, std::int64_t{65'536}, 0) +
                             parameter(0))
      .returning({new_column("last_value"), new_column("durable_value")})
      .set("generation", maximum(stored_generation, generation))
      .set("durable_value",
           maximum(column("durable_value"),
                   if_else(stored_generation <= generation, parameter(2), std::nullopt)));
  const std::int64_t claimed_generation =
      std::int64_t{client->get_durable_epoch()->generation} + std::atoi(argv[4]);
  const std::int64_t claimed_durable_value = 1'000'000;
  const auto result =
      client->execute(program, {std::int64_t{1}, claimed_generation, claimed_durable_value},
                      {.waits_for_durability = true});
  std::puts(result.is_ok() ? "ok" : result.get_status().get_message().c_str());
}
