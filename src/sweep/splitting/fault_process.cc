#include "sweep/splitting/fault_process.h"

#include <algorithm>
#include <numeric>

namespace seamgrid::splitting {

FaultProcess::Table::Table(const FaultSpace& space, uint32_t origin_, std::vector<uint32_t> chosen)
    : origin(origin_), mechanisms(std::move(chosen)) {
  const Mechanisms& round = space.tables[origin];
  std::vector<double> rates;
  for (const uint32_t mechanism : mechanisms) {
    mean += rates.emplace_back(round.rates[mechanism]);
    if (rates.back() > 0) least_rate = std::min(least_rate, rates.back());
  }
  if (mean > 0) place = AliasTable(rates);
}

FaultProcess::FaultProcess(const FaultSpace& space) : table_of_(space.table_of) {
  for (const Mechanisms& round : space.tables) {
    std::vector<uint32_t> all(round.all.size());
    std::iota(all.begin(), all.end(), 0);
    tables_.emplace_back(space, tables_.size(), std::move(all));
  }
  add_up();
}

FaultProcess::FaultProcess(const FaultSpace& space, const Faults& faults)
    : tables_(1), table_of_(space.rounds()) {
  std::vector<std::vector<uint32_t>> by_round(space.rounds());
  for (const Fault& fault : faults) by_round[fault.round].push_back(fault.mechanism);
  for (uint32_t round = 0; round < space.rounds(); ++round) {
    // Rounds that share a table keep it in the cache.
    if (tables_.back().origin != space.table_of[round] || tables_.back().mechanisms != by_round[round])
      tables_.emplace_back(space, space.table_of[round], std::move(by_round[round]));
    table_of_[round] = tables_.size() - 1;
  }
  add_up();
}

FaultProcess FaultProcess::only(const FaultSpace& space,
                                const std::function<bool(uint32_t, uint32_t)>& keeps) const {
  FaultProcess part;
  part.table_of_ = table_of_;
  for (const Table& table : tables_) {
    std::vector<uint32_t> kept = table.mechanisms;
    std::erase_if(kept, [&](uint32_t mechanism) { return !keeps(table.origin, mechanism); });
    part.tables_.emplace_back(space, table.origin, std::move(kept));
  }
  part.add_up();
  return part;
}

void FaultProcess::for_each(const std::function<void(uint32_t, uint32_t, uint32_t)>& visit) const {
  for (const Table& table : tables_) {
    for (const uint32_t mechanism : table.mechanisms) visit(table.origin, mechanism, table.rounds);
  }
}

void FaultProcess::add_up() {
  std::vector<double> by_round;
  for (const uint32_t table : table_of_) {
    mean_ += by_round.emplace_back(tables_[table].mean);
    ++tables_[table].rounds;
    mechanisms_ += tables_[table].mechanisms.size();
  }
  if (mean_ > 0) round_ = AliasTable(by_round);
}

bool FaultProcess::has(Fault fault) const {
  return std::ranges::binary_search(tables_[table_of_[fault.round]].mechanisms, fault.mechanism);
}

bool FaultProcess::operator==(const FaultProcess& other) const {
  return std::ranges::equal(table_of_, other.table_of_, [&](uint32_t own, uint32_t theirs) {
    return tables_[own].mechanisms == other.tables_[theirs].mechanisms;
  });
}

Fault FaultProcess::draw(Dice& dice) const {
  const uint64_t word = dice.word();  // Its lowest bits have no say in the round.
  const uint32_t round = round_.draw(word);
  const Table& table = tables_[table_of_[round]];
  return {round, table.mechanisms[table.place.draw(dice.word())], static_cast<uint32_t>(word % (1 << 24))};
}

[[gnu::flatten]] void FaultProcess::draw(uint32_t count, uint8_t source, Dice& dice, Faults& faults) const {
  faults.resize(faults.size() + count);
  Dice local = dice;
  for (Fault& fault : std::span(faults).last(count)) {
    const Fault drawn = draw(local);
    fault = {drawn.round, drawn.mechanism, drawn.rank, source};
  }
  dice = local;
}

}  // namespace seamgrid::splitting
