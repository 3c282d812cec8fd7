#include "job/streams/held_stream.h"

#include "base/log.h"
#include "base/pack.h"

namespace seamgrid {

HeldStream::Stage HeldStream::stage() const {
  if (const Stage stage = stage_; stage != Stage::kBidding) return stage;
  const Bid::State state = bid().state();
  return state == Bid::State::kWon    ? Stage::kOpened
         : state == Bid::State::kLost ? Stage::kOver
                                      : Stage::kBidding;
}

bool HeldStream::tick(Time now, const std::optional<RunClock>& clock,
                      const std::optional<Leeway>& leeway) try {
  if (!is_open()) return false;
  leeway_ = leeway;
  if (stage() != Stage::kOpened) {
    step(now);
    return false;
  }
  if (!clock || (origin_.awaits_baton && !baton_)) {
    bid().ends().consumer->flush(Duration::zero());  // Only to find out if it has been fenced.
    return false;
  }
  start(now, *clock);
  return is_open();
} catch (const Error& error) {
  log_info("leaving {}: {}", name_, error.what());
  if (dynamic_cast<const ShotLacksRoom*>(&error) != nullptr) lack_of_room_ = error.what();
  drop();
  return false;
} catch (const std::exception& error) {
  give_up(error.what());
  return false;
}

Spell HeldStream::spell_before_start(Time now) const {
  return stage() == Stage::kBidding ? Spell{.waited = now - bid().made_at()} : Spell{Spell::Stage::kHolding};
}

void HeldStream::take_baton(StreamFigures& figures, const Position& end) {
  if (!baton_ || baton_->size() == 0 || figures.done) return;
  const auto baton = unpack<JobCursor>(baton_->view());
  StreamFigures passed = baton.brief.size() == 0 ? StreamFigures::in(baton) : figures;
  if (baton.brief.size() != 0) passed.add(unpack<BriefFigures>(baton.brief.view()));
  const Position at = passed.checker.deliveries.position;
  if (at < figures.checker.deliveries.position || at > end) return;
  figures = std::move(passed);
  if (!origin_.is_takeover) vacant_since_.reset();
}

void HeldStream::give_up(std::string trouble) {
  drop();
  trouble_ = std::move(trouble);
  log_warning("leaving {} to another generator: {}", name_, trouble_);
}

}  // namespace seamgrid
