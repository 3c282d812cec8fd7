#include "sweep/ranges/prefix_count.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "sweep/ranges/narrowing.h"
#include "sweep/results/point.h"

namespace seamgrid {

PrefixCount::PrefixCount(const ShotSource& source, std::vector<StopRules> rules, const Tally& earlier,
                         size_t kept_failed_shots)
    : source_(source),
      rules_(std::move(rules)),
      kept_failed_shots_(kept_failed_shots),
      earlier_errors_(earlier.errors) {
  for (auto& [max_shots, max_errors] : rules_) {
    if (max_shots) *max_shots -= std::min(*max_shots, earlier.shots);
    if (max_errors) *max_errors -= std::min(*max_errors, earlier.errors);
  }
}

uint64_t PrefixCount::end() const {
  uint64_t end = count_.shots;
  for (const auto& [max_shots, max_errors] : rules_) {
    if (count_.errors < max_errors.value_or(UINT64_MAX)) end = std::max(end, max_shots.value_or(UINT64_MAX));
  }
  return end;
}

double PrefixCount::worth() const { return worth_of_more_shots(earlier_errors_ + count_.errors); }

double PrefixCount::shots_left() const {
  const auto shots = static_cast<double>(count_.shots);
  double end = shots;
  for (const auto& [max_shots, max_errors] : rules_) {
    double by_errors = INFINITY;
    if (max_errors && (count_.errors != 0 || *max_errors == 0))
      by_errors =
          shots * static_cast<double>(*max_errors) / std::max(static_cast<double>(count_.errors), 1.0);
    end = std::max(end, std::min(by_errors, max_shots ? static_cast<double>(*max_shots) : INFINITY));
  }
  return end - shots;
}

std::optional<uint64_t> PrefixCount::errors_left() const {
  std::optional<uint64_t> left;
  for (const auto& [max_shots, max_errors] : rules_) {
    if (max_errors > count_.errors) left = std::min(left.value_or(UINT64_MAX), *max_errors - count_.errors);
  }
  return left;
}

void PrefixCount::add(const RangeOutcome& outcome) {
  SG_CHECK(outcome.range.first == count_.shots);
  const Model& model = source_.device->model;
  const size_t words = observable_words(model);
  for (size_t i = 0; i < outcome.failed.size() && outcome.failed[i] < end(); ++i) {
    count_.shots = outcome.failed[i] + 1;
    count_.add_error(std::span(outcome.mistakes).subspan(i * words, words), model.observable_count());
    if (count_.failed_shots.size() < kept_failed_shots_)
      count_.failed_shots.push_back(source_.start_of(outcome.failed[i]));
  }
  count_.shots = std::min(outcome.range.first + outcome.range.shots, end());
  const uint64_t discards =
      std::ranges::lower_bound(outcome.discarded, count_.shots) - outcome.discarded.begin();
  count_.discards += discards;
  count_rivals(outcome, count_.shots - outcome.range.first - discards, discards);
  for (uint64_t i = 0, shot = outcome.range.first; i < outcome.least_gaps.size() && shot < count_.shots;
       ++i, ++shot) {
    if (std::ranges::binary_search(outcome.discarded, shot)) continue;
    count_.add_to_gap_bin(gap_bin(outcome.least_gaps[i]),
                          {1, std::ranges::binary_search(outcome.failed, shot) ? 1U : 0U});
  }
}

void PrefixCount::count_rivals(const RangeOutcome& outcome, uint64_t kept, uint64_t discards) {
  const Model& model = source_.device->model;
  const size_t words = observable_words(model);
  const auto counted = [&](const std::vector<uint64_t>& shots) {
    return std::span(shots.begin(), std::ranges::lower_bound(shots, count_.shots));
  };
  const std::span ours = counted(outcome.failed);
  for (size_t i = 0; i < outcome.rivals_failed.size(); ++i) {
    const std::span theirs = counted(outcome.rivals_failed[i]);
    const uint64_t both =
        std::ranges::count_if(theirs, [&](uint64_t shot) { return std::ranges::binary_search(ours, shot); });
    const std::string name = decoder_name(source_.rivals.at(i), model);
    count_.add_rivalry(name, {kept, both, ours.size() - both, theirs.size() - both});
    if (model.observable_count() == 1 && source_.postselection.empty()) continue;
    Tally rival;
    for (size_t error = 0; error < theirs.size(); ++error)
      rival.add_error(std::span(outcome.rivals_mistakes[i]).subspan(error * words, words),
                      model.observable_count());
    for (size_t observable = 0; observable < rival.observable_errors.size(); ++observable)
      count_.add_versus_item(fmt::format("{}:L{}", name, observable), rival.observable_errors[observable]);
    count_.add_versus_item(name + ":discards", discards);
    count_.add_versus_item(name + ":itemized", kept);
  }
}

}  // namespace seamgrid
