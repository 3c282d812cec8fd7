#include "protocol/frames.h"

#include <gmock/gmock.h>

namespace seamgrid::wire {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

Bytes copy(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

TEST(Frames, KeepTheBytesOfTheDocumentedExample) {
  const Bytes frame{0x92, 0x06, 0x92, 0x07, 0xCD, 0x10, 0x00};
  EXPECT_EQ(copy(encode<ToNode>(Credit{7, 4096})), frame);
  EXPECT_EQ(pack(ToNode(Credit{7, 4096})), frame);
  EXPECT_EQ(std::get<Credit>(decode<ToNode>(frame)).more, 4096);
}

TEST(Frames, AReaderIgnoresFieldsOfALaterVersion) {
  EXPECT_EQ(std::get<Credit>(decode<ToNode>(Bytes{0x92, 0x06, 0x93, 0x07, 0x08, 0x09})).more, 8);
}

TEST(Frames, EveryTruncationIsRefused) {
  const Bytes frame =
      copy(encode<FromNode>(Corrections{1, 2, {.edges = Blob(Bytes(20)), .carried_in = {3}}}));
  for (size_t size = 0; size < frame.size(); size++) {
    EXPECT_THROW(decode<FromNode>(ByteView(frame).first(size)), Error) << size;
  }
}

TEST(Frames, AFrameThatWouldSwellInMemoryIsRefused) {
  Bytes frame{0x92, 0x08, 0x91, 0xDD, 0x01, 0x00, 0x00, 0x00};  // A Reading of 2^24 empty entries.
  frame.resize(frame.size() + (1 << 24), 0x90);
  EXPECT_THAT([&] { decode<ToNode>(frame); }, ThrowsMessage<Error>(HasSubstr("values")));
  EXPECT_THROW(decode<ToNode>(Bytes(100'000, 0x91)), Error);
}

}  // namespace
}  // namespace seamgrid::wire
