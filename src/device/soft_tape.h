#pragma once

#include "device/leak_watch.h"
#include "device/soft_readout.h"

namespace seamgrid::device {

/// The chances of wrong readout that go with a `Tape`'s measurements, around the same cursor.
class SoftTape {
 public:
  explicit SoftTape(SoftReadout readout);

  const SoftReadout& readout() const { return readout_; }
  /// Takes the model that decodes its rounds. If an earlier release stored that, it leaves out the items that
  /// it lacks. Unless the user chose its windows, it watches for leaks that outlast them.
  void suit(const Model& model, bool keeps_windows);

  /// Replaces all after the first `held`. Throws `Error` unless there is one from 0 to ½ for each
  /// measurement.
  void put(uint64_t held, size_t measurements, std::span<const float> chances);
  /// Throws `Error` if the next `held` chances can't be decoded as they are given. They start with this
  /// round's step, and a round is due once `lookahead` of them follow its start.
  void check(uint64_t held, Round round, Round shot_length, uint64_t lookahead);
  /// Moves past the round's step, and gives its defects and then its shifts, until the next call.
  std::span<const uint32_t> take_round(std::span<const uint32_t> defects, Round round, Round shot_length);
  /// Of the round that was just taken.
  std::vector<EdgeChange> changes(Round round, Round shot_length) const {
    return choose_observables(readout_.choices(round, shot_length), chances_.data() + cursor_);
  }

  /// The bits of those before the cursor that later rounds read. Most circuits have none.
  std::vector<uint32_t> recent() const;
  const LeakWatch::State& leaks() const { return leaks_; }
  /// Throws `Error` if they are malformed.
  void restore(std::span<const uint32_t> recent, LeakWatch::State leaks);
  /// As in `Converter`, while so many are held.
  std::function<void()> checkpoint(uint64_t held);

 private:
  /// Puts the shifts in `items_`, after so many others. The round's step ends `ahead` of the cursor.
  std::span<const uint32_t> find_shifts(size_t after, uint64_t ahead, Round round, Round shot_length);

  SoftReadout readout_;
  std::vector<float> chances_;
  size_t cursor_;  ///< Invariant: it is at least the readout's lookback.
  /// How many chances before the cursor are known. An earlier release may have saved too few.
  int64_t known_ = INT32_MAX;
  std::optional<Model> without_offers_;
  std::optional<LeakWatch> watch_;
  LeakWatch::State leaks_;  ///< At the cursor.
  std::vector<uint32_t> items_;
};

}  // namespace seamgrid::device
