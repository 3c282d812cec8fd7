#include "device/shot_length.h"

#include "client/producer.h"
#include "device/shot_steps.h"
#include "protocol/messages.h"

namespace seamgrid {

ShotLength ShotLength::of_passes(uint64_t passes, std::string_view circuit, const Model& model) {
  return in_model_rounds(
      device::rounds_in_passes(circuit::parse_circuit(circuit, "the circuit"), model, passes));
}

namespace device {

void refuse_unless_stored(Client* cluster, const StreamName& name, const Model& model, Round length,
                          const std::string& refusal) {
  bool has_looked = false;
  const auto check = [&](const wire::Glance& glance) {
    has_looked = true;
    // An endless shot has some length once it has ended. If that is the circuit's own, the stream opens with
    // that.
    if (!glance.last || (length == kEndless ? glance.last->shot_length == model.source_length()
                                            : glance.last->shot_length != length))
      throw Error("{}", refusal);
  };
  // A node that can't give a glance leaves the stream's length unknown.
  if (cluster == nullptr || !cluster->check_stream(name, check) || !has_looked) throw Error("{}", refusal);
}

void check_length_is_clear(Client* cluster, const StreamName& name, const Model& model,
                           const ShotLength& length, const std::function<std::string()>& find_doubt) {
  const Round rounds = length.rounds;
  if (rounds == kEndless || !model.allows_length(rounds)) return;
  const uint64_t detectors = model.first_detector(rounds, rounds);
  if (length.detectors.value_or(detectors) != detectors) {
    refuse_unless_stored(
        cluster, name, model, rounds,
        fmt::format(
            "at `rounds_per_shot={}` this model's shots have {} detectors, but those of the model that it "
            "came from have {}. "
            "Give a circuit of the length that you want, or one that lacks only whole rounds of its model",
            rounds, detectors, *length.detectors));
  }
  if (const std::string doubt = length.is_bare ? find_doubt() : ""; !doubt.empty()) {
    refuse_unless_stored(
        cluster, name, model, rounds,
        fmt::format(
            "{}, so `rounds_per_shot={}` could count either the model's rounds or the circuit's. Give "
            "the circuit with `passes`, which is how often its REPEAT block runs, or the `rounds` of the "
            "longer circuit's `Model`, or `seamgrid.ModelRounds({})` for the model's. In C++ those are "
            "`ShotLength::of_passes`, `of` and `in_model_rounds`",
            doubt, rounds, rounds));
  }
}

}  // namespace device
}  // namespace seamgrid
