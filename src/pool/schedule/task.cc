#include "pool/schedule/task.h"

namespace seamgrid::pool {

bool Task::is_one_window() const {
  const Job* job = std::get_if<Job>(&work);
  return job != nullptr && job->is_one_segment(source->model->model().windowing());
}

Order make_order(const Task& task, AttemptId attempt, const GridShape& shape, BoxIndex box,
                 bool spans_machines, const Bytes& speeds) {
  const DecodeOptions& options = task.source->options;
  const PoolModel& model = *task.source->model;
  Order order{
      .attempt = attempt,
      .model = model.place(),
      .rule = options.rule,
      .expected_ns = static_cast<uint64_t>(std::chrono::nanoseconds(task.cost).count()) / shape.units(),
      .owner = options.owner,
      .is_background = options.background};
  if (shape.units() == 1) {
    std::visit([&](const auto& work) { order.work = work; }, task.work);
    return order;
  }
  const Job& job = std::get<Job>(task.work);
  const Segment segment = job.segment(model.model().windowing(), 0);
  const Slab& window = segment.window;
  // A chain's hundreds of exchanges would each take a trip over the network.
  const GridProtocol protocol = options.protocol.value_or(
      spans_machines ? GridProtocol::kSettleAlone : default_protocol(shape, options.cuts));
  const RoundRange rounds = input_rounds(model.model(), {shape, protocol, window, options.rule, speeds}, box);
  const bool has_junction = rounds.contains(segment.begin - window.begin);
  const Round start = job.shot_start(0) + window.begin;
  order.work = BoxJob{.job = {job.extent, slice_pieces(job.input, start + rounds.begin, start + rounds.end),
                              job.input_end, has_junction ? job.carried_in : std::nullopt},
                      .shape = shape,
                      .cuts = options.cuts,
                      .protocol = protocol,
                      .effort = options.effort,
                      .box = box,
                      .speeds = speeds};
  return order;
}

}  // namespace seamgrid::pool
