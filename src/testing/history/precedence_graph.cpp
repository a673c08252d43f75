#include "testing/history/precedence_graph.h"

#include <algorithm>
#include <deque>

namespace tessdb::history {

void PrecedenceGraph::add_edge(Edge edge) {
  if (edge.source != edge.target) {
    edges_[edge.source].push_back(edge);
  }
}

void PrecedenceGraph::add_real_time_order(std::vector<Interval> intervals) {
  constexpr const char* kReason = "ended before the start of";
  std::stable_sort(intervals.begin(), intervals.end(),
                   [](const Interval& a, const Interval& b) { return a.end_time < b.end_time; });
  const auto first_time_vertex = static_cast<Vertex>(edges_.size());
  edges_.resize(edges_.size() + intervals.size());
  for (Vertex index = 0; index < intervals.size(); ++index) {
    const Interval& interval = intervals[index];
    add_edge({interval.vertex, first_time_vertex + index, kReason});
    if (index > 0) {
      add_edge({first_time_vertex + index - 1, first_time_vertex + index, kReason});
    }
    const auto has_ended = [&](const Interval& other) {
      return other.end_time < interval.start_time;
    };
    const auto ended_count = static_cast<Vertex>(
        std::partition_point(intervals.begin(), intervals.end(), has_ended) - intervals.begin());
    if (ended_count > 0) {
      add_edge({first_time_vertex + ended_count - 1, interval.vertex, kReason});
    }
  }
}

std::vector<PrecedenceGraph::Edge> PrecedenceGraph::find_cycle() const {
  const std::optional<Vertex> start = find_cyclic_vertex();
  if (!start) {
    return {};
  }
  std::vector<Edge> cycle = find_shortest_cycle(*start);
  std::erase_if(cycle, [this](const Edge& edge) { return edge.source >= vertex_count_; });
  for (std::size_t index = 0; index < cycle.size(); ++index) {
    cycle[index].target = cycle[(index + 1) % cycle.size()].source;
  }
  return cycle;
}

std::optional<PrecedenceGraph::Vertex> PrecedenceGraph::find_cyclic_vertex() const {
  std::vector<std::uint32_t> visited_edge_counts(edges_.size());
  std::vector<bool> is_on_path(edges_.size());
  std::vector<Vertex> path;
  for (Vertex root = 0; root < edges_.size(); ++root) {
    path.push_back(root);
    while (!path.empty()) {
      const Vertex vertex = path.back();
      is_on_path[vertex] = visited_edge_counts[vertex] < edges_[vertex].size();
      if (!is_on_path[vertex]) {
        path.pop_back();
        continue;
      }
      path.push_back(edges_[vertex][visited_edge_counts[vertex]++].target);
      if (is_on_path[path.back()]) {
        return path.back();
      }
    }
  }
  return std::nullopt;
}

std::vector<PrecedenceGraph::Edge> PrecedenceGraph::find_shortest_cycle(Vertex start) const {
  std::vector<const Edge*> incoming_edges(edges_.size());
  for (std::deque<Vertex> queue{start}; incoming_edges[start] == nullptr; queue.pop_front()) {
    for (const Edge& edge : edges_[queue.front()]) {
      if (incoming_edges[edge.target] == nullptr) {
        incoming_edges[edge.target] = &edge;
        queue.push_back(edge.target);
      }
    }
  }
  std::vector<Edge> cycle{*incoming_edges[start]};
  while (cycle.back().source != start) {
    cycle.push_back(*incoming_edges[cycle.back().source]);
  }
  std::reverse(cycle.begin(), cycle.end());
  return cycle;
}

}  // namespace tessdb::history
