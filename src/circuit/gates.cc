#include "circuit/gates.h"

#include <map>

namespace seamgrid::circuit {
namespace {

using Sort = Gate::Sort;

/// `tableau` has the signed images of X and Z on each qubit, under the gate's inverse.
Gate unitary(std::string_view tableau) {
  Gate gate{.sort = Sort::kUnitary, .arity = static_cast<uint8_t>(tableau.find(' ') - 1)};
  const auto pauli = [](char letter) { return static_cast<Pauli>(std::string_view("IXZY").find(letter)); };
  for (uint32_t given = 0; given < 1U << 2 * gate.arity; given++) {
    Gate::Image& image = gate.images[given];
    uint32_t phase = (given % 4 == kY ? 1 : 0) + (given / 4 == kY ? 1 : 0);  // Y is iXZ.
    for (uint32_t factor = 0; factor < 2U * gate.arity; factor++) {
      if ((given >> factor & 1) == 0) continue;
      const std::string_view row = tableau.substr(factor * (gate.arity + 2));
      const Pauli first = pauli(row[1]);
      const Pauli second = gate.arity == 2 ? pauli(row[2]) : 0;
      phase +=
          (row[0] == '-' ? 2 : 0) + product_phase(image.first, first) + product_phase(image.second, second);
      image.first ^= first;
      image.second ^= second;
    }
    image.phase = phase % 4;
  }
  return gate;
}

std::map<std::string_view, Gate> all_gates() {
  std::map<std::string_view, Gate> gates;
  const auto add = [&](std::string_view names, const Gate& gate) {
    for (size_t begin = 0, end = 0; end != names.npos; begin = end + 1) {
      end = names.find(' ', begin);
      gates[names.substr(begin, end - begin)] = gate;
    }
  };
  constexpr std::pair<std::string_view, std::string_view> kUnitaries[] = {
      {"C_NXYZ", "-Z +Y"},
      {"C_NZYX", "+Y -X"},
      {"C_XNYZ", "+Z -Y"},
      {"C_XYNZ", "-Z -Y"},
      {"C_XYZ", "+Z +Y"},
      {"C_ZNYX", "-Y +X"},
      {"C_ZYNX", "-Y -X"},
      {"C_ZYX", "+Y +X"},
      {"H H_XZ", "+Z +X"},
      {"H_NXY", "-Y -Z"},
      {"H_NXZ", "-Z -X"},
      {"H_NYZ", "-X -Y"},
      {"H_XY", "+Y -Z"},
      {"H_YZ", "-X +Y"},
      {"S SQRT_Z", "-Y +Z"},
      {"SQRT_X", "+X +Y"},
      {"SQRT_X_DAG", "+X -Y"},
      {"SQRT_Y", "+Z -X"},
      {"SQRT_Y_DAG", "-Z +X"},
      {"SQRT_Z_DAG S_DAG", "+Y +Z"},
      {"X", "+X -Z"},
      {"Y", "-X -Z"},
      {"Z", "-X +Z"},
      {"CNOT CX ZCX", "+XX +ZI +IX +ZZ"},
      {"CXSWAP", "+IX +ZZ +XX +ZI"},
      {"CY ZCY", "+XY +ZI +ZX +ZZ"},
      {"CZ ZCZ", "+XZ +ZI +ZX +IZ"},
      {"CZSWAP SWAPCZ", "+ZX +IZ +XZ +ZI"},
      {"ISWAP", "-ZY +IZ -YZ +ZI"},
      {"ISWAP_DAG", "+ZY +IZ +YZ +ZI"},
      {"SQRT_XX", "+XI +YX +IX +XY"},
      {"SQRT_XX_DAG", "+XI -YX +IX -XY"},
      {"SQRT_YY", "+ZY -XY +YZ -YX"},
      {"SQRT_YY_DAG", "-ZY +XY -YZ +YX"},
      {"SQRT_ZZ", "-YZ +ZI -ZY +IZ"},
      {"SQRT_ZZ_DAG", "+YZ +ZI +ZY +IZ"},
      {"SWAP", "+IX +IZ +XI +ZI"},
      {"SWAPCX", "+XX +IZ +XI +ZZ"},
      {"XCX", "+XI +ZX +IX +XZ"},
      {"XCY", "+XI +ZY +XX +XZ"},
      {"XCZ", "+XI +ZZ +XX +IZ"},
      {"YCX", "+XX +ZX +IX +YZ"},
      {"YCY", "+XY +ZY +YX +YZ"},
      {"YCZ", "+XZ +ZZ +YX +IZ"}};
  for (const auto& [names, tableau] : kUnitaries) add(names, unitary(tableau));
  add("SPP", {Sort::kRotation, 0});
  add("SPP_DAG", {.sort = Sort::kRotation, .arity = 0, .is_inverse = true});
  add("MPP", {Sort::kMeasure, 0});
  add("M MZ", {Sort::kMeasure, 1, kZ});
  add("MX", {Sort::kMeasure, 1, kX});
  add("MY", {Sort::kMeasure, 1, kY});
  add("MZZ", {Sort::kMeasure, 2, kZ});
  add("MXX", {Sort::kMeasure, 2, kX});
  add("MYY", {Sort::kMeasure, 2, kY});
  add("R RZ", {Sort::kReset, 1, kZ});
  add("RX", {Sort::kReset, 1, kX});
  add("RY", {Sort::kReset, 1, kY});
  add("MR MRZ", {Sort::kMeasureAndReset, 1, kZ});
  add("MRX", {Sort::kMeasureAndReset, 1, kX});
  add("MRY", {Sort::kMeasureAndReset, 1, kY});
  add("MPAD", {Sort::kPad});
  add("X_ERROR", {Sort::kNoise, 1, kX});
  add("Y_ERROR", {Sort::kNoise, 1, kY});
  add("Z_ERROR", {Sort::kNoise, 1, kZ});
  add("DEPOLARIZE1 PAULI_CHANNEL_1", {Sort::kNoise});
  add("DEPOLARIZE2 PAULI_CHANNEL_2", {Sort::kNoise, 2});
  add("HERALDED_ERASE HERALDED_PAULI_CHANNEL_1", {Sort::kHeraldedNoise});
  add("E CORRELATED_ERROR ELSE_CORRELATED_ERROR", {Sort::kProductNoise, 0});
  add("DETECTOR", {Sort::kDetector});
  add("OBSERVABLE_INCLUDE", {Sort::kObservable});
  add("SHIFT_COORDS", {Sort::kShift});
  add("REPEAT", {Sort::kRepeat});
  add("TICK QUBIT_COORDS I II I_ERROR II_ERROR", {Sort::kIgnored});
  return gates;
}

}  // namespace

Pauli Gate::controlled_by(int target) const {
  if (sort != Sort::kUnitary || arity != 2) return 0;
  const auto image = [&](Pauli pauli) {
    const Image& both = images[target == 0 ? pauli : 4 * pauli];
    return target == 0 ? std::pair(both.first, both.second) : std::pair(both.second, both.first);
  };
  return image(kZ) == std::pair(kZ, Pauli{0}) && image(kX).first == kX ? image(kX).second : 0;
}

const Gate* find_gate(std::string_view name) {
  static const auto& gates = *new auto(all_gates());  // Other threads may outlive the exit.
  const auto found = gates.find(name);
  return found == gates.end() ? nullptr : &found->second;
}

}  // namespace seamgrid::circuit
