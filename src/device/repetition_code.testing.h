#pragma once

#include <fmt/format.h>

#include <string>

namespace seamgrid {

/// Texts of a repetition code whose data and checks each flip 1% of the time.
struct RepetitionCode {
  uint32_t qubits;

  uint32_t checks() const { return qubits - 1; }

  std::string round(bool is_first) const {
    std::string text;
    for (uint32_t q = 0; q < qubits; q++) text += fmt::format("X_ERROR(0.01) {}\n", q);
    for (uint32_t c = 0; c < checks(); c++) text += fmt::format("MZZ(0.01) {} {}\n", c, c + 1);
    for (uint32_t back = checks(); back != 0; back--)
      text += fmt::format("DETECTOR rec[-{}] {}\n", back,
                          is_first ? "" : fmt::format("rec[-{}]", back + checks()));
    return text;
  }

  std::string readout() const {
    std::string text;
    for (uint32_t q = 0; q < qubits; q++) text += fmt::format("M(0.01) {}\n", q);
    for (uint32_t back = checks(); back != 0; back--)
      text += fmt::format("DETECTOR rec[-{}] rec[-{}] rec[-{}]\n", back, back + 1, back + qubits);
    return text + fmt::format("OBSERVABLE_INCLUDE(0) rec[-{}]\n", qubits);
  }

  std::string circuit(uint32_t rounds) const {
    return fmt::format("{}REPEAT {} {{\n{}}}\n{}", round(true), rounds - 1, round(false), readout());
  }

  std::string dem(uint32_t rounds, std::string_view observable = "L0") const {
    std::string in_space = fmt::format("error(0.01) D0 {}\nerror(0.01) D{}\n", observable, checks() - 1);
    std::string in_time;
    for (uint32_t c = 0; c < checks(); c++) {
      if (c != 0) in_space += fmt::format("error(0.01) D{} D{}\n", c - 1, c);
      in_time += fmt::format("error(0.01) D{} D{}\n", c, c + checks());
    }
    return fmt::format("repeat {0} {{\n{1}{2}shift_detectors {3}\n}}\n{1}shift_detectors {3}\n", rounds,
                       in_space, in_time, checks());
  }
};

}  // namespace seamgrid
