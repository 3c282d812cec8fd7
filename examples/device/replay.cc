// Prints the corrected observables of each shot whose measurements come on standard input, as 0s and 1s:
//   replay CIRCUIT DEM [CLUSTER_FILE]

#include <iostream>

#include "device/device.h"
#include "model/compile.h"

int main(int count, char** words) try {
  using namespace seamgrid;
  if (count < 3) throw Error("usage: replay CIRCUIT DEM [CLUSTER_FILE]");
  const auto cluster = count > 3 ? std::make_unique<Client>(words[3]) : nullptr;
  Device device(text_of(read_file(words[1])), compile_model_file(words[2]),
                {.cluster = cluster.get(), .stream = {.name = "replay"}});

  const auto print_updates = [&](Duration timeout) {
    while (const std::optional<Update> update = device.read(timeout)) {
      if (!update->ends_shot()) continue;
      for (uint32_t k = 0; k < device.model().observable_count(); k++)
        std::cout << (!update->observable(k) ? '?' : *update->observable(k) ? '1' : '0');
      std::cout << '\n';
    }
  };
  for (std::string bits; std::cin >> bits; print_updates({})) {
    for (char& bit : bits) bit -= '0';
    while (const auto refusal = device.append_measurements({bytes_of(bits)}, {}))
      print_updates(refusal->retry_after);
  }
  device.close();
  print_updates(kNoTimeout);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
