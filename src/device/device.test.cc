#include "device/device.h"

#include <gmock/gmock.h>

#include <random>
#include <regex>
#include <thread>

#include "client/live_cluster.testing.h"
#include "device/repetition_code.testing.h"
#include "model/compile.h"

namespace seamgrid {
namespace {

constexpr uint32_t kQubits = 70;  // So that a round takes two words.
constexpr uint32_t kRounds = 300;
constexpr uint32_t kShots = 6;

/// Shot k stores k % 2. Its data flips so often that only its rounds together can tell.
class DeviceTest : public testing::Test {
 protected:
  DeviceTest() {
    for (uint32_t shot = 0; shot < kShots; shot++) {
      Bytes data(kQubits, shot % 2);
      for (uint32_t round = 0; round < kRounds; round++) {
        data[random_() % kQubits] ^= 1;
        for (uint32_t check = 0; check + 1 < kQubits; check++)
          record_.push_back(data[check] ^ data[check + 1] ^ (random_() % 100 == 0 ? 1 : 0));
      }
      record_.insert(record_.end(), data.begin(), data.end());
    }
  }

  std::unique_ptr<Device> open(Client* cluster = nullptr) const {
    return std::make_unique<Device>(code_.circuit(kRounds), model_,
                                    DeviceOptions{cluster, {.name = "device"}});
  }

  /// From where the device is, in pieces.
  void append_until(Device& device, size_t end) {
    size_t next = device.position().shot * record_.size() / kShots + device.position().index;
    for (size_t size = 0; next < end; next += size) {
      size = std::min<size_t>(random_() % 500, end - next);
      ASSERT_FALSE(device.append_measurements({ByteView(record_).subspan(next, size)}));
    }
  }

  static void count(Device& device, const Update& update) {
    Bytes answers = device.state();
    if (update.completes_shot()) answers.push_back(update.observable(0).value());
    device.confirm(answers);
  }

  const RepetitionCode code_{kQubits};
  const Model model_ = compile_model(code_.dem(kRounds), "code").with_windowing({20, 8});
  std::mt19937_64 random_{1};
  Bytes record_;
};

TEST_F(DeviceTest, PassesGiveTheShotsOfTheLongerCircuit) {
  const std::string circuit = code_.circuit(20);
  const Model model = compile_model(code_.dem(20), "code");
  Device device(circuit, model, {}, ShotLength::of_passes(kRounds - 1, circuit, model));
  append_until(device, record_.size());
  EXPECT_EQ(device.position().shot, kShots);
  EXPECT_EQ(device.position().index, 0);
}

TEST_F(DeviceTest, ABareLengthNeedsAModelOfTheCircuitsOwnNoise) {
  const RepetitionCode code{5};
  const std::string perfect_readout = std::regex_replace(code.circuit(20), std::regex(R"(M\(0.01\))"), "M");
  const std::string only_a_noisy_reset =
      "X_ERROR(0.01) 0\n" + std::regex_replace(code.circuit(20), std::regex("0.01"), "0");
  const Model model = compile_model(std::regex_replace(code.dem(20), std::regex("0.01"), "0.02"), "code");
  EXPECT_NO_THROW(Device(code.circuit(20), model, {}, 40));
  for (const std::string& circuit : {perfect_readout, only_a_noisy_reset}) {
    EXPECT_THAT([&] { Device(circuit, model, {}, 40); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("ShotLength::of_passes")));
    EXPECT_NO_THROW(Device(circuit, model, {}, ShotLength::of_passes(39, circuit, model)));
  }
}

TEST_F(DeviceTest, ClosingKeepsEveryRoundThatAnotherThreadAppended) {
  const RepetitionCode small{3};
  const Model model = compile_model(small.dem(30), "code");
  for (int trial = 0; trial < 300; trial++) {
    Device device(small.circuit(30), model, {}, kEndless);
    std::atomic<Round> taken = 0;
    std::jthread appender([&] {
      const Bytes round(2);
      try {
        while (true) taken += device.append_measurements({round}, std::chrono::milliseconds(1)) ? 0 : 1;
      } catch (const Error& error) {
        EXPECT_THAT(error.what(), testing::HasSubstr("closed"));
      }
    });
    while (taken < 50) std::this_thread::yield();
    ASSERT_TRUE(device.close());
    appender.join();
    Round corrected = 0;
    while (const auto update = device.read()) corrected += update->extent.rounds;
    ASSERT_EQ(corrected, taken);
  }
}

TEST_F(DeviceTest, OneThreadAppendsWhileAnotherReads) {
  const auto device = open();
  const std::jthread appender([&] {
    append_until(*device, record_.size());
    device->close();
  });
  while (const auto update = device->read()) count(*device, *update);
  EXPECT_EQ(device->state(), (Bytes{0, 1, 0, 1, 0, 1}));
  EXPECT_TRUE(device->finished());
}

TEST_F(DeviceTest, GoesOnFromTheOneThatItFences) {
  const LiveCluster cluster;
  Client client(cluster.file());
  const auto first = open(&client);
  append_until(*first, record_.size() * 3 / 4);
  while (first->state().empty()) count(*first, first->read(kAges).value());
  ASSERT_TRUE(first->flush(kAges));
  cluster.kill(2);

  Client other(cluster.file());
  const auto second = open(&other);
  EXPECT_EQ(second->position(), first->acknowledged());
  EXPECT_NE(second->position().index, 0);
  append_until(*second, record_.size());
  ASSERT_TRUE(second->close(kAges));
  while (const auto update = second->read(kAges)) count(*second, *update);
  EXPECT_EQ(second->state(), (Bytes{0, 1, 0, 1, 0, 1}));
}

}  // namespace
}  // namespace seamgrid
