#include "decode/matching/free_edges.h"

#include <algorithm>

namespace seamgrid::matching {
namespace {

struct Branch {
  Vertex vertex;
  uint32_t parent = 0;  ///< Its position.
  uint32_t name = 0;
};

/// Extends a root to all that its free edges reach.
void grow_tree(Graph& graph, std::vector<bool>& is_reached, std::vector<Branch>& tree) {
  for (size_t next = 0; next < tree.size(); next++) {
    const Vertex own = tree[next].vertex;
    for (uint32_t position = own.position; position < own.position + own.rows; position++) {
      Row row;
      graph.read({&position, 1}, &row);
      for (uint32_t lane = 0; lane < row.weights.size(); lane++) {
        if (row.weights[lane] != 0 || lane == kBoundaryLane) continue;
        const Vertex far = graph.vertex_at((16 * position + row.steps[lane]) / 16);
        if (far.rows == 0 || is_reached[far.position]) continue;
        is_reached[far.position] = true;
        tree.push_back({far, own.position, 16 * position + lane});
      }
    }
  }
}

/// By defect: whether an edge of weight 0 may lead from it. Rows are far cheaper to read many at a time.
std::vector<bool> have_free_edges(Graph& graph, std::span<const Vertex> defects) {
  constexpr size_t kAtOnce = 256;
  std::vector<bool> found(defects.size());
  std::vector<uint32_t> positions;
  std::vector<Row> rows;
  for (size_t first = 0; first < defects.size(); first += kAtOnce) {
    const std::span some = defects.subspan(first, std::min(kAtOnce, defects.size() - first));
    positions.clear();
    for (const Vertex defect : some) {
      for (uint32_t row = 0; row < defect.rows; row++) positions.push_back(defect.position + row);
    }
    rows.resize(positions.size());
    graph.read(positions, rows.data());
    const Row* row = rows.data();
    for (size_t i = 0; i < some.size(); i++) {
      uint8_t least = UINT8_MAX;
      for (const Row* const end = row + some[i].rows; row != end; row++) {
        for (const uint8_t weight : row->weights) least = std::min(least, weight);
      }
      found[first + i] = least == 0;
    }
  }
  return found;
}

}  // namespace

std::vector<Vertex> pair_by_free_edges(Graph& graph, std::span<const Vertex> defects,
                                       std::vector<uint32_t>& edges) {
  std::vector<bool> is_odd(graph.positions());
  std::vector<bool> is_reached(graph.positions());
  for (const Vertex defect : defects) is_odd[defect.position] = true;
  std::vector<Vertex> left;
  std::vector<Branch> tree;
  const std::vector<bool> may_join = have_free_edges(graph, defects);
  for (size_t i = 0; const Vertex root : defects) {
    if (!may_join[i++]) {
      left.push_back(root);
      continue;
    }
    if (is_reached[root.position]) continue;
    is_reached[root.position] = true;
    tree.assign(1, {root});
    grow_tree(graph, is_reached, tree);
    for (size_t at = tree.size() - 1; at != 0; at--) {
      if (!is_odd[tree[at].vertex.position]) continue;
      edges.push_back(tree[at].name);
      is_odd[tree[at].parent].flip();
    }
    if (is_odd[root.position]) left.push_back(root);
  }
  return left;
}

}  // namespace seamgrid::matching
