#include "grid/chain/chain.h"

#include <ranges>

#include "decode/half_pass.h"
#include "grid/chain/place.h"
#include "grid/chain/quiet_tree.h"
#include "grid/chain/scouted.h"
#include "grid/chain/slice.h"
#include "grid/chain/transcript.h"
#include "grid/scratch.h"
#include "model/erasures.h"

namespace seamgrid {
namespace chain {
namespace {

/// Starts each message.
struct Heading {
  enum Kind : uint32_t { kLeftovers, kStride, kPeeling, kEdges, kReport, kVerdict, kTwinEdges, kTwinStuck };

  uint16_t pass;  ///< From 1.
  uint8_t is_sequel;
  uint8_t has_sequel;
  Kind kind;
  uint32_t stride;
  uint32_t hops;  ///< The longest run of letters that led to this one.

  /// The letters across one cut are read in this order.
  uint64_t turn() const { return (uint64_t{pass} << 8 | kind) << 40 | uint64_t{stride} << 1 | is_sequel; }
};

/// The letters from one neighbour that have come before their turn. Their memory is used again.
class Inbox {
 public:
  void clear() {
    for (Letter& letter : letters_) letter.heading = {};
  }

  /// Those before `now` are no longer wanted.
  void add(const Heading& heading, ByteView body, const Heading& now) {
    auto spare =
        std::ranges::find_if(letters_, [&](const Letter& old) { return old.heading.turn() < now.turn(); });
    Letter& letter = spare != letters_.end() ? *spare : letters_.emplace_back();
    letter.heading = heading;
    letter.body.assign(body.begin(), body.end());
  }

  struct Letter {
    Heading heading;
    Bytes body;
  };
  const Letter* find(uint64_t turn) const {
    const auto found =
        std::ranges::find(letters_, turn, [](const Letter& one) { return one.heading.turn(); });
    return found == letters_.end() ? nullptr : &*found;
  }

 private:
  std::vector<Letter> letters_;
};

struct Memory {
  Slice slice;
  std::array<Inbox, 2> inboxes;
  Bytes outgoing;
  Bytes from_twin;
  // In this exchange.
  Saying to_transcript, to_scout, from_scout;
};

/// One slice's letters, and the order of its steps.
class ChainPart final : public WindowPart, private HalfPassRunner {
 public:
  ChainPart(const GridWindow& window, const Place& place, RoundsView defects, kernel::State& state)
      : place_(place),
        all_passes_(window.model->half_passes(window.rule)),
        passes_(place_.chains == 1 ? all_passes_ : all_passes_.subspan(place_.chain, 1)),
        run_(passes_),
        tree_(place_.slice, place_.slices, place_.has_scout),
        transcript_bytes_(place_.takes_transcript() ? window.leg.transcript : Blob()) {
    if (place_.is_empty()) {
      progress_ = Progress::kFinished;
      return;
    }
    for (Inbox& inbox : memory_->inboxes) inbox.clear();
    tree_.start_half_pass();
    const auto cut = [&](Side side) {
      return place_.has_cut(side) ? std::optional(cut_round(side)) : std::nullopt;
    };
    const Slab& slab = window.slab;
    slice_.load(state, *window.model,
                {slab.shot_length, slab.begin + place_.input.begin, slab.begin + place_.input.end}, defects,
                {cut(kEarlier), cut(kLater)}, place_.is_thick);
  }

  void receive(BoxIndex from, ByteView message) override {
    MessageReader reader(message);
    const auto heading = reader.get<Heading>();
    const uint32_t from_slice = from / place_.chains;
    switch (heading.kind) {
      case Heading::kReport:
        if (heading.pass > settled_passes_) tree_.add(from_slice, reader.get<QuietReport>());
        break;
      case Heading::kVerdict:
        verdict_ = reader.get<QuietReport>();
        break;
      case Heading::kTwinEdges:
      case Heading::kTwinStuck:
        twin_ = heading.kind;
        memory_->from_twin.assign(reader.rest().begin(), reader.rest().end());
        break;
      default:
        const Side side = from_slice < place_.slice ? kEarlier : kLater;
        if (heading.turn() == awaited_[side] && !finished()) return hear(side, heading, reader.rest());
        memory_->inboxes[side].add(heading, reader.rest(), now_);
    }
  }

  bool advance(Outbox& outbox) override {
    if (finished()) return false;
    outbox_ = &outbox;
    progress_ = run_.advance(*this);
    if (place_.chains == 2 && finished()) progress_ = meet_twin();
    return progress_ == Progress::kWorking;
  }

  bool finished() const override { return progress_ == Progress::kFinished || failed(); }
  bool failed() const override { return progress_ == Progress::kStuck; }
  bool refutes_transcript() const override { return refutes_transcript_; }
  Bytes take_transcript() override { return std::move(next_transcript_); }
  RoundRange result_rounds() const override { return place_.result(place_.chain); }
  GridCounts counts() const override { return counts_; }
  bool cuts_edges() const override { return place_.slices > (place_.has_scout ? 2 : 1); }
  void append(Round begin, Round end, RoundLists& edges) override { slice_.append_edges(begin, end, edges); }

 private:
  void start(const HalfPass& pass) override {
    now_ = {.pass = static_cast<uint16_t>(now_.pass + 1), .kind = Heading::kLeftovers};
    part_ = pass.part;
    last_news_ = {};
    counts_.defects_grown += slice_.defects(pass.part);
    if (place_.is_thick) {
      slice_.pair_alone(pass);
      return start_stride();
    }
    slice_.pair(pass);
    start_exchange(Heading::kLeftovers);
    for (const Side side : kSides) {
      if (!place_.has_cut(side)) continue;
      const uint32_t first = side == kEarlier ? cut_round(side) + 1 : cut_round(side) - Slice::kPairingRounds;
      slice_.write_leftovers(side, first, first + Slice::kPairingRounds, start_message(now_.kind));
      send_across(side);
    }
  }

  /// Of the slice's slab.
  uint32_t cut_round(Side side) const {
    return (side == kEarlier ? place_.own.begin : place_.own.end) - place_.input.begin;
  }

  /// Returns whether both letters have come.
  bool hear_both() {
    for (const Side side : kSides) hear_early_letters(side);
    return has_heard_all();
  }

  Progress advance() override {
    if (now_.kind == Heading::kLeftovers) {
      if (!hear_both()) return Progress::kWaiting;
      slice_.pair_again();
      start_stride();
    }
    if (now_.kind == Heading::kStride && has_settled()) {
      if (std::exchange(verdict_, std::nullopt)->is_stuck != 0) return Progress::kStuck;
      slice_.start_peeling();
      start_exchange(Heading::kPeeling);
      write_letters();
    }
    if (now_.kind == Heading::kEdges) {
      if (!hear_both()) return Progress::kWaiting;
      return end_exchange() ? Progress::kFinished : Progress::kStuck;
    }
    if (!exchange()) return Progress::kWaiting;
    if (!end_exchange()) return Progress::kStuck;
    if (now_.kind == Heading::kStride) {
      slice_.end_stride();
      start_stride();
    } else {
      slice_.end_peeling();
      start_exchange(Heading::kEdges);
      send_edges();
    }
    return Progress::kWorking;
  }

  /// A quiet slice goes on taking strides, since its neighbours can't know that it has no news.
  void start_stride() {
    const bool awaits_transcript =
        transcript_.has_turns(now_.turn() + 1, Heading{.pass = now_.pass, .kind = Heading::kPeeling}.turn());
    if (slice_.is_quiet() && !awaits_transcript)
      tree_.add(place_.slice, {last_news_, slice_.has_odd_cluster()});
    slice_.grow();
    start_exchange(Heading::kStride);
    write_letters();
    slice_.catch_up();
  }

  /// Passes reports up the tree, and its verdict down.
  bool has_settled() {
    if (const std::optional<QuietReport> report = tree_.take_report()) {
      if (place_.slice == 0) {
        verdict_ = report;
      } else {
        send_on_tree(tree_.parent(), Heading::kReport, *report);
      }
    }
    if (!verdict_) return false;
    for (const uint32_t child : tree_.children() | std::views::reverse)
      send_on_tree(child, Heading::kVerdict, *verdict_);
    settled_passes_ = now_.pass;
    tree_.start_half_pass();
    return true;
  }

  void start_exchange(Heading::Kind kind) {
    now_.kind = kind;
    now_.stride++;
    if (kind != Heading::kStride) now_.stride = 0;
    for (const Side side : kSides) awaited_[side] = place_.has_cut(side) ? now_.turn() : kNoTurn;
    if (!place_.takes_transcript() && !place_.hands_transcript()) return;
    using enum Saying::Topic;
    for (Saying* const saying : {&memory_->to_transcript, &memory_->to_scout, &memory_->from_scout})
      saying->start(kind == Heading::kStride ? kClusters : kind == Heading::kPeeling ? kTrees : kEdges);
    if (place_.takes_transcript())
      memory_->inboxes[kEarlier].add(now_, transcript_.at(now_.turn()).letter, now_);
  }

  /// False if it refutes the transcript, whose later letters would then make no sense here.
  bool end_exchange() {
    if (place_.hands_transcript())
      Transcript::add(next_transcript_, now_.turn(), memory_->to_scout, memory_->from_scout);
    refutes_transcript_ =
        place_.takes_transcript() && memory_->to_transcript.digest() != transcript_.at(now_.turn()).digest;
    return !refutes_transcript_;
  }

  bool has_heard_all() const { return (awaited_[kEarlier] | awaited_[kLater]) == kNoTurn; }

  /// They leave at once, so that all slices hear the bulk of the news at the same time. Only sequels, which
  /// are short, pass from one to the next.
  void write_letters() {
    for (const Side side : kSides) {
      owes_sequel_[side] = slice_.relays();
      if (!place_.has_cut(side)) continue;
      slice_.write(side, start_message(now_.kind, false, slice_.relays()));
      send_news(side);
    }
  }

  /// Returns whether it is complete.
  bool exchange() {
    for (const Side from : kSides) {
      hear_early_letters(from);
      const Side to = opposite(from);
      if (awaited_[from] != kNoTurn || !std::exchange(owes_sequel_[to], false)) continue;
      slice_.write_sequel(to, start_message(now_.kind, true));
      send_news(to);
    }
    return has_heard_all();
  }

  void send_news(Side to) {
    if (memory_->outgoing.size() != sizeof(Heading)) last_news_[to] = now_.stride;
    send_across(to);
  }

  void hear_early_letters(Side from) {
    while (awaited_[from] != kNoTurn) {
      const Inbox::Letter* const letter = memory_->inboxes[from].find(awaited_[from]);
      if (letter == nullptr) return;
      hear(from, letter->heading, letter->body);
    }
  }

  /// The one that is awaited.
  void hear(Side from, const Heading& heading, ByteView letter) {
    awaited_[from] = heading.has_sequel != 0 ? awaited_[from] + 1 : kNoTurn;
    counts_.exchanges = std::max(counts_.exchanges, heading.hops);
    if (from == kLater && place_.hands_transcript()) memory_->from_scout.add(letter);
    if (now_.kind == Heading::kLeftovers) return slice_.hear_leftovers(from, MessageReader(letter));
    if (now_.kind == Heading::kEdges) return slice_.hear_edges(from, part_, MessageReader(letter));
    if (!letter.empty()) last_news_[from] = now_.stride;
    slice_.hear(from, MessageReader(letter));
  }

  /// A neighbour's next half-pass is guided by the edges in its halo. After the last, the later one only
  /// needs the edges that are carried into its rounds.
  void send_edges() {
    const bool is_last = now_.pass == passes_.size();
    const uint32_t begin = cut_round(kEarlier);
    const uint32_t end = cut_round(kLater);
    if (is_last) awaited_[kLater] = kNoTurn;
    for (const Side side : kSides) {
      if (!place_.has_cut(side) || (is_last && side == kEarlier)) continue;
      const RoundRange rounds = side == kEarlier ? RoundRange{begin, begin + place_.halo}
                                                 : RoundRange{end - (is_last ? 1 : place_.halo), end};
      slice_.write_edges(side, rounds.begin, rounds.end, start_message(Heading::kEdges));
      send_across(side);
    }
  }

  /// Twins have the same rounds, and swap their parts' edges for the halves that they answer for.
  Progress meet_twin() {
    const uint32_t other = 1 - place_.chain;
    if (!std::exchange(has_told_twin_, true)) {
      Bytes& letter = start_message(failed() ? Heading::kTwinStuck : Heading::kTwinEdges);
      const RoundRange rounds = place_.result(other);
      const uint32_t first = place_.input.begin;
      if (!failed())
        slice_.write_edges(kEarlier, std::max(rounds.begin - first, 1U) - 1, rounds.end - first, letter);
      send_letter(place_.slice * 2 + other);
    }
    if (failed() || twin_ == Heading::kTwinStuck) return Progress::kStuck;
    if (!twin_) return Progress::kWaiting;
    slice_.hear_edges(kEarlier, all_passes_[other].part, MessageReader(memory_->from_twin));
    return Progress::kFinished;
  }

  Bytes& start_message(Heading::Kind kind, bool is_sequel = false, bool has_sequel = false) {
    memory_->outgoing.clear();
    put(memory_->outgoing,
        Heading{now_.pass, is_sequel, has_sequel, kind, now_.stride, counts_.exchanges + 1});
    return memory_->outgoing;
  }

  void send_across(Side side) {
    const ByteView body = ByteView(memory_->outgoing).subspan(sizeof(Heading));
    if (side == kEarlier && place_.takes_transcript()) return memory_->to_transcript.add(body);
    if (side == kLater && place_.hands_transcript()) memory_->to_scout.add(body);
    send_letter(place_.neighbour(side));
  }

  void send_letter(BoxIndex to) {
    outbox_->send(to, memory_->outgoing);
    counts_.messages++;
  }

  void send_on_tree(uint32_t to, Heading::Kind kind, const QuietReport& report) {
    put(start_message(kind), report);
    outbox_->send(place_.box_of(to), memory_->outgoing);
    counts_.tree_messages++;
  }

  const Place place_;
  const std::span<const HalfPass> all_passes_;
  const std::span<const HalfPass> passes_;  ///< Of this chain.
  const std::shared_ptr<Memory> memory_ = borrow_scratch<Memory>();
  Slice& slice_ = memory_->slice;
  RuleRun run_;
  Progress progress_ = Progress::kWorking;
  Outbox* outbox_ = nullptr;
  GridCounts counts_;

  QuietTree
      tree_;  ///< For the half-pass after `settled_passes_`, whose reports may come before it starts here.
  uint32_t settled_passes_ = 0;
  std::optional<QuietReport> verdict_;

  Part part_ = Part::kFirst;
  std::array<uint32_t, 2> last_news_{};
  Heading now_{.kind = Heading::kEdges};  ///< The exchange under way.
  static constexpr uint64_t kNoTurn = 0;
  std::array<uint64_t, 2> awaited_{};  ///< The turn of the next letter that it needs from each side.
  std::array<bool, 2> owes_sequel_{};

  const Blob transcript_bytes_;
  const Transcript transcript_{transcript_bytes_.view()};
  bool refutes_transcript_ = false;
  Bytes next_transcript_;

  bool has_told_twin_ = false;
  std::optional<Heading::Kind> twin_;  ///< The kind of its letter, once that has come.
};

}  // namespace
}  // namespace chain

uint32_t least_slice_rounds(const Model& model) {
  const uint32_t for_pairing = always_pairs_alone(model) ? kPairingEdges : chain::Slice::kPairingRounds;
  return for_pairing + std::max(guidance_reach(model), 1U);
}

uint32_t least_leg_rounds(const Model& model) { return kPairingEdges + std::max(guidance_reach(model), 1U); }

bool has_independent_parts(const Model& model, Rule rule) {
  constexpr PartSet kBoth = bit_of(Part::kFirst) | bit_of(Part::kSecond);
  return rule == Rule::kPlain && (model.parts().present & kBoth) == kBoth;
}

RoundRange chain_input_rounds(const Model& model, const Split& split, BoxIndex box) {
  const chain::Place place(model, split, box);
  return {place.input.begin,
          place.hands_transcript() ? static_cast<uint32_t>(split.slab.rounds()) : place.input.end};
}

std::unique_ptr<WindowPart> start_chain(const GridWindow& window, BoxIndex box, RoundsView defects,
                                        kernel::State& state) {
  using namespace chain;
  const Place place(window.model->model(), window, box);
  auto part = std::make_unique<ChainPart>(window, place, defects.slice(0, place.input.size()), state);
  if (!place.hands_transcript()) return part;
  const Place ahead(window.model->model(), window, Place::kScout);
  const std::shared_ptr<kernel::State> its_state = borrow_scratch<kernel::State>();
  const RoundsView its_defects = defects.slice(ahead.input.begin - place.input.begin, ahead.input.size());
  return std::make_unique<ScoutedPart>(
      box, std::move(part), std::make_unique<ChainPart>(window, ahead, its_defects, *its_state), its_state);
}

}  // namespace seamgrid
