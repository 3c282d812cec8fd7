#pragma once
// Each unit adds up its time by step, notes when it passes each mark, and leaves a record for each box in the
// file $SG_TRACE. The benchmark's thread leaves one for each window.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>

namespace trace {
// clang-format off
enum Step { kLoad, kPair, kGrow, kDivert, kWake, kFills, kMerge, kWrite, kSend, kPoll, kWait, kHear, kHeard, kRelabel, kTree, kPeel, kEdges, kFinish, kAnswer, kSteps };
enum Mark { kTaken, kLoaded, kPairedA, kGrownA, kPeeledA, kPairedB, kGrownB, kPeeledB, kFinishing, kFinished, kAnswered, kMarks };
// clang-format on
struct Record {
  uint64_t box, strides, marks[kMarks], steps[kSteps];
};
constexpr size_t kRecords = 1 << 17;
inline uint64_t* const file = [] {
  const char* path = getenv("SG_TRACE");
  const int fd = path != nullptr ? open(path, O_RDWR | O_CREAT, 0600) : -1;
  if (fd < 0 || ftruncate(fd, kRecords * sizeof(Record)) != 0) return static_cast<uint64_t*>(nullptr);
  void* bytes =
      mmap(nullptr, kRecords * sizeof(Record), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, fd, 0);
  close(fd);
  return static_cast<uint64_t*>(bytes);
}();
inline Record now;
inline Step step;
inline uint64_t since;
inline Step to(Step next) {
  if (file == nullptr) return next;
  const uint64_t time = __builtin_ia32_rdtsc();
  const Step was = step;
  now.steps[step] += time - since;
  since = time, step = next;
  return was;
}
inline void mark(int which) { now.marks[which] = __builtin_ia32_rdtsc(); }
inline void start() { now = {}, step = kLoad, since = now.marks[kTaken] = __builtin_ia32_rdtsc(); }
inline void end(uint64_t box) {
  if (file == nullptr) return;
  to(kLoad), mark(kAnswered), now.box = box;
  reinterpret_cast<Record*>(file)[1 + std::atomic_ref(*file)++ % (kRecords - 1)] = now;
}
}  // namespace trace
