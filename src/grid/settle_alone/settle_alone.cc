#include "grid/settle_alone/settle_alone.h"

#include "decode/half_pass.h"
#include "grid/settle_alone/finishers.h"
#include "grid/settle_alone/region.h"
#include "grid/settle_alone/settle_tree.h"

namespace seamgrid {
namespace {

/// Growth stops early at first, so that a cluster whose partner is still unknown stays small. If the units
/// agree on one that is still odd there, they go on to the next limit.
constexpr std::array<uint32_t, 3> kLastTicks{96, 512, UINT32_MAX};
/// With bounded effort, a unit gives up once a half-pass has grown this many times the defects of its halo,
constexpr uint64_t kMostGrowths = 16;
/// and this many more, which take about as long as a trip to another machine.
constexpr uint64_t kSpareDefects = 16384;

constexpr Flags kUnfinished = 1;
constexpr Flags kGaveUp = 2;

/// Starts each message that is not the tree's.
struct Header {
  static constexpr uint32_t kForFinisher = UINT32_MAX;
  uint32_t hop;
  uint32_t phase;
};

/// One box's phases. In each, the units work and write to their neighbours until the tree finds that none has
/// anything left to do.
class SettleAlonePart final : public WindowPart, private HalfPassRunner {
 public:
  SettleAlonePart(const GridWindow& window, BoxIndex box, RoundsView defects, kernel::State& state)
      : window_(window),
        passes_(window.model->half_passes(window.rule)),
        box_(window, box),
        region_(window, box_, defects, state),
        finishers_(window.shape, window.slab),
        tree_(box, window.shape.units()),
        run_(passes_) {}

  void receive(BoxIndex from, ByteView message) override {
    if (SettleTree::is_tree_message(message)) return tree_.receive(from, message);
    inbox_.push_back({from, Bytes(message.begin(), message.end())});
  }

  bool advance(Outbox& outbox) override {
    if (finished()) return false;
    outbox_ = &outbox;
    progress_ = run_.advance(*this);
    if (progress_ == Progress::kFinished) progress_ = gather_edges();
    return progress_ == Progress::kWorking;
  }

  bool finished() const override { return progress_ == Progress::kFinished || failed(); }
  bool failed() const override { return progress_ == Progress::kStuck; }
  RoundRange result_rounds() const override { return finishers_.rounds(box_.index()); }
  GridCounts counts() const override {
    return {messages_, tree_.messages_sent(), region_.defects_grown(), exchanges_};
  }
  bool cuts_edges() const override { return window_.shape.units() > 1; }
  void append(Round begin, Round end, RoundLists& edges) override { region_.append_edges(begin, end, edges); }

 private:
  enum class Phase : uint8_t { kGuessing, kAgreeing, kGuiding };
  struct Letter {
    BoxIndex from;
    Bytes bytes;
  };

  void start(const HalfPass& pass) override {
    started_passes_++;
    phase_ = Phase::kGuessing;
    limit_ = 0;
    const uint64_t before = region_.defects_grown();
    region_.pair_and_guess(pass);
    most_grown_ = before + kMostGrowths * (region_.defects_grown() - before) + kSpareDefects;
    region_.share_pieces(mail_);
  }

  Progress advance() override {
    const bool has_heard = read_inbox();
    if (phase_ == Phase::kAgreeing && !has_given_up()) {
      const bool must_grow = std::exchange(needs_more_ticks_, false) || region_.has_new_facts();
      if (must_grow) region_.grow(kLastTicks.at(limit_));
      if (must_grow || has_heard) region_.share_pieces(mail_);
    }
    send_mail();
    const std::optional<Verdict> verdict = tree_.settle(flags(), *outbox_);
    if (!verdict) return Progress::kWaiting;
    exchanges_ += verdict->exchanges;
    return next_phase(verdict->flags);
  }

  bool has_given_up() const {
    return window_.effort == Effort::kBounded && region_.defects_grown() > most_grown_;
  }
  Flags flags() const {
    if (phase_ != Phase::kAgreeing) return 0;
    return has_given_up() ? kGaveUp : region_.is_unfinished() ? kUnfinished : 0;
  }

  Progress next_phase(Flags flags) {
    if (phase_ == Phase::kGuiding) return Progress::kFinished;
    if (phase_ == Phase::kGuessing) {
      phase_ = Phase::kAgreeing;
      return Progress::kWorking;
    }
    if (flags != 0) {
      needs_more_ticks_ = region_.ran_out_of_ticks();
      return (flags & kGaveUp) != 0 || ++limit_ == kLastTicks.size() ? Progress::kStuck : Progress::kWorking;
    }
    region_.peel();
    if (started_passes_ == passes_.size() || passes_[started_passes_].guides == 0) return Progress::kFinished;
    phase_ = Phase::kGuiding;
    region_.share_guides(mail_);
    return Progress::kWorking;
  }

  /// Visits the letters of a phase, and drops them. A neighbour may hear of a phase's end first, so others
  /// wait.
  template <class Visit>
  size_t take_letters(uint32_t phase, const Visit& visit) {
    return std::erase_if(inbox_, [&](const Letter& letter) {
      MessageReader reader(letter.bytes);
      const auto header = reader.get<Header>();
      if (header.phase == phase) visit(letter.from, header.hop, reader);
      return header.phase == phase;
    });
  }

  bool read_inbox() {
    return take_letters(tree_.phase(), [&](BoxIndex from, uint32_t hop, MessageReader message) {
             tree_.count_received(hop);
             phase_ == Phase::kGuiding ? region_.hear_guides(message, mail_)
                                       : region_.hear_pieces(from, message);
           }) != 0;
  }

  void send(BoxIndex to, const Header& header, ByteView body) {
    Bytes message;
    put(message, header);
    put_all(message, body);
    outbox_->send(to, message);
  }

  void send_mail() {
    for (const auto& [to, body] : mail_) {
      send(to, {tree_.next_hop(), tree_.phase()}, body);
      tree_.count_sent(tree_.next_hop());
      messages_++;
    }
    mail_.clear();
  }

  /// Each finisher gets its rounds' edges from all the boxes that have them.
  Progress gather_edges() {
    if (!missing_) {
      missing_ = 0;
      region_.forget_edges();
      for (BoxIndex other = 0; other < window_.shape.units(); other++) {
        if (other != box_.index() && finishers_.feeds(other, box_.index())) ++*missing_;
        if (!finishers_.feeds(box_.index(), other)) continue;
        Bytes body;
        region_.write_edges(finishers_.needs(other), body);
        other == box_.index() ? region_.hear_edges(MessageReader(body))
                              : send(other, {1, Header::kForFinisher}, body);
      }
    }
    *missing_ -= take_letters(Header::kForFinisher,
                              [&](BoxIndex, uint32_t, MessageReader edges) { region_.hear_edges(edges); });
    return *missing_ == 0 ? Progress::kFinished : Progress::kWaiting;
  }

  const GridWindow window_;
  const std::span<const HalfPass> passes_;
  const Box box_;
  Region region_;
  const Finishers finishers_;
  SettleTree tree_;
  RuleRun run_;
  Progress progress_ = Progress::kWorking;

  size_t started_passes_ = 0;
  Phase phase_ = Phase::kGuessing;
  size_t limit_ = 0;  ///< In kLastTicks.
  bool needs_more_ticks_ = false;
  uint64_t most_grown_ = 0;
  std::optional<size_t> missing_;  ///< The boxes whose edges are still to come, once its own are sent.

  Outbox* outbox_ = nullptr;
  std::vector<Letter> inbox_;
  Mail mail_;
  uint64_t messages_ = 0;
  uint32_t exchanges_ = 0;
};

}  // namespace

std::unique_ptr<WindowPart> start_settle_alone(const GridWindow& window, BoxIndex box, RoundsView defects,
                                               kernel::State& state) {
  return std::make_unique<SettleAlonePart>(window, box, defects, state);
}

}  // namespace seamgrid
