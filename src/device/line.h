#pragma once

#include <deque>

#include "device/stream.h"

namespace seamgrid::device {

/// What earlier devices have left in a stream.
struct Past {
  Cursor cursor;
  std::optional<Extent> last;  ///< The stream's last batch.
  std::vector<Blob> notes;     ///< From the cursor on, or from `first_noted` if that is later.
  Round first_noted = 0;
};

/// All that may refuse a device. A line sees to both before it fences anybody.
struct Opening {
  /// Throws `Error` if the device can't go on from there. The stream may yet move on.
  std::function<void(const Past&)> check;
  /// Unset, or makes of the stream's model the one that `prepare` will get first.
  std::function<Model(const Model& stored)> first_noise;
};

/// Takes a stream's rounds to where they are decoded, and brings back their corrections. One thread may write
/// while another reads, and any may wait. The methods are as in `ProducerHandle` and `ConsumerHandle`.
class Line {
 public:
  virtual ~Line() = default;

  virtual std::optional<Refusal> wait_for_room(Duration timeout) = 0;
  virtual void take(const std::deque<RoundBatch>& batches) = 0;
  /// Prepares a model that `has_same_edges`, which may take long. The later batches get it once the writer
  /// has called the result. One thread at a time may do that.
  virtual std::function<void()> prepare(const Model& model) = 0;
  /// No shot is under way.
  virtual bool close(Duration timeout) = 0;
  /// Never waits. It gives only corrections of rounds that this line took, or found on opening.
  virtual std::optional<CorrectionBatch> read() = 0;
  virtual bool finished() = 0;

  // One that saves nothing needs none of the rest.

  virtual bool saves() const { return false; }
  /// The stream's, which may be a `former` of the one that it was opened with.
  virtual const Model* stored_model() const { return nullptr; }
  virtual Past past() { return {}; }
  virtual std::optional<Extent> last() { return {}; }
  virtual Position acknowledged_until() { return {}; }
  /// Call it before sealing or closing.
  virtual bool recheck_room(Duration /*timeout*/) { return true; }
  virtual bool abandoned(bool /*and_close*/) { return false; }
  virtual bool may_yet_abandon() { return false; }
  /// Finds where the saved rounds end, and gives up all others. It never waits: call it until it returns
  /// true, and take nothing meanwhile.
  virtual bool drop_unsaved() { return true; }
  /// Whether the seal that followed, and ends there, is saved. Throws `Error` if it is refused.
  virtual bool has_saved_seal(const Position& /*end*/) { return true; }
  virtual void confirm(const Cursor& /*cursor*/) {}
  virtual bool flush(Duration /*timeout*/) { return true; }
  virtual bool flush_cursor(Duration /*timeout*/) { return true; }
  virtual std::optional<Refusal> reserve_room(const std::deque<RoundBatch>& /*batches*/) { return {}; }
  virtual std::optional<Refusal> flush_unless_stuck() { return {}; }
  virtual void before_saving(const std::function<void()>& /*hand_over*/) {}
  virtual void save() {}
  virtual void save_or_report() {}
};

// Each calls `on_readable`, on any thread, when `read`, `finished` or `drop_unsaved` may have changed.

/// It decodes in `read`, with the code of a node's units.
std::unique_ptr<Line> open_local_line(const Model& model, const DeviceOptions& options,
                                      std::function<void()> on_readable);
std::unique_ptr<Line> open_cluster_line(const Model& model, const DeviceOptions& options,
                                        const Opening& opening, std::function<void()> on_readable);

}  // namespace seamgrid::device
