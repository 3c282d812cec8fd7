#include "rounds/samples/reader.h"

#include <gmock/gmock.h>

#include <random>

#include "base/error.h"
#include "rounds/samples/bits.h"
#include "rounds/samples/writer.h"

namespace seamgrid {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class Samples : public testing::Test {
 protected:
  std::vector<Bytes> read(std::string_view format, SampleShape shape) const {
    SampleReader reader(path_, parse_sample_format(format), shape);
    std::vector<Bytes> shots;
    while (const auto shot = reader.next()) shots.emplace_back(shot->begin(), shot->end());
    return shots;
  }
  std::vector<Bytes> read(std::string_view format, std::string_view contents) const {
    replace_file(path_, bytes_of(contents));
    return read(format, {.detectors = 9, .observables = 1});
  }

  TemporaryDirectory folder_;
  Path path_ = folder_.path() / "shots";
};

TEST_F(Samples, EachFormatReadsWhatItWrote) {
  std::mt19937 random(1);
  for (const uint64_t detectors : {0, 7, 254, 509, 70'000}) {
    const SampleShape shape{detectors, 1};
    std::vector<Bytes> shots(2 * kPtb64Shots, Bytes(shape.bytes()));
    for (Bytes& shot : shots) {
      for (uint32_t flips = random() % 6; flips > 0; flips--) flip_bit(shot, random() % shape.bits());
    }
    for (const char* format : {"01", "B8", "r8", "ptb64", "hits", "dets"}) {
      SampleWriter writer(path_, parse_sample_format(format), shape);
      for (const Bytes& shot : shots) writer.write(shot);
      writer.finish();
      EXPECT_TRUE(read(format, shape) == shots) << format << " with " << detectors;
    }
  }
}

TEST_F(Samples, TextMayBeSavedAsEditorsDo) {
  const auto expected = ElementsAre(Bytes{1, 2}, Bytes{0, 0}, Bytes{2, 0});
  EXPECT_THAT(read("01",
                   "\xEF\xBB\xBF"
                   "1000000001\r\n0000000000 \r\n0100000000\r\n\r\n"),
              expected);
  EXPECT_THAT(read("hits",
                   "\xEF\xBB\xBF"
                   "9, 0\r\n\r\n1"),
              expected);
  EXPECT_THAT(read("dets", "SHOT\tl0  d0\r\n\nshot\r\nshot D1"), expected);
}

TEST_F(Samples, RepeatsCountAsInStim) {
  EXPECT_THAT(read("hits", "0,0,1\n"), ElementsAre(Bytes{2, 0}));
  EXPECT_THAT(read("dets", "shot D0 D0 D1\n"), ElementsAre(Bytes{3, 0}));
}

TEST_F(Samples, FaultsAreNamedWithTheirPlace) {
  const std::vector<std::array<std::string, 3>> cases{
      {"01", "0000000000\n000\n",
       "line 2: the shot has 3 bits, but the model has 9 detectors and 1 observables"},
      {"01", "0000000000\n\n0000000000\n", "line 2: the line is blank"},
      {"01", "00000x0000", "line 1: expected only 0 and 1"},
      {"01", std::string(1'000'000, '0'), "characters or more"},
      {"b8", "abc", "shot 2: the file ends after 1 of 2 bytes"},
      {"r8", "\x0A\x0B", "shot 2: a run of zeros reaches bit 11"},
      {"r8", "\x03", "shot 1: the file ends"},
      {"ptb64", "abc", "of 80 bytes"},
      {"hits", "1\n10", "line 2: the shot names bit 10"},
      {"hits", "1 2", "expected an index"},
      {"dets", "shot D9", "names D9"},
      {"dets", "shot M1", "'M1'"},
      {"dets", "D1", "the word shot"},
  };
  for (const auto& fault : cases) {
    EXPECT_THAT([&] { read(fault[0], fault[1]); }, ThrowsMessage<Error>(HasSubstr(fault[2])));
  }
}

TEST_F(Samples, Ptb64RefusesAPartGroup) {
  SampleWriter writer(path_, SampleFormat::kPtb64, {.observables = 1});
  writer.write(Bytes{1});
  EXPECT_THROW(writer.finish(), Error);
}

}  // namespace
}  // namespace seamgrid
