#include "client/core/append_frames.h"

#include <gtest/gtest.h>

namespace seamgrid {
namespace {

Bytes bytes_in(FrameQueue& queue) {
  std::vector<ByteView> views;
  queue.peek(queue.size(), views);
  Bytes all;
  for (const ByteView view : views) all.insert(all.end(), view.begin(), view.end());
  return all;
}

TEST(AppendFrames, AreThoseOfEachRequestByItselfAndSharedOnlyByEqualOnes) {
  AppendFrames frames;
  FrameQueue shared;
  FrameQueue plain;
  roundlog::Request request{.stream = 7, .body = roundlog::Append{}};
  auto& append = std::get<roundlog::Append>(request.body);
  const std::vector<std::function<void()>> changes{
      [] {},
      [&] {
        append.entries.push_back({{{.rounds = 1}, Blob(Bytes(5000, 1))}});
      },
      [&] { append.entries[0].batch.defects = Blob(Bytes(5000, 2)); },
      [&] { append.entries[0].batch.extent.resumable = true; },
      [&] { append.pass++; },
      [&] { append.epoch.generation++; },
      [&] { append.entries[0].batch.defects = Blob(Bytes(10, 3)); },
      [&] { request.stream++; }};
  for (const auto& change : changes) {
    change();
    const Blob first = frames.of(request);
    EXPECT_EQ(frames.of(roundlog::Request(request)).view().data(), first.view().data());
    shared.push_framed(first);
    wire::encode<wire::ToNode>(request, plain);
    EXPECT_EQ(bytes_in(shared), bytes_in(plain));
  }
}

}  // namespace
}  // namespace seamgrid
