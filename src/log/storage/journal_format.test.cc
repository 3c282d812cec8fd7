#include "log/storage/journal_format.h"

#include <gtest/gtest.h>

namespace seamgrid::roundlog {
namespace {

TEST(JournalFormat, TakesNoCopyOfATrailerForAFrameWhereverItEnds) {
  for (size_t label = kDiskBlock; label < 2 * kDiskBlock; ++label) {
    FrameBuffer first;
    FrameBuffer second;
    first.finish(7, 1, 1);
    Bytes bytes(first.size());
    first.lay_out(bytes);
    second.add(StateRecord{.label = Blob(Bytes(label, 1))}, {});
    second.finish(7, 2, 1, &first);
    bytes.resize(first.size() + second.size());
    second.lay_out(std::span(bytes).subspan(first.size()));
    ASSERT_EQ(find_frames(7, Blob(std::move(bytes))).size(), 2U) << label;
  }
}

}  // namespace
}  // namespace seamgrid::roundlog
