#include <algorithm>
#include <atomic>
#include <future>

#include "base/error.h"
#include "decode/gap_decoder.h"
#include "decode/reference.h"
#include "decode/segment_steps.h"
#include "decode/shot_decoder.h"
#include "decode/syndrome_check.h"
#include "offline/engine.h"
#include "rounds/samples/bits.h"
#include "rounds/samples/splitter.h"

namespace seamgrid {
namespace {

/// One thread's means of decoding.
class Worker {
 public:
  /// Without a `kernel_model`, it uses the reference. Without a `gap_graph`, it finds no gaps.
  Worker(const Model& model, const std::optional<KernelModel>& kernel_model,
         std::shared_ptr<const GapGraph> gap_graph, const EngineOptions& options)
      : model_(model), options_(options) {
    if (gap_graph) gap_decoder_.emplace(std::move(gap_graph));
    if (kernel_model)
      together_ = decoder_.emplace(*kernel_model, options.rule).shots_together(model.source_length());
  }

  /// The most shots that `decode` takes.
  size_t together() const { return together_; }

  void decode(std::span<Shot> shots) {
    const bool may_predict = decoder_ && (shots.size() > 1 || gap_decoder_ || is_flat());
    if (may_predict && std::ranges::none_of(shots, &Shot::wants_edges) && predict(shots)) return;
    for (Shot& shot : shots) {
      const Round length = model_.source_length();
      const RoundsView defects = splitter_.split(model_, length, 0, length, shot.detectors);
      decode_alone(defects, shot);
      if (!gap_decoder_ || !shot.is_explained) continue;
      shot.gaps.resize(model_.observable_count());
      gap_decoder_->find(defects, shot.observables, shot.gaps);
    }
  }

 private:
  bool is_flat() { return !gap_decoder_ && decoder_->takes_flat(model_.source_length()); }

  /// The shot's defects, as one list.
  RoundsView list_defects(const Shot& shot) {
    SG_CHECK(detectors_ <= 8 * shot.detectors.size());
    listed_.items.resize(detectors_ + kListSlack);
    uint32_t* const items = listed_.items.data();
    listed_.starts = {0, static_cast<uint32_t>(list_set_bits(shot.detectors, 0, detectors_, items) - items)};
    return listed_;
  }

  /// False if any shot has no correction.
  bool predict(std::span<Shot> shots) {
    const Round length = model_.source_length();
    const std::span<const uint64_t> constant = model_.observables(model_.constant_observables());
    defects_.clear();
    with_defects_.clear();
    const bool flat = is_flat();
    for (Shot& shot : shots) {
      shot.is_explained = true;
      shot.observables.assign(constant.begin(), constant.end());
      const RoundsView defects =
          flat ? list_defects(shot) : splitter_.split(model_, length, 0, length, shot.detectors);
      if (defects.all_items().empty() && !has_likely_edges_ && !gap_decoder_) continue;
      defects_.add_rounds(defects);
      with_defects_.push_back(&shot);
    }
    observables_.resize(with_defects_.size() * constant.size());
    const size_t gaps = gap_decoder_ ? model_.observable_count() : 0;
    gaps_.resize(with_defects_.size() * gaps);
    if (gap_decoder_ ? !gap_decoder_->predict(defects_, observables_, gaps_)
        : flat       ? !decoder_->predict_flat(length, defects_, observables_)
                     : !decoder_->predict_together(length, defects_, observables_))
      return false;
    for (size_t i = 0; i < with_defects_.size(); i++) {
      std::copy_n(observables_.data() + i * constant.size(), constant.size(),
                  with_defects_[i]->observables.data());
      with_defects_[i]->gaps.assign(gaps_.data() + i * gaps, gaps_.data() + (i + 1) * gaps);
    }
    return true;
  }

  void decode_alone(RoundsView defects, Shot& shot) {
    const Round length = model_.source_length();
    shot.observables.assign(model_.observables(0).size(), 0);
    if (decoder_ && !shot.wants_edges) {
      shot.is_explained = decoder_->predict(length, defects, shot.observables);
      return;
    }
    if (decoder_ && defects.all_items().empty() && !has_likely_edges_) {
      shot.is_explained = true;
      shot.corrections.items.clear();
      shot.corrections.starts.assign(length + 1, 0);
    } else if (decoder_) {
      shot.is_explained = decoder_->decode(length, defects, shot.corrections);
    } else {
      std::optional<RoundLists> corrections = reference_shot(model_, options_.rule, length, defects);
      shot.is_explained = corrections.has_value();
      if (corrections) shot.corrections = std::move(*corrections);
    }
    if (shot.is_explained) flip_observables(model_, length, 0, shot.corrections, shot.observables);
  }

  const Model& model_;
  const EngineOptions& options_;
  const bool has_likely_edges_ = has_likely_edges(model_);  ///< Then even a shot without defects has edges.
  const uint64_t detectors_ = whole_shot_detectors(model_);
  RoundSplitter splitter_;
  RoundLists listed_;
  std::optional<ShotDecoder> decoder_;
  std::optional<GapDecoder> gap_decoder_;
  size_t together_ = 1;
  RoundLists defects_;
  std::vector<Shot*> with_defects_;
  std::vector<uint64_t> observables_;
  std::vector<Gap> gaps_;
};

class LocalEngine final : public Engine {
 public:
  LocalEngine(const Model& model, const EngineOptions& options)
      : model_(model), options_(options), detectors_(whole_shot_detectors(model)) {
    if (!options.use_reference) kernel_model_.emplace(model);
    std::shared_ptr<const GapGraph> gap_graph;
    if (options.finds_gaps) {
      gap_graph = std::make_shared<GapGraph>(kernel_model_ ? *kernel_model_ : KernelModel(model),
                                             options.rule, model.source_length());
    }
    for (uint32_t thread = 0; thread < options.threads; thread++) {
      workers_.push_back(std::make_unique<Worker>(model_, kernel_model_, gap_graph, options_));
    }
  }

  size_t batch_size() const override {
    // Enough for some milliseconds on each thread, so that starting them costs little.
    constexpr uint64_t kDetectorsPerThread = 8 << 20;
    const size_t together = workers_[0]->together();
    if (workers_.size() == 1) return together;
    return workers_.size() *
           std::max(std::clamp<uint64_t>(kDetectorsPerThread / (detectors_ + 1), 1, 4096), together);
  }

  void decode(std::span<Shot> shots) override {
    const size_t step =
        std::min(workers_[0]->together(), (shots.size() + workers_.size() - 1) / workers_.size());
    std::atomic<size_t> next = 0;
    const auto work = [&](Worker* worker) {
      for (size_t first = next.fetch_add(step); first < shots.size(); first = next.fetch_add(step))
        worker->decode(shots.subspan(first, std::min(step, shots.size() - first)));
    };
    std::vector<std::future<void>> others;
    for (size_t thread = 1; thread < std::min(workers_.size(), shots.size()); thread++) {
      others.push_back(std::async(std::launch::async, work, workers_[thread].get()));
    }
    work(workers_[0].get());
    for (std::future<void>& other : others) other.get();
  }

 private:
  const Model model_;
  const EngineOptions options_;
  const uint64_t detectors_;
  std::optional<KernelModel> kernel_model_;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace

std::unique_ptr<Engine> make_local_engine(const Model& model, const EngineOptions& options) {
  return std::make_unique<LocalEngine>(model, options);
}

}  // namespace seamgrid
