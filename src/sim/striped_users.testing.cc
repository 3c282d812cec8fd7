#include "sim/striped_users.testing.h"

#include "base/log.h"
#include "decode/reference.h"
#include "decode/segment_steps.h"
#include "model/fixtures.testing.h"
#include "rounds/codec.h"
#include "rounds/sample.testing.h"

namespace seamgrid::simulator {
namespace {

using Ending = ProducerCore::Ending;
using State = ProducerCore::State;

constexpr Round kFiniteLength = 13;
constexpr Round kMostUnacknowledged = 600;

}  // namespace

StripedChecker::StripedChecker(const Windowing& windowing)
    : noisy(compile_noisy_model(surface_code_dem({.distance = 3, .p_bulk = 0.01}), "surface")) {
  noisy.model = noisy.model.with_windowing(windowing);
}

StripedChecker::Writing& StripedChecker::on_producer_open(const Position& at, Round before) {
  require(at.round >= before && at.round_in_shot == 0,
          "a producer starts at round {}, but {} were acknowledged", at.round, before);
  for (const Writing& other : writings_) {
    require(at <= other.start || at.round >= other.acknowledged,
            "a producer starts at round {}, but {} were acknowledged", at.round, other.acknowledged);
  }
  return writings_.emplace_back(Writing{at, at.round});
}

void StripedChecker::on_acknowledged(Writing& writing, Round until) {
  require(until >= writing.acknowledged, "an acknowledgement is taken back, to round {}", until);
  if (until == writing.acknowledged) return;
  writing.acknowledged = until;
  acknowledged = std::max(acknowledged, until);
  for (const Writing& other : writings_) {
    const bool overlaps = other.start == writing.start
                              ? other.acknowledged > other.start.round
                              : other.start > writing.start && other.start.round < until;
    require(&other == &writing || !overlaps, "two producers' rounds were acknowledged from round {}",
            other.start.round);
  }
}

void StripedChecker::on_consumer_open(const Position& at, const Chain& chain, const Position& before) const {
  require(at >= before, "a consumer starts at round {}, but {} was saved", at.round, before.round);
  require(chains_.contains(at.round) && chains_.at(at.round) == chain,
          "a consumer finds a tally that isn't that of round {}", at.round);
}

bool StripedChecker::is_of(const Writing& writing, const Position& at, Round length, const Segment& segment,
                           RoundsView edges) const {
  const auto shot = writing.shots.find(at.shot);
  if (shot == writing.shots.end() || segment.window.end > shot->second.length ||
      (length != kEndless && length != shot->second.length))
    return false;
  const RoundsView defects = RoundsView(shot->second.defects).slice(0, segment.window.end);
  RoundLists given;
  given.add_rounds(edges);
  return fits_model(noisy.model, {length, 0, defects.rounds()}, defects) &&
         given == reference_segment(noisy.model, kDefaultRule, length, segment.begin, 0, defects);
}

void StripedChecker::on_corrections(const Position& next, const CorrectionBatch& batch, Chain& chain) {
  const Extent& extent = batch.extent;
  require(extent.first == next && !batch.failed, "round {} was next, but corrections start at {}, or failed",
          next.round, extent.first.round);
  RoundLists edges;
  decode_rounds(batch.edges.view(), 0, extent.rounds, edges);
  Position start;
  for (const Writing& writing : writings_)
    start = std::max(start, writing.start <= next ? writing.start : start);
  for (Round offset = 0, rounds = 0; offset < extent.rounds; offset += rounds) {
    const Position at = extent.at(offset);
    const Segment whole = segment_at(noisy.model.windowing(), extent.shot_length, at.round_in_shot);
    const Segment segment = cut_short(whole, at.round_in_shot + batch.depends_until - at.round);
    rounds = segment.end - segment.begin;
    require(rounds != 0 && offset + rounds <= extent.rounds, "corrections end within a segment");
    const bool is_sealed = extent.sealed && offset + rounds == extent.rounds;
    if (segment != whole || is_sealed) sealed_after_.try_emplace(at.shot, segment.window.end);
    if (const auto sealed = sealed_after_.find(at.shot); sealed != sealed_after_.end()) {
      require(segment == cut_short(whole, sealed->second) && is_sealed == (segment.end == sealed->second),
              "shot {} was cut short in two places", at.shot);
    }
    const RoundsView own = RoundsView(edges).slice(offset, rounds);
    const auto fits = [&](const Writing& writing) {
      return writing.start == start && is_of(writing, at, extent.shot_length, segment, own) &&
             (!is_sealed || writing.acknowledged <= at.round + rounds || writing.shots.contains(at.shot + 1));
    };
    require(std::ranges::any_of(writings_, fits), "the edges from round {} aren't the reference's", at.round);
    for (Round round = 0; round < rounds; ++round) chain.add(own[round]);
    require(chains_.try_emplace(at.round + rounds, chain).first->second == chain,
            "round {} was delivered in two ways", at.round);
  }
  delivered = std::max(delivered, extent.end());
}

StripedUser::StripedUser(Cluster& cluster, HostId host, StripedChecker& checker, uint32_t substreams)
    : process(std::make_shared<Process>(
          cluster.world, fmt::format("user {}", host - kFirstClient),
          [](const std::exception_ptr& reason) { std::rethrow_exception(reason); })),
      world_(cluster.world),
      checker_(checker),
      model_(std::make_shared<const Model>(checker.noisy.model)),
      network_(cluster.wires.attach(host, *process)),
      core_(*process, *network_, cluster.file.nodes, {.cluster = cluster.file.name},
            {cluster.file.replicas, process->random()}),
      timer_(process->make_timer([this] {
        act(*head_);
        timer_->set(world_.now() + world_.between(1ms, 40ms));
      })) {
  const StreamRecord wanted{.name = "striped",
                            .model_id = model_->id(),
                            .rule = static_cast<uint8_t>(kDefaultRule),
                            .rule_version = model_->version(),
                            .substreams = substreams};
  creation_ = core_.catalog().create(wanted, model_->bytes(), for_ever(world_.now()),
                                     [this](const Result<StreamRecord>& result) {
                                       if (result.index() != 0)
                                         throw Violation(reason_of(std::get<1>(result)));
                                       head_ = std::get<0>(result);
                                       timer_->set(world_.now());
                                       creation_.reset();
                                     });
}

void StripedWriter::act(const StreamRecord& head) {
  if (!producer_) {
    producer_.emplace(
        core_, head,
        StripedProducer::Options{
            .model = model_, .least_width = 1 + world_.below(40), .on_change = [this] { on_change(); }});
  }
  const StripedProducer::Status& status = producer_->status();
  if (is_sealing_ || status.state != State::kOpen || !failure().empty()) return;
  if (closes ? status.settled_cost == taken_cost_ : seals && world_.chance(0.005)) {
    world_.count(closes ? "close" : "seal");
    is_sealing_ = true;
    return producer_->finish(closes ? Ending::kClose : Ending::kSeal);
  }
  if (!closes && !status.refusal && next_.round < status.acknowledged + kMostUnacknowledged) append();
}

void StripedWriter::append() {
  if (next_.round_in_shot == 0 && (shot_length_ != kFiniteLength || (seals && world_.chance(0.03))))
    shot_length_ = world_.chance(0.7) && seals ? kEndless : kFiniteLength;
  const auto shot_at = [&](uint64_t number) -> const StripedChecker::Shot& {
    StripedChecker::Shot& shot = writing_->shots[number];
    if (shot.length != 0) return shot;
    std::mt19937_64 random(process->random());
    shot.length = shot_length_ != kEndless ? shot_length_ : 50 + world_.below(1500);
    shot.defects = sample_shot(checker_.noisy, shot.length, random).defects;
    return shot;
  };
  Extent extent{next_, static_cast<uint32_t>(1 + world_.below(40)), shot_length_};
  if (const Round length = shot_at(next_.shot).length; shot_length_ != kFiniteLength) {
    extent.rounds = std::min<Round>(extent.rounds, length - next_.round_in_shot);
    if (next_.round_in_shot + extent.rounds + model_->folding().tail >= length)
      extent.shot_length = shot_length_ = length;
  }
  extent.sealed = seals && world_.chance(0.005);
  if (extent.sealed && world_.chance(0.5)) extent.rounds = 0;
  RoundLists defects;
  for (Round i = 0; i < extent.rounds; ++i)
    defects.add_round(shot_at(extent.at(i).shot).defects[extent.at(i).round_in_shot]);
  Bytes code;
  encode_rounds(defects, code);
  RoundBatch batch{extent, Blob(std::move(code))};
  next_ = extent.end();
  if (next_.round_in_shot == 0) writing_->shots.erase(next_.shot);  // It may get another length.
  taken_cost_ += ProducerCore::cost_of(batch);
  producer_->append(std::move(batch), ProducerCore::Code::kExact);
}

void StripedWriter::on_change() {
  const StripedProducer::Status& status = producer_->status();
  if (!failure().empty() || status.state == State::kOpening) return;
  if (status.refusal) {
    world_.count("refusal");
    require(status.refusal->first_round <= next_.round && !status.refusal->bound.empty(),
            "a refusal names round {}, which wasn't sent", status.refusal->first_round);
  }
  if (writing_ != nullptr) checker_.on_acknowledged(*writing_, status.acknowledged);
  if (writing_ != nullptr && std::exchange(seals_, status.seals) == status.seals) return;
  next_ = status.last ? status.last->end() : Position();
  log_info("the striped stream goes on from round {}", next_.round);
  require(status.settled_cost == taken_cost_, "a seal has left batches unsettled");
  writing_ = &checker_.on_producer_open(next_, acknowledged_before_);
  is_sealing_ = false;
  if (status.state != State::kClosed) return;
  require(checker_.end.value_or(next_) == next_, "the stream has two ends");
  checker_.end = next_;
}

void StripedReader::act(const StreamRecord& head) {
  if (!consumer_) {
    const auto on_corrections = [this](const CorrectionBatch& batch) {
      checker_.on_corrections(next_.value(), batch, chain_);
      next_ = batch.extent.end();
      unreported_cost_ += wire::cost_of(batch);
    };
    consumer_.emplace(
        core_, head, model_,
        ConsumerCore::Options{model_->windowing(), {}, on_corrections, [this] { on_change(); }});
  }
  if (!next_ || *next_ == confirmed_ || world_.now() < next_confirmation_ || !failure().empty()) return;
  next_confirmation_ = world_.now() + confirm_period_;
  confirmed_ = *next_;
  consumer_->confirm({{confirmed_}, Blob(pack(chain_))});
  consumer_->make_room(std::exchange(unreported_cost_, 0));
}

void StripedReader::on_change() {
  const StripedConsumer::Status& status = consumer_->status();
  if (!status.start || !failure().empty()) return;
  if (!next_) {
    if (status.saved.state.size() != 0) chain_ = unpack<Chain>(status.saved.state.view());
    checker_.on_consumer_open(*status.start, chain_, confirmed_before_);
    next_ = confirmed_ = *status.start;
    if (next_->round != 0) world_.count("consumer resumed from its cursor");
  }
  checker_.confirmed = std::max(checker_.confirmed, status.saved.progress.position);
  require(!status.ended || (next_->round >= checker_.acknowledged && *next_ == checker_.end.value_or(*next_)),
          "the stream ends at round {}, but {} were acknowledged", next_->round, checker_.acknowledged);
}

}  // namespace seamgrid::simulator
