#include "cli/placement_report.h"

#include <fmt/format.h>

#include <cmath>

namespace tessdb {
namespace {

using PlacementJson = nlohmann::ordered_json;
using RateMap = std::map<std::string, double>;

PlacementJson list_busiest(const RateMap& rate_by_name) {
  constexpr std::size_t kListedCount = 3;
  PlacementJson list = PlacementJson::array();
  for (const NamedRate& entry : select_highest_rates(rate_by_name, kListedCount)) {
    list.push_back({{"name", entry.name}, {"request_rate", std::llround(entry.request_rate)}});
  }
  return list;
}

}  // namespace

std::optional<ClusterLoad> collect_load(const ClusterStatus& status, const Topology& topology) {
  ClusterLoad load{std::vector<PartitionLoad>(topology.get_partition_count()),
                   std::vector<std::uint64_t>(topology.nodes.size())};
  std::vector<bool> is_reported(load.partitions.size());
  for (const NodeStatus* answer : status.list_answers()) {
    if (topology.has_process(answer->process.node)) {
      load.memory_limits[answer->process.node.value] = answer->load.memory_limit_bytes;
    }
    for (const auto& [partition, partition_load] : answer->load.partitions) {
      if (partition.value < is_reported.size()) {
        load.partitions[partition.value] = partition_load;
        is_reported[partition.value] = true;
      }
    }
  }
  return std::ranges::count(is_reported, false) == 0 ? std::optional(load) : std::nullopt;
}

PendingMoves count_pending_moves(const Topology& topology, const ClusterLoad& load) {
  const Topology final_topology = predict_final_topology(topology, load);
  PendingMoves moves;
  for (PartitionId partition; partition.value < load.partitions.size(); ++partition.value) {
    if (final_topology.get_group(partition) != topology.get_group(partition)) {
      ++moves.partition_count;
      moves.bytes += load.partitions[partition.value].bytes;
    }
  }
  return moves;
}

PlacementJson describe_placement(const ClusterStatus& status) {
  const View* view = status.find_view();
  if (view == nullptr) {
    return {};
  }
  const Topology& topology = view->topology;
  PlacementJson moves = PlacementJson::array();
  for (PartitionId partition; partition.value < topology.partitions.size(); ++partition.value) {
    if (const std::optional<GroupId> target = topology.get_target_group(partition)) {
      moves.push_back({{"partition", partition.value},
                       {"from_group", topology.get_group(partition).value},
                       {"to_group", target->value}});
    }
  }
  RateMap workers;
  RateMap partitions;
  RateMap tables;
  RateMap keys;
  double total_rate = 0;
  std::size_t worker_count = 0;
  for (const NodeStatus* answer : status.list_answers()) {
    const NodeId node = answer->process.node;
    if (!topology.is_member(node)) {
      continue;
    }
    worker_count += topology.get_worker_count(node);
    for (const auto& [partition, load] : answer->load.partitions) {
      if (partition.value < topology.partitions.size()) {
        workers[fmt::format("{}.{}", node, topology.get_worker_index(partition, node))] +=
            load.request_rate;
        partitions[std::to_string(partition.value)] += load.request_rate;
        total_rate += load.request_rate;
      }
    }
    add_rates(answer->load.tables, tables);
    add_rates(answer->load.keys, keys);
  }
  return {{"partition_count", topology.get_partition_count()},
          {"moves", moves},
          {"mean_worker_rate",
           std::llround(total_rate / static_cast<double>(std::max<std::size_t>(worker_count, 1)))},
          {"busiest",
           {{"workers", list_busiest(workers)},
            {"partitions", list_busiest(partitions)},
            {"tables", list_busiest(tables)},
            {"keys", list_busiest(keys)}}}};
}

std::string format_placement(const PlacementJson& placement) {
  std::string text;
  if (placement.is_null()) {
    return text;
  }
  for (const auto& [kind, entries] : placement["busiest"].items()) {
    std::vector<std::string> words;
    for (const PlacementJson& entry : entries) {
      // A key is users' text, so it is quoted and escaped.
      const PlacementJson& name = entry["name"];
      words.push_back(
          fmt::format("{} ({}/s)",
                      kind == "keys" || kind == "tables"
                          ? name.dump(-1, ' ', true, PlacementJson::error_handler_t::replace)
                          : name.get<std::string>(),
                      entry["request_rate"].dump()));
    }
    if (!words.empty()) {
      text += fmt::format("busiest {:<11} {}\n", kind + ":", fmt::join(words, ", "));
    }
  }
  for (const PlacementJson& move : placement["moves"]) {
    text +=
        fmt::format("copying partition {} from group {} to group {}\n", move["partition"].dump(),
                    move["from_group"].dump(), move["to_group"].dump());
  }
  return text.empty() ? text : "\n" + text;
}

}  // namespace tessdb
