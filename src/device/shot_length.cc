#include "device/shot_length.h"

#include "protocol/messages.h"

namespace seamgrid::device {

void refuse_unless_stored(Client* cluster, const StreamName& name, const Model& model, Round length,
                          const std::string& refusal) {
  const auto check = [&](const wire::Glance& glance) {
    // An endless shot has some length once it has ended. If that is the circuit's own, the stream opens with
    // that.
    if (!glance.last || (length == kEndless ? glance.last->shot_length == model.source_length()
                                            : glance.last->shot_length != length))
      throw Error("{}", refusal);
  };
  if (cluster == nullptr || !cluster->check_stream(name, check)) throw Error("{}", refusal);
}

void check_counts_passes(Client* cluster, const StreamName& name, const Model& model, Round length,
                         uint64_t in_pass, bool is_circuit) {
  const auto [head, period, tail] = model.folding();
  const Round own = model.source_length();
  if (length == kEndless || in_pass == 0 || period == 0 || !model.allows_length(own + period)) return;
  const uint64_t in_period = model.first_detector(head + period, own) - model.first_detector(head, own);
  const double passes = static_cast<double>(in_period) / period / static_cast<double>(in_pass);
  if (passes == 1 || (passes < 1 && !is_circuit)) return;
  refuse_unless_stored(cluster, name, model, length,
                       fmt::format("each of this model's {} rounds holds {:g} passes of the loop, so "
                                   "`rounds_per_shot={}` could count either. Give a "
                                   "circuit of the length that you want, or the `rounds` of its `Model`, or "
                                   "in C++ `ShotLength::in_model_rounds`",
                                   own, passes, length));
}

}  // namespace seamgrid::device
