#include "client/core/producer_core.h"

#include "base/error.h"
#include "protocol/placement.h"

namespace seamgrid {
namespace {

/// A batch's fixed cost, over three replicas, is that of some kilobytes.
constexpr size_t kJoinedBytes = size_t{32} << 10;
constexpr uint32_t kJoinedRounds = 4096;
/// With fewer, a lost disk and a bad block could take all of a majority's copies.
constexpr size_t kLeastThinReplicas = 5;
constexpr Duration kSupplyEvery = std::chrono::seconds(5);
/// A node that can't read the catalog has said so by then.
constexpr Duration kRefreshTimeout = std::chrono::seconds(5);
constexpr Duration kNotesTimeout = std::chrono::seconds(60);

}  // namespace

ProducerCore::ProducerCore(ClientCore& core, StreamRecord record, std::function<void()> on_change)
    : StreamEnd(core, Role::kProducer, std::move(record), [this] { tell_of_change(); }),
      tell_owner_(std::move(on_change)),
      writer_(proposer_options(), core.loop().now(),
              [this](const auto& entry) { untold_.push_back(entry); }) {
  if (record_.temporary) writer_.stay_in_touch();
  if (has_thin_entries(record_)) writer_.send_thin_entries(core.punctuality(), kLeastThinReplicas);
}

bool ProducerCore::may_commit(const roundlog::Mark& mark) const {
  return (failure().empty() && writer_.is_pending(mark)) ||
         std::ranges::find(untold_, mark, &roundlog::Writer::Committed::mark) != untold_.end();
}

void ProducerCore::share_commits(const std::vector<NodeId>& readers) {
  // Another stream may outlast this client, and its next consumer shouldn't wait for the nodes to find the
  // end.
  if (record_.job_run != 0 || record_.temporary) writer_.share_commits(readers, core_.loop().now());
}

void ProducerCore::tell_of_change() {
  tell_owner_();
  core_.consumers().on_written(id(), untold_, core_.loop().now());
  untold_.clear();
}

void ProducerCore::refuse_ahead() {
  refuses_ahead_ = true;
  status_.lack_of_room = writer_.lack_of_room(core_.loop().now());
  touch();
}

void ProducerCore::append(RoundBatch batch, Code code, bool ends_call) {
  awaits_rest_of_call_ = refuses_ahead_ && !ends_call;
  SG_CHECK(status_.seals == seals_asked_);
  unsettled_.push_back({batch.extent.end(), cost_of(batch)});
  queued_.push_back({std::move(batch), code});
  touch();
}

void ProducerCore::finish(Ending ending) {
  seals_asked_++;
  queued_.clear();
  if (!failure().empty()) return;
  const Time now = core_.loop().now();
  if (ending == Ending::kNothing) {
    writer_.rewind(now);
  } else if (ending == Ending::kClose) {
    writer_.close(now);
  } else if (writer_.state() != State::kSealing) {
    writer_.seal(now);
  }
  touch();
}

void ProducerCore::recheck() {
  rechecks_asked_++;
  // A node brings its catalog, and so its limits, up to date before it answers this.
  refresh_ = core_.requests().ask_each(writer_.placement().members(), wire::Find{record_.user, record_.name},
                                       core_.loop().now() + kRefreshTimeout, [this](const auto&) {
                                         refresh_.reset();
                                         rechecked_at_ = writer_.acknowledged();
                                         writer_.forget_refusals(core_.loop().now());
                                         touch();
                                       });
}

void ProducerCore::on_grant() {
  if (unsettled_.empty() && writer_.expects_hopeless_refusal()) writer_.forget_refusals(core_.loop().now());
}

Pending ProducerCore::ask_for_notes(Round from, Callback<Requests::Response> done) {
  return core_.requests().ask_any({wire::HasModel{id(), wire::NotesWanted{from, writer_.end().mark}},
                                   {core_.loop().now(), kNotesTimeout},
                                   0,
                                   replicas()},
                                  std::move(done));
}

bool ProducerCore::advance(Time now) {
  try {
    for (; !queued_.empty() && !awaits_rest_of_call_ && writer_.state() == State::kOpen && !writer_.refusal();
         queued_.pop_front()) {
      join_first_batches();
      if (writer_.offer(queued_.front().batch, now)) break;
    }
  } catch (const Error& error) {
    fail(error.what());
  }
  const State state = writer_.state();
  const auto summary = [&] {
    return std::tuple(status_.state, status_.seals, status_.settled_cost, status_.acknowledged,
                      status_.refused, status_.rechecks, status_.lack_of_room.has_value());
  };
  const auto before = summary();
  const bool at_rest = state == State::kOpen || state == State::kClosed;
  const bool sealed = at_rest && status_.seals != seals_asked_;
  if (sealed || status_.state == State::kOpening) status_.last = writer_.end().last;
  // What the nodes said of a shot that can't fit doesn't hold for the next.
  if (sealed && !unsettled_.empty()) writer_.forget_refusals(now);
  if (sealed) status_.seals = seals_asked_;
  // The nodes' own seal moves the acknowledged position past rounds that were never saved.
  const auto is_saved = [&](const Position& end) {
    return state != State::kInterrupted && end <= writer_.acknowledged();
  };
  for (; !unsettled_.empty() && (sealed || is_saved(unsettled_.front().end)); unsettled_.pop_front()) {
    status_.settled_cost += unsettled_.front().cost;
  }
  if (status_.rechecks != rechecks_asked_ && !refresh_ &&
      (state != State::kOpen || unsettled_.empty() || rechecked_at_ < writer_.acknowledged() ||
       (writer_.refusal() && writer_.refusal()->is_hopeless))) {
    status_.rechecks = rechecks_asked_;
  }
  status_.state = state;
  status_.acknowledged = writer_.acknowledged().round;
  status_.acknowledged_until = writer_.acknowledged();
  status_.refused = writer_.refused_rounds();
  if (refuses_ahead_) status_.lack_of_room = writer_.lack_of_room(now);
  if (!status_.refusal && !writer_.refusal()) return summary() != before || !untold_.empty();
  status_.refusal = writer_.refusal();
  return true;
}

void ProducerCore::on_silence(Time now) {
  // While it opens, its creation sees to the model.
  if (model_.size() == 0 || supply_ || now < next_supply_ || writer_.state() == State::kOpening) return;
  next_supply_ = now + kSupplyEvery;
  supply_ = core_.catalog().supply_model(record_, model_, {now, kTransferTimeout},
                                         [this](const Result<std::monostate>&) { supply_.reset(); });
}

void ProducerCore::join_first_batches() {
  const uint32_t most_rounds = refuses_ahead_ ? kMaxBatchRounds : kJoinedRounds;
  const size_t most_bytes = refuses_ahead_ ? kMaxBatchBytes : kJoinedBytes;
  Extent joined = queued_.front().batch.extent;
  size_t bytes = queued_.front().batch.defects.size();
  auto end = queued_.begin() + 1;
  for (; end != queued_.end() && queued_.front().code != Code::kUnchecked && end->code == Code::kExact;
       ++end) {
    const Extent& next = end->batch.extent;
    // An endless shot may declare its length early, so a call that ends one is still one batch.
    const bool suits =
        next.shot_length == joined.shot_length || (refuses_ahead_ && joined.shot_length == kEndless);
    if (joined.sealed || next.sealed || !suits || joined.rounds + next.rounds > most_rounds ||
        bytes + end->batch.defects.size() > most_bytes) {
      break;
    }
    joined.rounds += next.rounds;
    joined.shot_length = next.shot_length;
    joined.resumable = next.resumable;
    bytes += end->batch.defects.size();
  }
  if (end == queued_.begin() + 1) return;
  Bytes code;
  code.reserve(bytes);
  for (auto part = queued_.begin(); part != end; ++part) {
    const ByteView view = part->batch.defects.view();
    code.insert(code.end(), view.begin(), view.end());
  }
  queued_.erase(queued_.begin(), end - 1);
  queued_.front().batch = {joined, Blob(std::move(code))};
}

}  // namespace seamgrid
