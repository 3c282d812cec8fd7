#pragma once

#include "decode/interruption.h"
#include "pool/shm/backplane.h"
#include "pool/shm/switchboard.h"
#include "pool/unit/box_run.h"
#include "pool/unit/work_meter.h"

namespace seamgrid::pool {

/// One thread of a unit. It takes one order at a time from the pool's queues: a whole parcel, or a box of a
/// grid.
class Worker {
 public:
  /// When it has nothing to do, it polls for `spin` and then sleeps.
  Worker(const Backplane& backplane, const ModelStore& models, const OrderStore& orders, uint32_t id,
         Duration spin);

  [[noreturn]] void run();

 private:
  /// The box under way.
  struct Box {
    BoxRun* run = nullptr;  ///< Null if there is none, or it has been cancelled.
    const WorkQueue* queue = nullptr;
    WorkQueue::Ticket first_ticket = 0;
    BoxIndex first_box = 0;                      ///< Of those on this machine.
    std::vector<std::optional<uint32_t>> units;  ///< From `first_box` on, as far as they are known.
    std::vector<Relay> unsent;                   ///< Frames for boxes that no unit had taken yet.
    Time started;
    Duration waited{};                 ///< For neighbours, but for the first moments of each wait.
    std::optional<Duration> patience;  ///< See `BoxParcel`.
    bool has_stalled = false;
  };

  struct Interrupted {};

  /// Returns whether there was one.
  bool run_next_order();
  bool has_orders() const;
  /// Throws `Interrupted` if the order is cancelled, or should make way.
  void on_pause(Pause pause);
  Answer run_whole(const Order& order);
  Answer run_box(Order order, const WorkQueue& queue, const WorkQueue::Taken& taken);

  /// Returns whether anything had come from the pool or neighbour `source`.
  bool serve(uint32_t source);
  bool poll_links() { return links_.poll(std::bind_front(&Worker::serve, this)); }
  /// Polls the links until anything comes or `is_done`, for at most `spin`. Returns whether either happened.
  /// It also stops when a box runs out of patience.
  template <class IsDone>
  bool poll_for(Duration spin, const IsDone& is_done);
  /// How much longer the box may wait.
  std::optional<Duration> patience_left(Time now) const;
  /// Whether a unit that this one waits for may be waiting for its core.
  bool may_hold_up_others();
  /// In a pool that polls: whether the next order is a chain that lower units can fill.
  bool is_spare() const;
  void wait_for_orders();
  void wait_for_neighbours();
  void on_box_frame(const BoxHeader& header, ByteView body);
  void send_box_frame(const BoxHeader& header, ByteView body);
  /// False if no unit has taken the box yet.
  bool try_send(const BoxHeader& header, ByteView body);
  /// Of one of this machine's boxes, from 0, if a unit has taken it.
  std::optional<uint32_t> unit_of(size_t index);
  RingLink& neighbour(uint32_t unit);
  void tell_pool(const FromWorker& message);

  const Backplane& backplane_;
  const OrderStore& orders_;
  const uint32_t id_;
  const Duration spin_;
  std::vector<WorkQueue*> queues_;  ///< The most pressing first.
  std::optional<CorePlacement> placement_;
  Switchboard links_;  ///< Those to other units are made on first use.
  MappedModels cache_;
  Corrector corrector_;
  WorkMeter meter_;
  Bytes frame_;
  AttemptId attempt_ = 0;           ///< Of the order under way,
  std::optional<Duration> budget_;  ///< and the CPU time after which it gives up in long growth.
  Box box_;
  Time idle_since_ = Clock::now();  ///< Only kept in a pool that polls.
};

}  // namespace seamgrid::pool
