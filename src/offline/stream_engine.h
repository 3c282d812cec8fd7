#pragma once

#include "offline/batch_cutter.h"
#include "offline/engine.h"
#include "offline/shot_tracker.h"
#include "offline/stream_gaps.h"
#include "rounds/samples/splitter.h"

namespace seamgrid {

/// An engine that sends its shots through one stream, and gathers their corrections.
class StreamEngine : public Engine {
 public:
  size_t batch_size() const final;
  void decode(std::span<Shot> shots) final;
  /// How many of the shots of the latest `decode` have their results, even if it threw.
  size_t finished() const { return finished_; }

 protected:
  StreamEngine(const Model& model, const EngineOptions& options);

 private:
  /// False if the stream can't take the batch yet.
  virtual bool offer(const RoundBatch& batch) = 0;
  /// The next corrections, or nothing after a short wait.
  virtual std::optional<CorrectionBatch> receive() = 0;
  /// Whether what decodes the stream shows that it is there.
  virtual bool is_answered() { return true; }

  Model model_;
  uint64_t detectors_;  ///< In a shot.
  RoundSplitter splitter_;
  BatchCutter cutter_;
  ShotTracker tracker_;
  std::optional<StreamGaps> gaps_;
  size_t finished_ = 0;
};

}  // namespace seamgrid
