#include "pool/shm/answer_sheet.h"

#include <gtest/gtest.h>

#include "base/pack.h"
#include "pool/shm/order_store.h"

namespace seamgrid::pool {
namespace {

Answer answer_with(BoxIndex box, size_t edge_bytes) {
  Answer answer{.attempt = 7, .outcome = Outcome{.carried_out = {1, 2, box}}, .cpu_ns = 100, .box = box};
  if (edge_bytes != 0) answer.outcome->batches.push_back({.edges = Blob(Bytes(edge_bytes, box + 1))});
  return answer;
}

TEST(AnswerSheet, KeepsTheAnswersThatFitAndTellsTheLastBox) {
  constexpr uint32_t kBoxes = 3;
  OrderStore store;
  const std::span<uint8_t> memory =
      store.writable(store.reserve(AnswerSheet::size_for(kBoxes, 3000)).value());
  std::ranges::fill(memory, 0xFF);
  const AnswerSheet sheet(memory, kBoxes);
  sheet.clear();
  Bytes scratch;
  const std::array<size_t, kBoxes> sizes{0, memory.size() / kBoxes, 3000};
  using enum AnswerSheet::Written;
  const std::array expected{kOneOfMany, kNothing, kLast};
  for (BoxIndex box = 0; box < kBoxes; box++) {
    EXPECT_FALSE(sheet.read(box));
    Answer answer = answer_with(box, sizes[box]);
    EXPECT_EQ(sheet.write(answer, scratch), expected[box]);
    EXPECT_EQ(pack(answer), pack(answer_with(box, sizes[box])));
  }
  EXPECT_FALSE(sheet.read(1));
  for (const BoxIndex box : {0, 2})
    EXPECT_EQ(pack(sheet.read(box).value()), pack(answer_with(box, sizes[box])));
}

}  // namespace
}  // namespace seamgrid::pool
