// What one cut costs in each stride, if slices send letters and if they read each other's cells and labels.
// It moves the cache lines that each design would at d=51 and 0.3% noise, and decodes nothing.
// g++ -O2 -std=c++20 shared_cells.cc -pthread && ./a.out CORE CORE

#include <sched.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <thread>

namespace {

constexpr uint32_t kPlaces = 2703, kStrides = 100'000;
// For one round in one stride.
constexpr uint32_t kVisits = 8, kClaims = 3, kMeetings = 3, kLetterLines = 3;

struct alignas(64) Line {
  std::atomic<uint32_t> number;
};
struct Side {
  Line has_grown, has_claimed;
  Line letters[128][kLetterLines];
  alignas(64) volatile uint8_t cells[kPlaces];
  alignas(64) volatile uint16_t labels[kPlaces];
} sides[2];

void await(const Line& line, uint32_t stride) {
  while (line.number.load(std::memory_order_acquire) < stride) __builtin_ia32_pause();
}
void post(Line& line, uint32_t stride) { line.number.store(stride, std::memory_order_release); }
/// Clusters cross the cut, so both sides work near the same places.
uint32_t place(uint32_t stride, uint32_t i) {
  return (stride * kVisits + i) * 2654435761U * uint64_t{kPlaces} >> 32;
}

void run(int core, Side& own, Side& other, bool shares_cells) {
  cpu_set_t set;
  CPU_ZERO(&set);
  CPU_SET(core, &set);
  sched_setaffinity(0, sizeof set, &set);
  for (uint32_t stride = 1; stride <= kStrides; stride++) {
    Side& seen = shares_cells ? other : own;
    for (uint32_t i = 0; i < kVisits; i++) own.cells[place(stride, i)] = stride;
    if (shares_cells) post(own.has_grown, stride), await(other.has_grown, stride);
    for (uint32_t i = 0; i < kVisits; i++) seen.cells[place(stride, i)];
    for (uint32_t i = 0; i < kClaims; i++) own.labels[place(stride, i)] = stride;
    if (shares_cells) post(own.has_claimed, stride), await(other.has_claimed, stride);
    for (uint32_t i = 0; i < kMeetings; i++) seen.labels[place(stride, i)];
    // Merges and counts need a letter either way, but it is a line shorter without the vertices that woke.
    const uint32_t lines = kLetterLines - shares_cells;
    for (uint32_t i = lines; i-- != 0;) post(own.letters[stride % 128][i], stride);
    for (uint32_t i = 0; i < lines; i++) await(other.letters[stride % 128][i], stride);
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  for (const bool shares_cells : {false, true}) {
    for (Side& side : sides) new (&side) Side{};
    const auto start = std::chrono::steady_clock::now();
    std::jthread other([&] { run(atoi(argv[2]), sides[1], sides[0], shares_cells); });
    run(atoi(argv[1]), sides[0], sides[1], shares_cells);
    printf("%s %ld ns; ", shares_cells ? "cells" : "letters",
           (std::chrono::steady_clock::now() - start).count() / kStrides);
  }
  puts("");
}
