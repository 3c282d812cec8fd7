#include "job/streams/streams_cpu.h"

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>

#include "base/thread_cpu_time.h"

namespace seamgrid {

double streams_cpu_seconds() {
  constexpr std::array kNames{"seamgrid-client", "clocked", "prompt", "unclocked", "ticks"};
  double seconds = to_seconds(thread_cpu_time());
  std::error_code ignored;
  for (std::filesystem::directory_iterator at("/proc/self/task", ignored), end; at != end;
       at.increment(ignored)) {
    std::string name;
    std::ifstream(at->path() / "comm") >> name;
    double nanoseconds = 0;
    if (std::ranges::count(kNames, name) != 0) std::ifstream(at->path() / "schedstat") >> nanoseconds;
    seconds += 1e-9 * nanoseconds;
  }
  return seconds;
}

}  // namespace seamgrid
