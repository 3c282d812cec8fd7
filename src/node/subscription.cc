#include "node/subscription.h"

#include "base/log.h"
#include "base/prefetch.h"
#include "protocol/placement.h"
#include "protocol/readiness.h"

namespace seamgrid {
namespace {

constexpr int64_t kMostCredit = int64_t{1} << 40;
constexpr size_t kPieceBytes = size_t{4} << 20;
constexpr Duration kBehindAfter = std::chrono::milliseconds(50);
/// A subscription that sends nothing for so long may have been left for another, by a consumer that is cut
/// off.
constexpr Duration kStuckAfter = std::chrono::seconds(10);
/// The pool may start on a window of more rounds before its last has come.
constexpr Round kLongWindow = 128;

}  // namespace

Subscription::Subscription(const Parts& parts, Channel& channel, std::vector<StreamId>& watched,
                           std::shared_ptr<HeldStream> stream, const wire::Subscribe& request)
    : parts_(parts),
      channel_(channel),
      watched_(watched),
      stream_(std::move(stream)),
      model_(stream_->model),
      number_(request.subscription),
      grid_(request.grid),
      takes_pieces_(request.takes_pieces),
      takes_early_(request.takes_early && request.takes_pieces),
      next_(request.from),
      read_(request.read),
      credit_(std::clamp(request.credit, -kMostCredit, kMostCredit)),
      moved_(next_, parts.loop.now()) {
  stream_->watchers.push_back(this);
  if (const uint32_t version = stream_->record.rule_version; version > kHighestModelVersion) {
    const std::string reason =
        fmt::format("it was opened under version {} of its rule, and this node has version {}", version,
                    kHighestModelVersion);
    decline({.reason = reason, .cannot_decode = true});
    return;
  }
  try {
    // As doubles, since the product may not fit an integer.
    if (const double units = grid_ ? double(grid_->x) * grid_->y * grid_->t : 1;
        units < 1 || units > kMaxGridUnits) {
      throw Error("a grid must have 1 to {} units, not {}", kMaxGridUnits, units);
    }
    rewind();
  } catch (const Error& error) {
    decline({.reason = error.what(), .everywhere = true});
    return;
  }
  if (model_->model.steering() == Steering::kWeightsAndSlot)
    batch_models_ = std::make_shared<BatchModels>(parts, stream_->record, model_, [this] { pump(); });
  tell_saved();
  on_stream_changed();
}

Subscription::~Subscription() {
  close_decoder();
  std::erase(stream_->watchers, this);
}

void Subscription::close_decoder() {
  stream_->ended_decoders.add_units(cores(), parts_.loop.now());
  decoder_.reset();
}

void Subscription::add_credit(uint32_t more) {
  credit_ = std::min(credit_ + more, kMostCredit);
  pump();
}

void Subscription::on_own_append(const roundlog::Append& append) {
  prefetch_with_parts(this);
  if (decoder_) decoder_->prefetch();
  if (takes_early_ && !append.entries.empty()) early_until_ = append.after.index + append.entries.size();
}

void Subscription::on_stream_changed() {
  if (ended_) return;
  if (stream_->gone) return decline({.reason = "the stream is no longer on this node"});
  if (stream_->view.closed && !told_closed_) tell_saved();
  if (parts_.log.is_replaced(read_point_)) rewind();
  gate_.on_committed(stream_->view.committed);
  time_segment();
  send_passed();
}

void Subscription::rewind() {
  close_decoder();
  if (std::exchange(gate_, {}).has_passed_uncommitted())
    return decline({.reason = "rounds that it has decoded may be replaced", .ask_again = true});
  check_.emplace(model_->model, next_);
  read_point_ = {stream_->record.id, check_->first_round(), read_point_.reads_ahead};
}

void Subscription::pump() {
  if (ended_) return;
  if (unsent_) {
    send_pieces();
    return unsent_ ? void() : send_passed();
  }
  if (credit_ <= 0 || !channel_.has_room_for_corrections()) return;
  if (!decoder_) {
    const Position& end = stream_->view.end;
    const bool has_work = segment_ready(windowing(), next_, end) || end.round >= next_.round + kLongWindow;
    if (!has_work || !parts_.log.reaches(stream_->record.id, read_)) return;
  }
  try {
    feed();
  } catch (const Error& error) {
    on_fault({.reason = error.what(), .everywhere = true});
  }
}

void Subscription::report_backlog(std::map<NodeId, wire::Reading>& reports, Time now) {
  is_watched_ = false;
  if (timed_) watch();
  if (moved_.first != next_) moved_ = {next_, now};
  if (ended_ || credit_ <= 0 || !timed_ || now - timed_->since < kBehindAfter) return;
  if (now - std::max(moved_.second, timed_->since) > kStuckAfter) return;
  parts_.streams.on_decoding(*stream_, next_, now);
  const StreamRecord& record = stream_->record;
  for (const NodeId node : placement_of(record).members()) {
    if (node != parts_.self) reports[node].streams.push_back({record.id, next_, true, record.token});
  }
}

void Subscription::on_fault(wire::Declined declined) {
  if (!gate_.has_uncommitted()) return decline(std::move(declined));
  read_point_.reads_ahead = false;
  rewind();
  pump();
}

void Subscription::feed() {
  const StreamRecord& record = stream_->record;
  if (!decoder_) {
    const DecodeOptions options{.rule = static_cast<Rule>(record.rule),
                                .from = next_,
                                .background = record.background,
                                .low_latency = record.low_latency,
                                .owner = owner_of(record.user),
                                .grid = grid_,
                                .on_crash =
                                    [this](const std::string& reason) {
                                      log_error("stream {}: {}", stream_->record.id, reason);
                                      on_fault({.reason = reason, .cannot_decode = true});
                                    },
                                .on_room = [this] { pump(); }};
    parts_.traffic.decoders_opened++;
    decoder_ = parts_.pool.open(model_->prepared, options, [this, id = record.id](CorrectionBatch batch) {
      prefetch_object(this);
      parts_.log.prefetch({&id, 1});
      prefetch_object(stream_.get());
      prefetch_with_parts(this);
      gate_.push(std::move(batch));
      send_passed();
    });
  }
  while (decoder_->wants_more()) {
    const roundlog::ReadPoint unread = read_point_;
    std::optional<RoundBatch> batch;
    try {
      batch = parts_.log.read(read_point_);
    } catch (const Error& error) {
      return decline({.reason = error.what()});
    }
    if (!batch) return;
    std::shared_ptr<const ReadyModel> named;
    if (batch_models_ && batch->extent.rounds != 0) {
      try {
        named = batch_models_->of(*batch);
      } catch (const Error& error) {
        if (batch->extent.end() <= stream_->view.committed)
          return decline({.reason = error.what(), .cannot_decode = true});
      }
      if (!named) return void(read_point_ = unread);
    }
    if (batch->extent.end() > stream_->view.committed) gate_.on_fed(batch->extent, *read_point_.next);
    if (check_->wanted(batch->extent)) decoder_->feed_under(*batch, named ? named->prepared : nullptr);
  }
}

void Subscription::send_passed() {
  for (std::optional<CommitGate::Passed> passed; !unsent_ && (passed = gate_.pop(early_until_));) {
    const CorrectionBatch& batch = passed->batch;
    if (batch.is_too_large) return decline({.reason = describe_too_large(batch), .everywhere = true});
    if (!takes_pieces_ && wire::cost_of(batch) > wire::kMaxCorrectionBytes) {
      return decline(
          {.reason = fmt::format(
               "the correction of the {} rounds from round {} takes {} bytes, and this client takes at "
               "most {}; upgrade it",
               batch.extent.rounds, batch.extent.first.round, wire::cost_of(batch),
               wire::kMaxCorrectionBytes),
           .everywhere = true});
    }
    send(std::move(*passed));
  }
  pump();
}

void Subscription::send(CommitGate::Passed passed) {
  auto [batch, awaits] = std::move(passed);
  SG_CHECK(takes_early_ || !awaits);
  next_ = batch.extent.end();
  credit_ -= wire::cost_of(batch);
  parts_.traffic.rounds_decoded += batch.extent.rounds;
  parts_.traffic.defects_decoded += batch.defects;
  if (!stream_->record.background) parts_.gauge.count_work(wire::work_of(batch));
  read_ = parts_.log.committed_mark(read_point_).value_or(read_);
  wire::Corrections corrections{stream_->record.id,
                                number_,
                                std::move(batch),
                                awaits.value_or(read_),
                                0,
                                /*is_early=*/awaits.has_value()};
  if (takes_pieces_ && corrections.batch.edges.size() > kPieceBytes) {
    unsent_ = std::move(corrections);
  } else {
    channel_.send(corrections);
  }
  if (!timed_) {
    if (awaits) stream_->lag = {};
  } else if (!segment_ready(windowing(), next_, timed_->committed)) {
    stream_->lag = parts_.loop.now() - std::exchange(timed_, std::nullopt)->since;
    time_segment();
  }
}

void Subscription::send_pieces() {
  for (Blob& edges = unsent_->batch.edges; edges.size() > kPieceBytes;) {
    if (!channel_.has_room_for_corrections()) return;
    const Blob piece = edges.slice(0, kPieceBytes);
    edges = edges.slice(kPieceBytes, edges.size() - kPieceBytes);
    channel_.send(wire::Corrections{unsent_->stream, number_, {.edges = piece}, {}, edges.size()});
  }
  channel_.send(*std::exchange(unsent_, std::nullopt));
}

void Subscription::tell_saved() {
  told_closed_ = stream_->view.closed;
  channel_.send(wire::Saved{{{stream_->record.id, stream_->view.committed, told_closed_}}});
}

void Subscription::time_segment() {
  const Position& committed = stream_->view.committed;
  if (!timed_ && segment_ready(windowing(), next_, committed)) timed_ = Timed{committed, parts_.loop.now()};
  if (timed_) watch();
}

void Subscription::watch() {
  if (!std::exchange(is_watched_, true)) watched_.push_back(stream_->record.id);
}

void Subscription::decline(wire::Declined declined) {
  declined.stream = stream_->record.id;
  declined.subscription = number_;
  channel_.send(declined);
  ended_ = true;
  watch();
  close_decoder();
}

}  // namespace seamgrid
