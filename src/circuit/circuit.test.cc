#include <gmock/gmock.h>

#include <random>

#include "base/error.h"
#include "circuit/detectors.h"

namespace seamgrid::circuit {
namespace {

using testing::ElementsAre;

constexpr std::string_view kUntidy =
    "\xEF\xBB\xBF# A comment\r\nrx 0\r\n\tcz sweep[2] 0 # Another\r\nREPEAT[a # tag] 2 {\r\n mpp(0.1) !x0 * "
    "Z1 y2\r\n}\r\n"
    "detector( 1, -2.5e0 ) rec[-2]\r\nOBSERVABLE_INCLUDE(3) rec[-1] X1";

Declarations declarations_of(std::string_view text) {
  const Circuit circuit = parse_circuit(text, "a.stim");
  Unrolled shot;
  shot.add(circuit.instructions);
  return find_declarations(shot, circuit.qubits);
}

TEST(Circuit, IsReadAsUsersSaveIt) {
  const auto [detectors, inclusions] = declarations_of(kUntidy);
  ASSERT_EQ(detectors.size(), 1);
  EXPECT_THAT(detectors[0].measurements, ElementsAre(2));
  EXPECT_THAT(detectors[0].sweep_bits, ElementsAre(2));
  EXPECT_TRUE(detectors[0].is_negated);
  EXPECT_THAT(inclusions, ElementsAre(testing::FieldsAre(3, 3, 4)));
}

TEST(Circuit, NamesTheLineAndTheCause) {
  for (const auto& [text, message] : std::vector<std::pair<std::string, std::string>>{
           {"error(0.1) D0", "expected an instruction of a Stim circuit"},
           {"M(-0.01) 0", "a probability must be"},
           {"E(2) X0", "a probability must be"},
           {"CX 0", "the instruction takes pairs"},
           {"CX 1 1", "qubit 1 is paired with itself"},
           {"CX 1 rec[-1]", "the instruction can't take its target 2"},
           {"MPP X0*", "expected a target after"},
           {"H 16777216", "a target's number"},
           {"DETECTOR rec[-0]", "a target's number"},
           {"OBSERVABLE_INCLUDE(4096)", "an observable needs"},
           {"REPEAT 3 {", "expected '}'"}}) {
    const std::string whole = "H 0\n" + text;
    EXPECT_THAT([&] { parse_circuit(whole, "a.stim"); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("a.stim: line 2: " + message)));
  }
}

TEST(Circuit, DamagedTextIsReadOrRefused) {
  std::mt19937_64 random(1);
  int refused = 0;
  for (int trial = 0; trial < 5000; trial++) {
    std::string text(kUntidy);
    text.replace(random() % text.size(), trial % 3, kUntidy.substr(random() % text.size(), trial % 4));
    try {
      declarations_of(text);
    } catch (const Error&) {
      refused++;
    }
  }
  EXPECT_GT(refused, 1000);
  EXPECT_LT(refused, 4500);
}

}  // namespace
}  // namespace seamgrid::circuit
