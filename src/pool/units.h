#pragma once

#include <array>
#include <functional>

#include "base/clock.h"
#include "pool/messages.h"

namespace seamgrid {
class PoolModel;
}

namespace seamgrid::pool {

enum class Priority : uint8_t {
  kUrgent,  ///< Holds up finished work. Never a grid.
  kPrompt,  ///< Has a clock to keep up with.
  kBulk,    ///< Gets the time that the others leave. Never a grid.
};
inline constexpr std::array kPriorities{Priority::kUrgent, Priority::kPrompt, Priority::kBulk};

/// The units of one machine: this one's, another's, or simulated ones. Whichever unit comes free takes the
/// next order, so nobody chooses units, and one that has stopped gets no more.
class Units {
 public:
  /// Never called from inside a method of the units.
  struct Handlers {
    std::function<void(Answer&&)> on_answer;
    /// A frame for a box on another machine.
    std::function<void(Relay)> on_relay;
    /// After each run of the others.
    std::function<void()> on_quiet;
  };

  struct Running {
    AttemptId attempt = 0;
    Time since;  ///< When a unit last took one of its orders, or it last moved, as far as is known.
    bool shows_steps = false;  ///< Whether all its orders are taken, and each step of the kernel is a move.
  };

  virtual ~Units() = default;

  virtual uint32_t count() const = 0;
  /// Those that seem to be running.
  virtual uint32_t responsive() const = 0;
  /// The expected cost of the orders that an order of this priority would wait behind.
  virtual Duration backlog(Priority priority) const = 0;
  /// Whether they have lately answered in time for a stream with a clock.
  virtual bool is_quick(Time /*now*/) const { return true; }
  /// Whether they would take orders for this model now. Asking may start to send it to them.
  virtual bool accept(const PoolModel& model, Time now) = 0;

  /// `orders` are of one attempt: a whole task, or consecutive boxes, which start together.
  virtual void start(std::vector<Order> orders, Priority priority, Time now) = 0;
  /// The attempts that units have started and not finished. There are few, however long the queues.
  virtual std::vector<Running> running() const = 0;
  /// Its orders are still answered. An attempt that has ended is ignored, here and in `relay`.
  virtual void cancel(AttemptId attempt, Time now) = 0;
  virtual void relay(Relay relay) = 0;
};

}  // namespace seamgrid::pool
