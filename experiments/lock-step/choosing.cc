#include "grid/lock_step/choosing.h"

#include <algorithm>

namespace seamgrid {

Choosing::Choosing(Region& region) : region_(region), sets_(region.nodes.size()) {
  for (const Region::Node& node : region.nodes) fragments_.push_back({label_of(node.vertex)});
  fragments_[kBoundaryNode].label = 0;
  for (FilledEdge& edge : region.edges) {
    if (region.is_cut(edge)) {
      cut_edge_at_[edge.turn.edge] = cut_edges_.size();
      cut_edges_.push_back({&edge, {edge.turn.edge}});
    } else if (edge.in_forest) {
      take(edge);
    }
  }
}

void Choosing::take(FilledEdge& edge) {
  edge.in_forest = true;
  const Label label = std::min(fragment(edge.near).label, fragment(edge.far).label);
  fragments_[sets_.join(edge.near, edge.far)].label = label;
}

void Choosing::take_sure_edges() {
  // A fragment is in doubt once it may have an earlier edge out, in another box.
  std::vector<bool> in_doubt(region_.nodes.size());
  in_doubt[kBoundaryNode] = true;
  std::vector<FilledEdge*> by_turn;
  for (FilledEdge& edge : region_.edges) {
    if (!edge.in_forest) by_turn.push_back(&edge);
    if (edge.in_forest && region_.is_cut(edge)) in_doubt[sets_.root(edge.near)] = true;
  }
  std::ranges::sort(by_turn, {}, &FilledEdge::turn);
  for (FilledEdge* edge : by_turn) {
    const NodeIndex near = sets_.root(edge->near);
    const NodeIndex far = sets_.root(edge->far);
    if (region_.is_cut(*edge)) {
      in_doubt[near] = true;
    } else if (near != far && in_doubt[near] && in_doubt[far]) {
      undecided_.push_back(edge);
    } else if (near != far) {
      take(*edge);
      in_doubt[sets_.root(near)] = in_doubt[near] || in_doubt[far];
    }
  }
}

void Choosing::find_earliest() {
  any_way_out_ = false;
  for (Fragment& each : fragments_) each.earliest = {};
  // The boundary's fragment is in many boxes that are not neighbours, so it leaves the choice to the others.
  const auto offer = [&](NodeIndex node, const Turn& turn) {
    if (fragment(node).label == 0) return;
    fragment(node).earliest = std::min(fragment(node).earliest, turn);
    any_way_out_ = true;
  };
  std::erase_if(undecided_,
                [&](FilledEdge* edge) { return fragment(edge->near).label == fragment(edge->far).label; });
  for (const FilledEdge* edge : undecided_) {
    offer(edge->near, edge->turn);
    offer(edge->far, edge->turn);
  }
  for (CutEdge& cut : cut_edges_) {
    cut.told.earliest = {};
    if (cut.edge->in_forest || cut.useless) continue;
    cut.useless = cut.far_label == fragment(cut.edge->near).label;
    if (!cut.useless) offer(cut.edge->near, cut.edge->turn);
  }
}

void Choosing::take_earliest() {
  const auto is_earliest = [&](NodeIndex node, const FilledEdge* edge) {
    return fragment(node).earliest == edge->turn;
  };
  for (const CutEdge& cut : cut_edges_) cut.edge->in_forest |= is_earliest(cut.edge->near, cut.edge);
  for (FilledEdge* edge : undecided_)
    edge->in_forest = is_earliest(edge->near, edge) || is_earliest(edge->far, edge);
  for (FilledEdge* edge : undecided_) {
    if (edge->in_forest) take(*edge);
  }
  for (const CutEdge& cut : cut_edges_) {
    Label& label = fragment(cut.edge->near).label;
    if (cut.edge->in_forest) label = std::min(label, cut.far_label);
  }
}

void Choosing::receive(BoxIndex /*from*/, MessageReader message) {
  while (!message.at_end()) {
    const auto news = message.get<News>();
    CutEdge& cut = cut_edges_[cut_edge_at_.at(news.edge)];
    cut.far_label = std::min(cut.far_label, news.label);
    if (news.in_forest != 0) {
      cut.edge->in_forest = true;
      cut.told.in_forest = 1;
    }
    if (!cut.edge->in_forest) continue;
    Fragment& near = fragment(cut.edge->near);
    near.label = std::min(near.label, cut.far_label);
    near.earliest = std::min(near.earliest, news.earliest);
    cut.told.label = std::min(cut.told.label, news.label);
    cut.told.earliest = std::min(cut.told.earliest, news.earliest);
  }
}

bool Choosing::work(Kernel& /*kernel*/, Mail& mail) {
  for (CutEdge& cut : cut_edges_) {
    if (cut.useless) continue;
    News news = cut.told;
    news.in_forest = cut.edge->in_forest;
    if (phase_ == Phase::kLabels) news.label = fragment(cut.edge->near).label;
    if (phase_ == Phase::kEarliest && cut.edge->in_forest) news.earliest = fragment(cut.edge->near).earliest;
    if (news != cut.told) put(mail[region_.far_owner(*cut.edge)], cut.told = news);
  }
  return false;
}

Flags Choosing::flags() { return any_way_out_ ? 1 : 0; }

bool Choosing::next_phase(Flags flags) {
  if (phase_ == Phase::kLabels) {
    find_earliest();
    phase_ = Phase::kEarliest;
    return true;
  }
  if (phase_ == Phase::kEarliest && flags == 0) return false;
  phase_ == Phase::kEntries ? take_sure_edges() : take_earliest();
  phase_ = Phase::kLabels;
  return true;
}

}  // namespace seamgrid
