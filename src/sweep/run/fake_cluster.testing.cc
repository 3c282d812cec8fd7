#include "sweep/run/fake_cluster.testing.h"

#include <algorithm>

#include "base/error.h"
#include "decode/reference.h"
#include "rounds/codec.h"

namespace seamgrid {

struct FakeCluster::Stream {
  Stream(const FakeCluster& cluster, Model model, Rule rule)
      : cluster(cluster), model(std::move(model)), rule(rule) {}

  Position end() const { return last ? last->end() : Position{}; }

  void append(const RoundBatch& batch) {
    check_follows(model, last, batch.extent);
    last = batch.extent;
    decode_rounds(batch.defects.view(), 0, batch.extent.rounds, rounds);
    while (decoded.round < rounds.rounds() && decode_segment()) continue;
    if (on_readable) on_readable();
  }

  bool decode_segment() {
    const Round shot_start = decoded.round - decoded.round_in_shot;
    const Round have = rounds.rounds() - shot_start;
    Segment segment = segment_at(model.windowing(), last->shot_length, decoded.round_in_shot);
    const bool cut = segment.window.end > have;
    if (cut && !last->sealed) return false;
    segment = cut_short(segment, have);
    const RoundLists edges = reference_segment(model, rule, last->shot_length, segment.begin, 0,
                                               RoundsView(rounds).slice(shot_start, segment.window.end))
                                 .value();
    Bytes code;
    encode_rounds(edges, code);
    const CorrectionBatch batch{.extent = {decoded, static_cast<uint32_t>(edges.rounds()), last->shot_length,
                                           cut && segment.end == have},
                                .edges = Blob(code),
                                .carried_in = segment.begin == 0 ? std::vector<EdgeIndex>() : carried,
                                .depends_until = shot_start + segment.window.end};
    carried.clear();
    for (const EdgeIndex edge : edges[edges.rounds() - 1]) {
      if (model.kind(segment.end - 1, last->shot_length).edges[edge].far == Far::kNextRound)
        carried.push_back(edge);
    }
    decoded = batch.extent.end();
    for (CorrectionBatch& out : cluster.tamper ? cluster.tamper(batch, emitted++) : std::vector{batch}) {
      unread.push_back(corrected.emplace_back(std::move(out)));
    }
    return true;
  }

  const FakeCluster& cluster;
  const Model model;
  const Rule rule;
  std::mutex mutex;
  std::optional<Extent> last;
  RoundLists rounds;
  Position decoded;
  std::vector<EdgeIndex> carried;
  size_t emitted = 0;
  std::deque<CorrectionBatch> unread;
  std::vector<CorrectionBatch> corrected;
  size_t reads_left = SIZE_MAX;
  Position read_until;
  Cursor cursor;
  std::function<void()> on_readable;
  bool deleted = false;
};

namespace {

/// Both ends of a stream.
class Handle : public Producer, public Consumer {
 public:
  explicit Handle(std::shared_ptr<FakeCluster::Stream> stream) : stream_(std::move(stream)) {}

  Position next() const override { return (lock(), stream_->end()); }
  std::optional<Refusal> offer(const RoundBatch& batch) override {
    const auto held = lock();
    const Round first = batch.extent.first.round;
    if (first - stream_->cursor.position.round >= stream_->cluster.unread_bound) {
      return Refusal{first, "unread rounds", std::chrono::milliseconds(5)};
    }
    Round seal_at = stream_->cluster.seal_at.value_or(0);
    if (const Round every = stream_->cluster.seal_every; every != 0 && first >= seal_at)
      seal_at += ((first - seal_at) / every + 1) * every;
    if (first < seal_at && seal_at <= first + batch.extent.rounds) {
      stream_->append({{batch.extent.first, static_cast<uint32_t>(seal_at - first), batch.extent.shot_length,
                        /*sealed=*/true},
                       batch.defects});
      throw Error("the nodes sealed the shot");
    }
    stream_->append(batch);
    return std::nullopt;
  }
  Round acknowledged() const override { return next().round; }
  Round refused() const override { return 0; }
  bool flush(Duration) override { return true; }
  void abandon() override {}
  std::optional<Position> seal(Duration) override {
    const auto held = lock();
    if (stream_->end().round_in_shot != 0) {
      stream_->append({{stream_->end(), 0, stream_->last->shot_length, /*sealed=*/true}});
    }
    return stream_->end();
  }
  std::optional<Position> close(Duration timeout) override { return seal(timeout); }

  const Model& model() const override { return stream_->model; }
  Cursor saved() const override { return (lock(), Cursor(stream_->cursor)); }
  std::optional<CorrectionBatch> read(Duration) override {
    const auto held = lock();
    if (stream_->unread.empty() || stream_->reads_left == 0) return std::nullopt;
    --stream_->reads_left;
    stream_->read_until = stream_->unread.front().extent.end();
    CorrectionBatch batch = std::move(stream_->unread.front());
    stream_->unread.pop_front();
    return batch;
  }
  bool finished() const override { return false; }
  void confirm(Cursor cursor) override { lock(), stream_->cursor = std::move(cursor); }

 private:
  std::unique_lock<std::mutex> lock() const { return std::unique_lock(stream_->mutex); }

  std::shared_ptr<FakeCluster::Stream> stream_;
};

}  // namespace

StreamPlan small_plan(Round shot_length, std::optional<double> rate, const LatticeOptions& lattice) {
  NoisyModel noisy = compile_noisy_model(surface_code_dem(lattice), "test");
  noisy.model = noisy.model.with_windowing({.core = 20, .buffer = 3});
  return {.entry = {.rate = rate},
          .device = std::make_shared<SimulatedDevice>(noisy),
          .shot_length = shot_length,
          .key = NoiseKey("test")};
}

StreamService FakeCluster::service() {
  return {.open_producer =
              [this](const StreamName& name, const Model& model, const StreamOptions& options) {
                const std::lock_guard lock(mutex_);
                return std::make_unique<Handle>(streams_[name.name] =
                                                    std::make_shared<Stream>(*this, model, *options.rule));
              },
          .open_consumer =
              [this](const StreamName& name, std::function<void()> on_readable) {
                const std::lock_guard lock(mutex_);
                if (!streams_.contains(name.name)) throw Error("there is no stream {}", name.name);
                streams_[name.name]->on_readable = std::move(on_readable);
                return std::make_unique<Handle>(streams_[name.name]);
              },
          .delete_stream =
              [this](const StreamName& name) {
                const std::lock_guard lock(mutex_);
                if (streams_.contains(name.name)) streams_[name.name]->deleted = true;
              },
          .cpu_seconds = [] { return ServerCpuMeter::Readings(); },
          .survey =
              [this] {
                const std::lock_guard lock(mutex_);
                ClusterSurvey survey{.clients = clients};
                for (const auto& [name, stream] : streams_) {
                  if (!stream->deleted) survey.streams.push_back({"", name});
                }
                return survey;
              }};
}

size_t FakeCluster::stream_count() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::count_if(streams_, [](const auto& named) { return !named.second->deleted; });
}

RoundLists FakeCluster::saved_rounds(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  return streams_.at(name)->rounds;
}

Cursor FakeCluster::cursor_of(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  return Handle(streams_.at(name)).saved();
}

Client::Ends FakeCluster::take_over(const std::string& name, std::function<void()> on_readable,
                                    size_t reads) {
  const std::lock_guard lock(mutex_);
  const std::shared_ptr<Stream>& stream = streams_.at(name);
  const std::lock_guard held(stream->mutex);
  stream->on_readable = std::move(on_readable);
  stream->reads_left = reads;
  stream->unread.clear();
  std::ranges::copy_if(
      stream->corrected, std::back_inserter(stream->unread),
      [&](const CorrectionBatch& batch) { return batch.extent.first >= stream->cursor.position; });
  return {std::make_unique<Handle>(stream), std::make_unique<Handle>(stream), stream->last};
}

bool FakeCluster::has_stopped_at_cursor(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  Stream& stream = *streams_.at(name);
  const std::lock_guard held(stream.mutex);
  return stream.reads_left == 0 && stream.cursor.position == stream.read_until;
}

void FakeCluster::plant(const std::string& name, const Model& model, const Cursor& cursor) {
  const std::lock_guard lock(mutex_);
  (streams_[name] = std::make_shared<Stream>(*this, model, kDefaultRule))->cursor = cursor;
}

}  // namespace seamgrid
