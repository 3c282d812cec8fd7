#include "job/streams/release.h"

#include "job/placement/takeover_policy.h"
#include "protocol/readiness.h"

namespace seamgrid {

using Policy = TakeoverPolicy;

bool ends_a_long_window(const Windowing& windowing, Round shot_length, const RoundClock& clock,
                        const Position& delivered, Time now) {
  const Round period = std::min(windowing.core != 0 ? windowing.core : shot_length,
                                shot_length != kEndless ? shot_length : Round{windowing.core});
  const Position soon = Extent{.shot_length = shot_length}.at(clock.due_by(now + Policy::kClearOfWindow));
  return clock.due(delivered.round + period) - clock.due(delivered.round) > 2 * Policy::kClearOfWindow &&
         segment_ready(windowing, delivered, soon);
}

Release::Release(const StreamPlan& plan, const StreamClock& clock, StreamRunner& runner, Time now)
    : plan_(plan),
      clock_(clock),
      runner_(runner),
      batches_before_(runner.feeder().offers(now).batches),
      since_(now) {}

bool Release::try_to_stop(Time now) {
  const Offers& offers = runner_.offers();
  if (offers.batches == batches_before_ && offers.owed_from < now + Policy::kHandOver &&
      now < since_ + Policy::kHandOver)
    return false;
  if (const std::optional<RoundClock> rounds = clock_.rounds();
      rounds && now < since_ + 2 * Policy::kClearOfWindow &&
      ends_a_long_window(plan_.device->model.windowing(), plan_.shot_length, *rounds,
                         runner_.deliveries().position, now))
    return false;
  sent_ = runner_.stop_feeding();
  since_ = now;
  return true;
}

bool Release::awaits_more(Time now) try {
  if (runner_.acknowledged() < sent_.round) runner_.producer().flush(Duration::zero());
  runner_.reader().all_saved();
  return segment_ready(plan_.device->model.windowing(), runner_.deliveries().position, sent_) &&
         now < since_ + Policy::kLongestDrain;
} catch (const Error&) {
  return false;  // The successor has won that end, and will do the rest.
}

}  // namespace seamgrid
