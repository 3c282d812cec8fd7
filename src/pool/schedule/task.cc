#include "pool/schedule/task.h"

namespace seamgrid::pool {

bool Task::is_one_window() const {
  const Parcel* parcel = std::get_if<Parcel>(&work);
  return parcel != nullptr && (!leg.is_whole() || parcel->is_one_segment(source->model->model().windowing()));
}

std::vector<Order> make_orders(const Task& task, AttemptId attempt, const GridShape& shape, BoxIndex begin,
                               BoxIndex end, bool is_at_home, Duration patience) {
  const DecodeOptions& options = task.source->options;
  const PoolModel& model = *task.source->model;
  std::vector<Order> orders(1);
  orders[0] = {
      .attempt = attempt,
      .model = model.place(),
      .rule = options.rule,
      .expected_ns = static_cast<uint64_t>(std::chrono::nanoseconds(task.cost).count()) / shape.units(),
      .owner = options.owner,
      .is_background = options.background};
  if (shape.units() == 1 && task.leg.is_whole()) {
    std::visit([&](const auto& work) { orders[0].work = work; }, task.work);
    return orders;
  }
  const Parcel& parcel = std::get<Parcel>(task.work);
  const bool is_whole = end - begin == shape.units();
  // A chain's hundreds of exchanges would each take a trip over the network.
  const GridProtocol protocol =
      !task.leg.is_whole() ? GridProtocol::kChain
                           : options.protocol.value_or(is_whole ? default_protocol(shape, options.cuts)
                                                                : GridProtocol::kSettleAlone);
  const bool is_shared = is_whole && is_at_home;
  orders[0].work = BoxParcel{.parcel = is_shared ? parcel : Parcel{},
                             .shape = shape,
                             .cuts = options.cuts,
                             .protocol = protocol,
                             .effort = options.effort,
                             .speeds = task.source->box_speeds.of(shape.units()),
                             .leg = task.leg,
                             .patience_ns = static_cast<uint64_t>(std::chrono::nanoseconds(patience).count()),
                             .boxes = is_shared ? shape.units() : 1};
  if (is_shared) return orders;

  const Segment segment = parcel.segment(model.model().windowing(), 0);
  const Slab& window = segment.window;
  const Round start = parcel.shot_start(0) + window.begin;
  orders.resize(end - begin, Order(orders[0]));
  for (BoxIndex box = begin; box < end; box++) {
    auto& its = std::get<BoxParcel>(orders[box - begin].work);
    const RoundRange rounds =
        input_rounds(model.model(), {shape, protocol, window, options.rule, its.speeds, task.leg}, box);
    const bool has_junction = rounds.contains(segment.begin - window.begin);
    its.box = box;
    its.parcel = {parcel.extent, slice_pieces(parcel.input, start + rounds.begin, start + rounds.end),
                  parcel.input_end, has_junction ? parcel.carried_in : std::nullopt};
  }
  return orders;
}

}  // namespace seamgrid::pool
