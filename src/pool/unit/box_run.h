#pragma once

#include <functional>

#include "base/clock.h"
#include "grid/scratch.h"
#include "pool/unit/corrector.h"
#include "pool/unit/mapped_models.h"

namespace seamgrid::pool {

/// One box of one attempt, from its encoded rounds to its share of the checked corrections.
class BoxRun final : private Outbox {
 public:
  /// Sends a frame to the unit that has box `header.to`.
  using Send = std::function<void(const BoxHeader& header, ByteView body)>;

  /// `order` holds a `BoxParcel`.
  BoxRun(Order order, Send send);

  /// Drops a frame for another box.
  void receive(const BoxHeader& header, ByteView body);
  /// Whether `advance` has something to do.
  bool is_ready() const { return ready_; }
  /// Does some work, and returns the box's answer once there is one.
  std::optional<Answer> advance(MappedModels& cache, Corrector& corrector);

 private:
  void send(BoxIndex to, ByteView message) override;
  const BoxParcel& box_parcel() const { return std::get<BoxParcel>(order_.work); }
  /// False if the rounds are malformed, or the window is not for a grid.
  bool start(MappedModels& cache, Corrector& corrector);
  std::optional<Outcome> finish(Corrector& corrector);

  Order order_;
  Send send_;
  bool ready_ = true;
  bool is_past_limits_ = false;  ///< Of the kernel, as one unit will report.
  Duration round_time_{};
  std::vector<std::pair<BoxIndex, Bytes>> early_;  ///< Protocol messages that came before `start`.

  std::shared_ptr<const KernelModel> model_;
  std::shared_ptr<const BoxLayout> layout_;
  Segment segment_;
  RoundRange input_rounds_;
  const std::shared_ptr<RoundLists> scratch_ = borrow_scratch<RoundLists>();
  RoundLists& defects_ = *scratch_;  ///< Of `input_rounds_`.
  std::unique_ptr<WindowPart> part_;
};

}  // namespace seamgrid::pool
