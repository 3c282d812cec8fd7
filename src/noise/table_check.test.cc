#include "noise/table_check.h"

#include <gtest/gtest.h>

#include <random>

#include "base/error.h"
#include "model/fixtures.testing.h"
#include "noise/sampler.h"

namespace seamgrid {
namespace {

/// With repeated sites, a frequent error, and one that must be listed.
SimulatedDevice varied_device() {
  const std::string others = "error(0.4) D0 D1\nerror(0.01) D0 D1 ^ D2 D3 ^ D4 D5 L0\n";
  return SimulatedDevice(
      compile_noisy_model(others + surface_code_dem({.distance = 5, .p_bulk = 0.01}), "test"));
}

/// Under a sanitizer, this also shows that drawing stays within the tables.
TEST(CheckedDevice, RefusesChangedTablesOrDrawsOnlyDetectorsThatExist) {
  const SimulatedDevice original = varied_device();
  const Round length = original.model.source_length();
  const Bytes stored = original.stored_form();
  EXPECT_EQ(SimulatedDevice::checked(stored, {length}).stored_form(), stored);

  std::mt19937_64 random(1);
  const size_t after_model = original.model.bytes().size();
  size_t refused = 0;
  constexpr size_t kTrials = 1000;
  for (size_t trial = 0; trial < kTrials; ++trial) {
    Bytes changed = stored;
    changed[after_model + random() % (stored.size() - after_model)] ^= 1 << random() % 8;
    std::optional<SimulatedDevice> device;
    try {
      device.emplace(SimulatedDevice::checked(changed, {length}));
    } catch (const Error&) {
      ++refused;
      continue;
    }
    Sample sample;
    NoiseSampler().generate(*device, NoiseKey("key"), {{}, static_cast<uint32_t>(20 * length), length},
                            sample);
    for (Round round = 0; round < sample.defects.rounds(); ++round) {
      for (const DetectorIndex defect : sample.defects[round])
        ASSERT_LT(defect, original.model.kind(round % length, length).detectors) << "trial " << trial;
    }
  }
  EXPECT_GT(refused, kTrials / 10);
  EXPECT_LT(refused, kTrials);
}

TEST(CheckedDevice, RefusesFarMoreErrorsThanItsDefectsSuggest) {
  const auto check = [](const std::function<void(NoiseTable&)>& spoil) {
    SimulatedDevice device(compile_noisy_model("error(0.1) D0 L0\nerror(0.4) D0 D1", "test"));
    spoil(device.noise.at(0));
    SimulatedDevice::checked(device.stored_form(), {1});
  };
  EXPECT_NO_THROW(check([](NoiseTable& table) { table.event_count = PoissonTable(500); }));
  EXPECT_THROW(check([](NoiseTable& table) { table.event_count = PoissonTable(16e6); }), Error);
  EXPECT_THROW(check([](NoiseTable& table) { table.frequent_ends.resize(1 << 20, 1); }), Error);
  const auto lengthen = [](NoiseTable& table) {
    table.listed.targets.resize(1 << 20);
    table.listed.first_target.back() = 1 << 20;
  };
  EXPECT_THROW(check(lengthen), Error);
}

TEST(CheckedDevice, RefusesShotsThatItsModelLacks) {
  const SimulatedDevice device(compile_noisy_model("error(0.1) D0 L0", "test"));
  EXPECT_NO_THROW(SimulatedDevice::checked(device.stored_form(), {1}));
  EXPECT_THROW(SimulatedDevice::checked(device.stored_form(), {2}), Error);
}

}  // namespace
}  // namespace seamgrid
