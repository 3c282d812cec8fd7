#include "decode/reference/forest.h"

#include <algorithm>

namespace seamgrid::reference {

Forest::Forest(Vertex boundary) : boundary_(boundary), at_(boundary + 1) {
  for (Vertex v = 0; v < at_.size(); v++) at_[v].parent = v;
}

Vertex Forest::add_vertex() { return at_.emplace_back(Node{static_cast<uint32_t>(at_.size())}).parent; }

void Forest::add_defect(Vertex v, bool unexplained) {
  at_[v].defects = 1;
  at_[v].unexplained = unexplained;
}

Vertex Forest::root(Vertex v) {
  while (at_[v].parent != v) v = at_[v].parent = at_[at_[v].parent].parent;
  return v;
}

void Forest::merge(const Link& link) {
  const Vertex a = root(link.lower);
  const Vertex b = root(link.upper);
  if (a == b) return;
  at_[a].parent = b;
  at_[b].defects += at_[a].defects;
  for (const Vertex v : {link.lower, link.upper}) {
    at_[v].degree++;
    at_[v].branches ^= branches_.size();
  }
  branches_.push_back(link);
}

std::vector<SlabEdge> Forest::peel() && {
  std::vector<SlabEdge> edges;
  for (const Link& start : branches_) {
    for (Vertex leaf : {start.lower, start.upper}) {
      while (leaf != boundary_ && at_[leaf].degree == 1) {
        const Link& link = branches_[at_[leaf].branches];
        Node& next = at_[link.other(leaf)];
        if (at_[leaf].unexplained && link.round >= 0)
          edges.push_back({static_cast<uint32_t>(link.round), link.edge});
        next.unexplained ^= at_[leaf].unexplained;
        next.branches ^= at_[leaf].branches;
        next.degree--;
        at_[leaf].degree = 0;
        leaf = link.other(leaf);
      }
    }
  }
  std::ranges::sort(edges);
  return edges;
}

}  // namespace seamgrid::reference
