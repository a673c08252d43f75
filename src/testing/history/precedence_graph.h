#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "testing/history/history.h"

namespace tessdb::history {

// Constraints of the form "a is serialized before b". A serial order exists if it has no cycle.
class PrecedenceGraph {
 public:
  using Vertex = std::uint32_t;

  struct Edge {
    Vertex source = 0;
    Vertex target = 0;
    const char* reason = "";
  };

  struct Interval {
    Vertex vertex = 0;
    Timestamp start_time = 0;
    Timestamp end_time = 0;
  };

  explicit PrecedenceGraph(std::size_t vertex_count)
      : vertex_count_(vertex_count), edges_(vertex_count) {}

  // Ignores an edge from a vertex to itself.
  void add_edge(Edge edge);
  // Orders each vertex before all that start after its end, with a linear number of edges.
  void add_real_time_order(std::vector<Interval> intervals);

  // Returns a short cycle, or nothing if the graph has none.
  [[nodiscard]] std::vector<Edge> find_cycle() const;

 private:
  [[nodiscard]] std::optional<Vertex> find_cyclic_vertex() const;
  [[nodiscard]] std::vector<Edge> find_shortest_cycle(Vertex start) const;

  std::size_t vertex_count_;  // Higher vertices are points in time.
  std::vector<std::vector<Edge>> edges_;
};

}  // namespace tessdb::history
