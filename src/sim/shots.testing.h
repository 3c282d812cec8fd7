#pragma once

#include <map>

#include "decode/schedule.h"
#include "noise/simulated_device.h"

namespace seamgrid::simulator {

/// A small code, some shots of it, and what the reference decoder makes of them. Streams repeat these shots,
/// each in an order of its own.
class Shots {
 public:
  static constexpr size_t kModels = 3;
  static constexpr size_t kCount = 32;

  /// It is made once, and depends on no run.
  static Shots& of_model(size_t number);

  const Model& model() const { return model_; }
  const std::string& model_id() const { return model_id_; }
  /// For a job's streams, which draw their own shots.
  const std::shared_ptr<const SimulatedDevice>& device() const { return device_; }
  Round length() const { return length_; }

  RoundsView defects(size_t shot) const { return defects_[shot]; }
  /// `encode_rounds` of one round.
  ByteView code(size_t shot, Round round) const { return codes_[shot][round]; }
  /// Whether no correction explains it. One shot of the model with one segment has a detector that the model
  /// lacks.
  bool must_fail(size_t shot, const Segment& segment) const;
  /// The segment is cut short if the shot was sealed inside its window.
  const RoundLists& reference(size_t shot, Rule rule, const Segment& segment);

 private:
  Shots(const NoisyModel& noisy, Round length);

  const std::shared_ptr<const SimulatedDevice> device_;
  const Model model_;
  const std::string model_id_ = model_.id();
  const Round length_;
  std::vector<RoundLists> defects_;
  std::vector<std::vector<Bytes>> codes_;
  std::map<std::tuple<size_t, Rule, Round, Round>, RoundLists> references_;
};

}  // namespace seamgrid::simulator
