#include "device/soft_decoder.h"

#include <bit>

#include "base/error.h"
#include "base/scratch.h"
#include "decode/leaks.h"
#include "decode/schedule.h"
#include "decode/syndrome_check.h"
#include "device/readout_shifter.h"
#include "device/soft_tape.h"
#include "rounds/samples/bits.h"

namespace seamgrid {
namespace {

/// Whether the chances may act on more than start weights.
bool needs_items(const device::SoftReadout& readout, const Model& hard) {
  return readout.shifts_offers() || readout.has_choices() ||
         segment_at(hard.windowing(), hard.source_length(), 0).end != hard.source_length();
}

}  // namespace

SoftDecoder::SoftDecoder(const circuit::Circuit& circuit, std::string_view dem, const Model& hard, Rule rule)
    : SoftDecoder(device::SoftReadout(circuit, dem, hard, hard.source_length()), hard, rule) {}

SoftDecoder::SoftDecoder(const device::SoftReadout& readout, const Model& hard, Rule rule)
    : SoftDecoder(readout, hard, rule, needs_items(readout, hard)) {}

SoftDecoder::SoftDecoder(const device::SoftReadout& readout, const Model& hard, Rule rule, bool makes_items)
    : tables_(makes_items ? readout.steer(hard, rule) : hard),
      decoder_(tables_, rule),
      length_(hard.source_length()),
      detectors_(whole_shot_detectors(hard)),
      measurements_(readout.steps().measurements(length_)) {
  if (const std::optional<std::string>& flaw = readout.flaw()) throw Error("the circuit: {}", *flaw);
  if (makes_items) {
    tape_ = std::make_unique<device::SoftTape>(readout);
    tape_->suit(model(), /*keeps_windows=*/false);
    if (readout.has_choices()) changes_.resize(length_);
    return;
  }
  const Model steered = readout.steer(hard, rule);
  shifter_ = std::make_unique<device::ReadoutShifter>(readout, steered);
  if (length_ > kLongLeak) for_leaks_.reset(new SoftDecoder(readout, hard, rule, /*makes_items=*/true));
  // So many should stay in the cache.
  constexpr size_t kBatchMeasurements = 1 << 16;
  batch_size_ = std::clamp<size_t>(kBatchMeasurements / measurements_, 1, decoder_.shots_together(length_));
  decoder_.kernel().before_each_run(
      [this](kernel::State& state) { shifter_->start(state, &chances_[first_decoded_ * measurements_]); });
}

SoftDecoder::~SoftDecoder() = default;

template <class Number>
void SoftDecoder::add_shot(ByteView detectors, std::span<const Number> chances) {
  SG_CHECK(chances.size() == measurements_ && detectors_ <= 8 * detectors.size() &&
           shots_.size() < batch_size_);
  const size_t first = shots_.size() * measurements_;
  const std::span<float> own(room_in(chances_, first + measurements_) + first, measurements_);
  device::copy_flip_chances(chances, own.data());
  if (tape_) {
    tape_->put(0, measurements_, own);
    tape_->check(measurements_, 0, length_, 0);
  } else {
    shifter_->readout().check_heeded(own, 0, length_, 0);
  }
  shots_.push_back(detectors);
  // The next batch's probably follow, and reading them from memory would take as long as decoding.
  const auto end = std::bit_cast<uintptr_t>(chances.data() + chances.size());
  if (shifter_) shifter_->prefetch(end, end + shots_.size() * chances.size_bytes());
}
template void SoftDecoder::add_shot(ByteView, std::span<const float>);
template void SoftDecoder::add_shot(ByteView, std::span<const double>);

RoundsView SoftDecoder::start_shot(size_t shot) {
  first_decoded_ = shot;
  const RoundsView defects = splitter_.split(model(), length_, 0, length_, shots_[shot]);
  if (!tape_) return defects;
  tape_->put(0, measurements_, {&chances_[shot * measurements_], measurements_});
  defects_.clear();
  for (Round round = 0; round < length_; round++) {
    defects_.add_round(tape_->take_round(defects[round], round, length_));
    if (!changes_.empty()) changes_[round] = tape_->changes(round, length_);
  }
  return defects_;
}

SoftDecoder* SoftDecoder::hand_over(size_t shot) {
  const std::span<const float> chances(&chances_[shot * measurements_], measurements_);
  if (!for_leaks_ || !shifter_->may_leak(chances.data())) return nullptr;
  for_leaks_->add_shot(shots_[shot], chances);
  return for_leaks_.get();
}

bool SoftDecoder::predict_alone(size_t shot, std::span<uint64_t> observables) {
  if (changes_.empty()) return decoder_.predict(length_, start_shot(shot), observables);
  RoundLists edges;
  if (!decoder_.decode(length_, start_shot(shot), edges)) return false;
  std::ranges::fill(observables, 0);
  flip_observables(model(), length_, 0, edges, observables);
  for (Round round = 0; round < length_; round++)
    device::apply_changes(changes_[round], edges[round], observables);
  return true;
}

bool SoftDecoder::predict_together(std::span<uint64_t> observables) {
  const bool is_flat = decoder_.takes_flat(length_);
  defects_.clear();
  for (size_t shot = 0; shot < shots_.size(); shot++) {
    if (is_flat) {
      uint32_t* const listed = room_in(listed_, detectors_ + kListSlack);
      defects_.add_round({listed, list_set_bits(shots_[shot], 0, detectors_, listed)});
    } else {
      defects_.add_rounds(start_shot(shot));
    }
  }
  first_decoded_ = 0;
  return is_flat ? decoder_.predict_flat(length_, defects_, observables)
                 : decoder_.predict_together(length_, defects_, observables);
}

size_t SoftDecoder::predict(std::span<uint64_t> observables) {
  const size_t words = model().observables(0).size();
  size_t explained = !tape_ && predict_together(observables) ? shots_.size() : 0;
  while (explained < shots_.size() && predict_alone(explained, observables.subspan(explained * words, words)))
    explained++;
  for (size_t shot = 0; shot < explained; shot++) {
    SoftDecoder* const other = hand_over(shot);
    if (other != nullptr && other->predict(observables.subspan(shot * words, words)) == 0) explained = shot;
  }
  shots_.clear();
  return explained;
}

std::optional<RoundLists> SoftDecoder::correct() {
  if (SoftDecoder* const other = hand_over(0)) {
    shots_.clear();
    return other->correct();
  }
  RoundLists edges;
  const bool is_explained = decoder_.decode(length_, start_shot(0), edges);
  shots_.clear();
  return is_explained ? std::optional(std::move(edges)) : std::nullopt;
}

}  // namespace seamgrid
