#include "sweep/splitting/shot_graph.h"

namespace seamgrid::splitting {

ShotGraph::ShotGraph(const FaultSpace& space, const FaultSizes& sizes)
    : space_(space), around_(boundary() + 1) {
  const Model& model = space.device.model;
  for (uint32_t round = 0; round < space.rounds(); ++round) {
    const RoundKind& kind = model.kind(round, space.rounds());
    for (uint32_t i = 0; i < kind.detectors; ++i) parts_.push_back(kind.part_of(i));
    first_edge_.push_back(edges_.size());
    for (const Edge& edge : kind.edges) {
      add_edge({.ends = space.ends_of(edge, round),
                .observables = model.observables(edge.observables),
                .weight = edge.weight});
    }
  }
  find_components();
  for (uint32_t round = 0; round < space.rounds(); ++round) {
    const Mechanisms& table = space.of_round(round);
    for (uint32_t i = 0; i < table.all.size(); ++i) {
      if (table.rates[i] > 0 && sizes[space.table_of[round]][i] != FaultSize::kFatal) add_noise({round, i});
    }
  }
}

void ShotGraph::add_edge(const ShotEdge& edge) {
  for (const uint32_t end : edge.ends) around_[end].push_back(edges_.size());
  edges_.push_back(edge);
}

void ShotGraph::find_components() {
  components_.assign(boundary(), boundary());
  std::vector<uint32_t> open;
  const auto reach = [&](uint32_t detector, uint32_t first) {
    if (detector == boundary() || components_[detector] != boundary()) return;
    components_[detector] = first;
    open.push_back(detector);
  };
  for (uint32_t first = 0; first < boundary(); ++first) {
    for (reach(first, first); !open.empty();) {
      const uint32_t here = open.back();
      open.pop_back();
      for (const uint32_t edge : around_[here]) reach(other_end(edges_[edge].ends, here), first);
    }
  }
}

void ShotGraph::add_noise(Fault fault) {
  const Mechanisms& table = space_.of_round(fault.round);
  const std::span targets = table.targets_of(table.all[fault.mechanism]);
  for (const Part part : {Part::kHeralds, Part::kFirst, Part::kSecond}) {
    std::array ends{boundary(), boundary()};
    size_t count = 0;
    for (const uint32_t target : targets) {
      const uint32_t detector = space_.first_detector[fault.round] + target;
      if (parts_[detector] == part) ends[count++ % 2] = detector;
    }
    if (count == 1 || count == 2) add_piece(fault, ends, count == targets.size());
  }
}

void ShotGraph::add_piece(Fault fault, std::array<uint32_t, 2> ends, bool is_whole) {
  const auto is_its_edge = [&](uint32_t edge) { return other_end(edges_[edge].ends, ends[0]) == ends[1]; };
  const bool is_within = ends[1] == boundary() || components_[ends[0]] == components_[ends[1]];
  if (is_whole && is_within && std::ranges::none_of(around_[ends[0]], is_its_edge)) {
    const auto [own, replaced] = space_.of_round(fault.round).all[fault.mechanism].observable_sets;
    if (replaced == 0) add_edge({ends, space_.device.observables(own)});
  }
  const auto rate_of = [&](Fault each) { return space_.of_round(each.round).rates[each.mechanism]; };
  for (const uint32_t place : around_[ends[0]]) {
    if (!is_its_edge(place)) continue;
    ShotEdge& edge = edges_[place];
    if (edge.rate == 0 || rate_of(fault) > rate_of(edge.likeliest)) edge.likeliest = fault;
    edge.rate += rate_of(fault);
    if (space_.heralded[space_.table_of[fault.round]][fault.mechanism]) edge.heralded_rate += rate_of(fault);
  }
}

void ShotGraph::for_each_backer(const std::function<void(size_t, size_t, Weight)>& visit) const {
  for (uint32_t round = 0; round < space_.rounds(); ++round) {
    const RoundKind& kind = space_.device.model.kind(round, space_.rounds());
    for (EdgeIndex edge = 0; edge < kind.first_absent(); ++edge) {
      for (const Backer& backer : kind.backers_of(edge))
        visit(first_edge_[round] + edge, first_edge_[round + backer.round_offset] + backer.edge,
              backer.offer);
    }
  }
}

}  // namespace seamgrid::splitting
