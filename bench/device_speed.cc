// Times a C++ device. bench/device.py runs it:
//   device_speed CIRCUIT DEM RECORD PIECE SECONDS THREADS [CLUSTER_FILE]
// RECORD has whole shots, a byte for each measurement. They are appended over and over, PIECE at a time. With
// two threads, the second reads.

#include <algorithm>
#include <future>
#include <thread>

#include "circuit/circuit.h"
#include "device/device.h"
#include "model/compile.h"

int main(int count, char** words) try {
  using namespace seamgrid;
  constexpr Round kLongestLead = 50'000;
  if (count < 7) throw Error("see bench/device.py");
  const Bytes text = read_file(words[1]);
  const Model model = compile_model_file(words[2]);
  const Bytes record = read_file(words[3]);
  const size_t piece = std::stoul(words[4]);
  const size_t width = circuit::parse_circuit(text_of(text), words[1]).counts.measurements;
  const auto cluster = count > 7 ? std::make_unique<Client>(words[7]) : nullptr;
  if (cluster) cluster->delete_stream({.name = "device-speed"});
  Device device(text_of(text), model, {.cluster = cluster.get(), .stream = {.name = "device-speed"}});

  std::vector<Time> ended;
  std::vector<Time> answered;
  std::atomic<Round> read_until = 0;
  const auto read_all = [&](Duration timeout) {
    while (const std::optional<Update> update = device.read(timeout)) {
      if (update->completes_shot()) answered.push_back(Clock::now());
      read_until = update->extent.end().round;
    }
  };
  const bool reads_apart = std::stoi(words[6]) > 1;
  auto reader = std::async(reads_apart ? std::launch::async : std::launch::deferred, read_all, kNoTimeout);
  const Time start = Clock::now();
  while (Clock::now() - start < from_seconds(std::stod(words[5]))) {
    while (reads_apart && ended.size() * model.source_length() > read_until + kLongestLead)
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    ByteView shot = ByteView(record).subspan(ended.size() * width % record.size(), width);
    for (size_t size = 0; !shot.empty(); shot = shot.subspan(size)) {
      size = shot.size() < 2 * piece ? shot.size() : piece;
      if (size == shot.size()) ended.push_back(Clock::now());
      while (const auto refusal = device.append_measurements({shot.first(size)}, {}))
        reads_apart ? std::this_thread::sleep_for(refusal->retry_after) : read_all(refusal->retry_after);
      if (!reads_apart) read_all({});
    }
  }
  device.close();
  reader.get();
  const double seconds = to_seconds(Clock::now() - start);
  std::vector<double> waits(ended.size());
  for (size_t shot = 0; shot < ended.size(); shot++)
    waits[shot] = 1e6 * to_seconds(answered.at(shot) - ended[shot]);
  std::ranges::sort(waits);
  fmt::print("{} {} {}\n", 1e6 * seconds / read_until, waits[waits.size() / 2],
             waits[waits.size() * 99 / 100]);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
