#pragma once

// The tree-grid: union-find on one window, split among units that exchange messages (docs/internals/grid.md).

#include <memory>

#include "decode/kernel_model.h"
#include "decode/segment_steps.h"
#include "grid/layout.h"

namespace seamgrid {

/// How long settle-alone tries. When clusters percolate across the cuts, all units regrow them over and over.
enum class Effort : uint8_t {
  kBounded,  ///< The window fails once one unit would long have finished.
  /// Shows a grid's own tail, which has no bound near percolation. Only for measuring. See
  /// journal/measurements/flat-time.md.
  kUnbounded,
};

/// A chain may decode a window in *legs*, as its rounds come. The slab is then the rounds so far. Those past
/// the leg's end go to a *scout*: a slice that stands in for all later ones, and whose edges are dropped. The
/// next leg finds whether it did so faithfully (chain/transcript.h). If every leg does, all have the window's
/// edges.
struct Leg {
  // Rounds of the slab. Each is `least_leg_rounds` or more from the other and from the slab's ends, or 0.
  uint32_t begin = 0;
  uint32_t end = 0;  ///< 0 for the last leg.
  Blob transcript;   ///< From the leg that ended at `begin`.
  SG_FIELDS(begin, end, transcript)

  bool has_scout() const { return end != 0; }
  bool is_whole() const { return begin == 0 && end == 0; }
};

/// How a window is split. Each box's rounds follow from this and the model.
struct Split {
  GridShape shape;
  GridProtocol protocol = GridProtocol::kSettleAlone;
  Slab slab;  ///< It is open.
  Rule rule = Rule::kPlain;
  /// For a chain: by box, how quick its unit is, from 1. Quicker ones get more rounds. Empty if all are
  /// alike.
  std::span<const uint8_t> speeds;
  Leg leg;
};

/// What all units of one window agree on beforehand. The model and the layout must outlive the parts.
struct GridWindow : Split {
  const KernelModel* model = nullptr;  ///< The slab `fits_grid`.
  const BoxLayout* layout = nullptr;   ///< Of the shape. A chain needs none.
  Effort effort = Effort::kBounded;
};

/// Carries a part's messages to the others. Each must arrive once, in any order.
class Outbox {
 public:
  virtual ~Outbox() = default;
  /// Copies `message`, which may be as large as the window's defects.
  virtual void send(BoxIndex to, ByteView message) = 0;
};

/// What a part cost. For a window, sum the first three over its parts and take the most `exchanges`.
struct GridCounts {
  uint64_t messages = 0;       ///< Sent to neighbours.
  uint64_t tree_messages = 0;  ///< Sent along the settle tree.
  uint64_t defects_grown = 0;  ///< Counted for each half-pass, and each time that it grew them.
  uint32_t exchanges = 0;      ///< The longest run of messages between neighbours, each after the one before.
  SG_FIELDS(messages, tree_messages, defects_grown, exchanges)

  void add(const GridCounts& part);
};

/// One unit's part in decoding one window: a state machine with no clock and no I/O. It may be destroyed at
/// any point, on the thread that started it.
class WindowPart : public WindowEdges {
 public:
  /// A message from another part of the same window, aligned to four bytes. It reads it at once, or takes a
  /// copy.
  virtual void receive(BoxIndex from, ByteView message) = 0;
  /// Does some work. Returns true if there is more to do without a new message. Call it once at the start,
  /// and after each `receive`.
  virtual bool advance(Outbox& outbox) = 0;
  /// Once true, it sends nothing more, and messages that still arrive for it can be dropped.
  virtual bool finished() const = 0;

  // The rest is for a finished part.

  /// Whether the window needs the last resort, or the grid gave up. Either way it is one unit's job. All
  /// parts with rounds agree.
  virtual bool failed() const = 0;
  /// Whether it failed because the leg before was misled by its scout. The other parts then never finish.
  virtual bool refutes_transcript() const { return false; }
  /// One part of a leg with a scout has it.
  virtual Bytes take_transcript() { return {}; }
  /// `append` gives the edges of `reference_slab` in these rounds, and in the one before. In the order of the
  /// boxes, they part the window, or the leg.
  virtual RoundRange result_rounds() const = 0;
  virtual GridCounts counts() const = 0;
  /// False if each unit had whole parts of the graph, with no edge between them.
  virtual bool cuts_edges() const = 0;
};

/// Other windows are one unit's job.
bool fits_grid(const KernelModel& model, const Slab& window);

/// The rounds whose defects a box's unit starts with. They include its `result_rounds`.
RoundRange input_rounds(const Model& model, const Split& split, BoxIndex box);

/// `defects` has the rounds `input_rounds`, whole, valid for the model and with its likely edges assumed. The
/// part copies what it needs. It has `state` to itself for as long as it lives.
std::unique_ptr<WindowPart> start_part(const GridWindow& window, BoxIndex box, RoundsView defects,
                                       kernel::State& state);

}  // namespace seamgrid
