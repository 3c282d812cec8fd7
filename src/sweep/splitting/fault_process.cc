#include "sweep/splitting/fault_process.h"

#include <algorithm>
#include <numeric>

namespace seamgrid::splitting {

FaultProcess::Table::Table(const Mechanisms& round, std::vector<uint32_t> chosen)
    : mechanisms(std::move(chosen)) {
  std::vector<double> rates;
  for (const uint32_t mechanism : mechanisms) mean += rates.emplace_back(round.rates[mechanism]);
  if (mean > 0) place = AliasTable(rates);
}

FaultProcess::FaultProcess(const FaultSpace& space) : table_of_(space.table_of) {
  for (const Mechanisms& round : space.tables) {
    std::vector<uint32_t> all(round.all.size());
    std::iota(all.begin(), all.end(), 0);
    tables_.emplace_back(round, std::move(all));
  }
  add_up();
}

FaultProcess::FaultProcess(const FaultSpace& space, const Choice& chosen) : table_of_(space.table_of) {
  for (size_t table = 0; table < chosen.size(); ++table) {
    std::vector<uint32_t> listed;
    for (uint32_t i = 0; i < chosen[table].size(); ++i) {
      if (chosen[table][i]) listed.push_back(i);
    }
    tables_.emplace_back(space.tables[table], std::move(listed));
  }
  add_up();
}

FaultProcess::FaultProcess(const FaultSpace& space, const Faults& faults)
    : tables_(1), table_of_(space.rounds()) {
  std::map<uint32_t, std::set<uint32_t>> by_round;
  for (const Fault& fault : faults) by_round[fault.round].insert(fault.mechanism);
  for (const auto& [round, listed] : by_round) {
    table_of_[round] = tables_.size();
    tables_.emplace_back(space.of_round(round), std::vector(listed.begin(), listed.end()));
  }
  add_up();
}

void FaultProcess::add_up() {
  std::vector<double> by_round;
  for (const uint32_t table : table_of_) {
    mean_ += by_round.emplace_back(tables_[table].mean);
    mechanisms_ += tables_[table].mechanisms.size();
  }
  if (mean_ > 0) round_ = AliasTable(by_round);
}

bool FaultProcess::has(Fault fault) const {
  return std::ranges::binary_search(tables_[table_of_[fault.round]].mechanisms, fault.mechanism);
}

Fault FaultProcess::draw(Dice& dice) const {
  const uint32_t round = round_.draw(dice.word());
  const Table& table = tables_[table_of_[round]];
  return {round, table.mechanisms[table.place.draw(dice.word())], static_cast<uint32_t>(dice.word())};
}

}  // namespace seamgrid::splitting
