#include "client/consumer.h"

#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/tuple.h>

#include <array>
#include <cmath>

#include "base/pack.h"
#include "device/circuit_interpreter.h"
#include "offline/shot_tracker.h"
#include "offline/stream_gaps.h"
#include "python/streams.h"
#include "rounds/samples/bits.h"

namespace seamgrid {
namespace {

/// A cursor's state is this version, whether the shot under way has failed, its packed observables so far,
/// and then the user's own bytes.
constexpr uint8_t kStateVersion = 1;
/// This version has kMark after the observables.
constexpr uint8_t kMarkedVersion = 2;
constexpr std::array<uint8_t, 8> kMark{0xD1, 0x5E, 0xA3, 0x67, 0x1D, 0xC8, 0x9B, 0x40};

/// A C++ consumer of release 0.2.0 didn't say that its state is bare, and a tally of 1 looks like version 1.
/// It could read only the first two versions of models, and between shots the observables don't matter.
bool needs_mark(const Model& model, const Position& at) {
  return model.version() <= kModelVersion && at.round_in_shot != 0;
}

/// `peek_shots` takes no further batch once it has this many parts.
constexpr size_t kMostParts = 1 << 16;

/// Nor does it once it has taken this long, as it can with gaps. Ctrl-C and other threads then get a turn.
constexpr Duration kLongestPeek = std::chrono::milliseconds(50);
/// The gaps of fewer detectors are found with the GIL held, in less time than handing it over could take.
constexpr uint64_t kManyDetectors = 1 << 18;

/// All that confirming a correction saves. Python holds it as bytes, which the user's changes to the
/// correction's arrays can't reach.
struct Receipt {
  uint64_t stream = 0;
  Position end;
  Blob header;  ///< Of the cursor's state.
  SG_FIELDS(stream, end, header)
};

/// A batch of corrections, cut into parts that each lie in one shot.
struct Parts {
  struct Part {
    Extent extent;
    size_t first_round;  ///< In `edges`.
    bool failed;
  };

  std::vector<Part> parts;
  RoundLists edges;
  Bytes observables;         ///< Packed, for each part: those of its shot so far.
  std::vector<double> gaps;  ///< If they were asked for: by part and observable, or NaN.
  size_t taken = 0;
};

std::tuple<uint64_t, Round, Round> to_tuple(const Position& at) {
  return {at.shot, at.round_in_shot, at.round};
}

/// Of the shot that the cursor lies in. Throws `Error` if its state doesn't tell.
ShotTotal total_in(const roundlog::SavedCursor& cursor, const Model& model, std::string_view title) {
  const size_t width = (model.observable_count() + 7) / 8;
  const ByteView state = cursor.state.view();
  const Position& at = cursor.progress.position;
  device::check_edges_suffice(model, state);
  if (cursor.is_bare || state.empty()) {
    if (at.round_in_shot == 0) return {};
    throw Error(
        "{}: its cursor is in round {} of shot {}, and lacks that shot's observables so far. Read on "
        "with the program that saved it, until it confirms the end of a shot",
        title, at.round_in_shot, at.shot);
  }
  if (state[0] != kStateVersion && state[0] != kMarkedVersion) {
    throw Error("the stream's cursor has format {}, but this package reads {} and {}", state[0],
                kStateVersion, kMarkedVersion);
  }
  const uint32_t last_bits = model.observable_count() % 8;
  const size_t marked = state[0] == kMarkedVersion ? kMark.size() : 0;
  if (state.size() < 2 + width + marked || state[1] > 1 ||
      (last_bits != 0 && state[1 + width] >> last_bits != 0) ||
      !std::equal(kMark.begin(), kMark.begin() + marked, state.begin() + 2 + width))
    throw Error("{}: its cursor has the state of a program that isn't this package", title);
  ShotTotal total{std::vector<uint64_t>((width + 7) / 8), state[1] != 0};
  std::copy_n(state.data() + 2, width, reinterpret_cast<uint8_t*>(total.observables.data()));
  return total;
}

/// Whether nothing shows that the observables in this cursor, which `total_in` takes, are this package's.
bool is_doubtful(const roundlog::SavedCursor& cursor, const Model& model) {
  const ByteView state = cursor.state.view();
  return needs_mark(model, cursor.progress.position) && state.size() >= 2 && state[0] == kStateVersion &&
         state[1] == 0;
}

/// A consumer that gives corrections shot by shot. Reading has two steps, so that an interrupt loses nothing:
/// a `peek` makes the result and leaves it in place, and `take` removes it.
class PartConsumer {
 public:
  PartConsumer(Client& client, const StreamName& name, bool finds_gaps, bool cursor_by_python)
      : consumer_(client.open_consumer_handle(
            name, {}, {}, std::bind_front(check_stream, std::ref(client), name, finds_gaps))),
        model_(handle().model()),
        width_((model_.observable_count() + 7) / 8),
        doubts_cursor_(!cursor_by_python && is_doubtful(handle().saved(), model_)),
        tracker_(model_, first_total()),
        taken_until_(handle().saved().progress.position),
        notes_checked_until_(taken_until_.round) {
    if (finds_gaps) gaps_.emplace(model_, handle().rule());
  }
  PartConsumer(const PartConsumer&) = delete;
  PartConsumer& operator=(const PartConsumer&) = delete;
  ~PartConsumer() {
    wait_without_raising([this] { consumer_.reset(); });
  }

  ConsumerHandle& handle() const { return **consumer_; }
  const Model& model() const { return model_; }
  bool doubts_cursor() const { return doubts_cursor_; }
  bool finished() const { return handle().finished() && !arrived_ && unread_.empty(); }

  auto saved() const {
    const roundlog::SavedCursor cursor = handle().saved();
    const ByteView state = cursor.state.view();
    const size_t header =
        cursor.is_bare || state.empty() ? 0 : std::min(header_size(state[0] == kMarkedVersion), state.size());
    return std::tuple(to_tuple(cursor.progress.position), to_python(state.subspan(header)));
  }

  /// The fields of the next `Correction`. None on a timeout, or at the end.
  nb::object peek(Seconds timeout) {
    if (!has_unread(timeout)) return nb::none();
    const Parts& batch = unread_.front();
    const Parts::Part& part = batch.parts[batch.taken];
    const Extent& extent = part.extent;
    const RoundsView edges = RoundsView(batch.edges).slice(part.first_round, extent.rounds);
    std::vector<DetectorPair> pairs;
    append_detector_pairs(model_, extent.shot_length, extent.first.round_in_shot, edges, pairs);
    std::vector<int64_t> edge_rounds;
    edge_rounds.reserve(pairs.size());
    for (size_t round = 0; round < edges.rounds(); round++) {
      edge_rounds.insert(edge_rounds.end(), edges[round].size(), extent.first.round_in_shot + round);
    }
    Bytes observables;
    append_observables(batch, batch.taken, observables);
    std::vector<double> gaps;
    append_gaps(batch, batch.taken, gaps);
    peeked_ = 1;
    return nb::make_tuple(
        nb::make_tuple(extent.first.shot, extent.first.round_in_shot, extent.rounds,
                       to_array(std::move(pairs)), to_array<int64_t>(std::move(edge_rounds)),
                       to_array<uint8_t>(std::move(observables)), extent.sealed, part.failed,
                       extent.shot_length),
        to_tuple(extent.end()), receipt_of(batch, batch.taken),
        gap_array(std::move(gaps), {model_.observable_count()}));
  }

  /// The same for `Predictions`, of all that has come.
  nb::object peek_shots(Seconds timeout) {
    if (!has_unread(timeout)) return nb::none();
    peeked_ = 0;
    std::vector<int64_t> shots;
    Bytes observables;
    std::vector<double> gaps;
    Bytes sealed;
    Bytes failed;
    size_t batches = 0;
    const Exclusive exclusive(busy_, handle());
    const Time deadline = Clock::now() + kLongestPeek;
    while (peeked_ < kMostParts && (batches < unread_.size() || (Clock::now() < deadline && has_more()))) {
      const Parts& batch = unread_[batches++];
      for (size_t at = batch.taken; at < batch.parts.size(); at++, peeked_++) {
        const Parts::Part& part = batch.parts[at];
        if (part.extent.end().round_in_shot != 0) continue;
        shots.push_back(part.extent.first.shot);
        append_observables(batch, at, observables);
        append_gaps(batch, at, gaps);
        sealed.push_back(part.extent.sealed);
        failed.push_back(part.failed);
      }
    }
    const Parts& last = unread_[batches - 1];
    const size_t count = shots.size();
    return nb::make_tuple(
        nb::make_tuple(to_array<int64_t>(std::move(shots)),
                       to_array<uint8_t>(std::move(observables), {count, model_.observable_count()}),
                       to_array<bool>(std::move(sealed)), to_array<bool>(std::move(failed))),
        to_tuple(last.parts.back().extent.end()), receipt_of(last, last.parts.size() - 1),
        gap_array(std::move(gaps), {count, model_.observable_count()}));
  }

  /// Removes what was last peeked at.
  void take() {
    for (; peeked_ != 0; peeked_--) {
      Parts& batch = unread_.front();
      taken_until_ = batch.parts[batch.taken++].extent.end();
      if (batch.taken == batch.parts.size()) unread_.pop_front();
    }
  }

  void confirm(const nb::bytes& packed_receipt, const nb::bytes& own_state) const {
    ConsumerHandle& stream = handle();
    const auto receipt = unpack<Receipt>(view_of(packed_receipt));
    if (receipt.stream != stream.stream_identity()) {
      throw Error("{}: can't confirm a correction of another stream", stream.title());
    }
    if (receipt.end > taken_until_) {
      throw Error("{}: can't confirm round {}, having read up to round {}", stream.title(), receipt.end.round,
                  taken_until_.round);
    }
    if (const size_t room =
            stream.most_state() - std::min(header_size(/*is_marked=*/true), stream.most_state());
        own_state.size() > room) {
      throw Error("the state has {} bytes, but at most {} can be saved", own_state.size(), room);
    }
    Bytes state;
    for (const ByteView part : {receipt.header.view(), view_of(own_state)}) {
      state.insert(state.end(), part.begin(), part.end());
    }
    stream.confirm({receipt.end, std::move(state)}, /*is_bare=*/receipt.header.size() == 0);
  }

 private:
  static void check_stream(Client& client, const StreamName& name, bool finds_gaps, const Model& model) {
    const ShotTracker refuses_programs(model);
    if (finds_gaps) StreamGaps::check_model(model);
    client.check_stream(name, [&](const wire::Glance& glance) {
      total_in(glance.cursor, model, fmt::format("stream \"{}\"", name.name));
    });
  }

  ShotTotal first_total() const {
    ShotTotal total = total_in(handle().saved(), model_, handle().title());
    total.failed |= doubts_cursor_;
    return total;
  }

  size_t header_size(bool is_marked) const { return 2 + width_ + (is_marked ? kMark.size() : 0); }

  ByteView observables_of(const Parts& batch, size_t part) const {
    return ByteView(batch.observables).subspan(part * width_, width_);
  }

  void append_observables(const Parts& batch, size_t part, Bytes& out) const {
    append_bits(observables_of(batch, part), model_.observable_count(), out);
  }

  void append_gaps(const Parts& batch, size_t part, std::vector<double>& out) const {
    const size_t count = gaps_ ? model_.observable_count() : 0;
    std::ranges::copy(std::span(batch.gaps).subspan(part * count, count), std::back_inserter(out));
  }

  nb::object gap_array(std::vector<double> gaps, std::initializer_list<size_t> shape) const {
    return gaps_ ? nb::cast(to_array<double>(std::move(gaps), shape)) : nb::none();
  }

  nb::bytes receipt_of(const Parts& batch, size_t part) const {
    const Position end = batch.parts[part].extent.end();
    const bool is_marked = needs_mark(model_, end);
    Bytes header{is_marked ? kMarkedVersion : kStateVersion, batch.parts[part].failed};
    std::ranges::copy(observables_of(batch, part), std::back_inserter(header));
    if (is_marked) std::ranges::copy(kMark, std::back_inserter(header));
    return to_python(pack(Receipt{handle().stream_identity(), end, Blob(std::move(header))}));
  }

  bool has_unread(Seconds timeout) {
    ConsumerHandle& stream = handle();
    const Exclusive exclusive(busy_, stream);
    stream.check_alive();
    while (unread_.empty()) {
      if (damage_) std::rethrow_exception(damage_);
      wait_for(timeout, [&](Duration time) {
        return arrived_ || (arrived_ = stream.read(time)) || stream.finished();
      });
      if (!arrived_) return false;
      add_arrived();
    }
    return true;
  }

  /// Whether another batch was there to add. An error waits until what came before it is read.
  bool has_more() {
    const size_t before = unread_.size();
    try {
      if (damage_) return false;
      if (!arrived_) arrived_ = handle().read_ahead();
      if (arrived_) add_arrived();
    } catch (const Error&) {
      return false;
    }
    return unread_.size() > before;
  }

  /// If it throws, the batch stays for the next call.
  void add_arrived() {
    while (model_.steering() == Steering::kWeights && notes_checked_until_ < arrived_->extent.end().round) {
      const GilReleased released;
      const wire::Notes page = handle().read_notes(notes_checked_until_);
      device::check_makes_no_choice(page.notes);
      notes_checked_until_ = page.until;
    }
    add(*std::exchange(arrived_, std::nullopt));
  }

  void add(const CorrectionBatch& corrections) {
    Parts batch;
    try {
      std::optional<GilReleased> released;
      uint64_t detectors = 0;
      tracker_.add(corrections, [&](const ShotPart& part) {
        if (gaps_) {
          const Extent& extent = part.extent;
          detectors += model_.first_detector(extent.first.round_in_shot + extent.rounds, extent.shot_length);
          if (detectors >= kManyDetectors && !released) released.emplace();
          const std::vector<Gap> gaps = gaps_->add(part).value_or(std::vector<Gap>());
          std::ranges::transform(gaps, std::back_inserter(batch.gaps), to_number);
          batch.gaps.resize((batch.parts.size() + 1) * model_.observable_count(), NAN);
        }
        batch.parts.push_back({part.extent, batch.edges.rounds(), part.total.failed});
        batch.edges.add_rounds(part.edges);
        std::ranges::copy(bits_of(part.total.observables).first(width_),
                          std::back_inserter(batch.observables));
      });
    } catch (const Error&) {
      damage_ = std::current_exception();
    }
    if (!batch.parts.empty()) unread_.push_back(std::move(batch));
  }

  std::optional<OwnedHandle<ConsumerHandle>> consumer_;
  const Model model_;
  const size_t width_;        ///< Of packed observables.
  const bool doubts_cursor_;  ///< Then the shot that was under way has failed.
  ShotTracker tracker_;
  std::optional<StreamGaps> gaps_;
  std::optional<CorrectionBatch> arrived_;  ///< It follows `unread_`, once its notes are checked.
  std::deque<Parts> unread_;                ///< Invariant: each has a part that isn't taken.
  size_t peeked_ = 0;                       ///< In parts.
  Position taken_until_;
  Round notes_checked_until_;  ///< Of a soft stream.
  std::exception_ptr damage_;  ///< A batch was malformed, so nothing may follow it.
  bool busy_ = false;
};

}  // namespace

void bind_consumer(nb::module_& module) {
  nb::class_<PartConsumer>(module, "Consumer")
      .def(nb::init<Client&, const StreamName&, bool, bool>(), nb::arg(), nb::arg(), nb::arg(),
           nb::arg("cursor_by_python") = false, WithoutGil())
      .def_prop_ro("doubts_cursor", &PartConsumer::doubts_cursor)
      .def("model", [](const PartConsumer& self) { return self.model(); })
      .def("finished", &PartConsumer::finished)
      .def("obstacle", [](const PartConsumer& self) { return self.handle().obstacle(); })
      .def("saved", [](const PartConsumer& self) { return self.saved(); })
      .def("peek", &PartConsumer::peek, nb::arg().none())
      .def("peek_shots", &PartConsumer::peek_shots, nb::arg().none())
      .def_prop_ro("take",
                   [](PartConsumer& self) {
                     self.take();
                     return true;
                   })
      .def("confirm", &PartConsumer::confirm)
      .def(
          "flush",
          [](const PartConsumer& self, Seconds timeout) {
            return wait_for(timeout, [&](Duration time) { return self.handle().flush(time); });
          },
          nb::arg().none())
      .def(
          "save",
          [](const PartConsumer& self, bool already_raising) {
            save_streams({self.handle().shared_from_this()}, already_raising);
          },
          nb::arg("already_raising"));
}

}  // namespace seamgrid
