#include "base/toml_table.h"

#include <gmock/gmock.h>

#include "base/error.h"

namespace seamgrid {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TomlTable table_of(std::string_view text) {
  const TemporaryDirectory directory;
  replace_file(directory.path() / "a.toml", bytes_of(text));
  return TomlTable::read(directory.path() / "a.toml", {"rate"});
}

TEST(TomlTable, ConvertsNumbersOnlyWithoutLoss) {
  EXPECT_EQ(table_of("rate = 1e3").at("rate").integer(0, 2000), 1000);
  EXPECT_EQ(table_of("rate = 5").at("rate").number(0, 9), 5.0);
  for (const char* text : {"rate = 1.5", "rate = true", "rate = 1e300", "rate = nan", "rate = '1'"}) {
    EXPECT_THAT([&] { table_of(text).at("rate").integer(0, 9); },
                ThrowsMessage<Error>(HasSubstr("a.toml:1: `rate` must be a whole number from 0 to 9")));
  }
}

std::string repeated(const std::string& text, int times) {
  std::string all;
  while (times-- > 0) all += text;
  return all;
}

TEST(TomlTable, TakesAnyNumberOfFullStopsOutsideKeys) {
  const std::string items = fmt::format(R"(0.5, "\"{0}", '''{0}'''', '{0}\', )", std::string(20, '.'));
  const TomlTable table =
      table_of("# It's" + std::string(20, '.') + "\nrate = [" + repeated(items, 20000) + "]");
  EXPECT_EQ(table.at("rate").list().size(), 80000);
}

TEST(TomlTable, RefusesKeysDeepEnoughToOverflowTheStack) {
  for (const char* part : {"a.", "1.", "','.", R"("=#" . )"}) {
    EXPECT_THAT([&] { table_of("rate = '''a''''\n" + repeated(part, 200000) + "b = 1"); },
                ThrowsMessage<Error>(HasSubstr("a.toml:2: a key may have at most 16 full stops")));
  }
}

TEST(TomlTable, RefusesAKeyGivenInTwoLetterCases) {
  EXPECT_THAT([] { table_of("rate = 1\nRate = 2"); }, ThrowsMessage<Error>(HasSubstr("is given twice")));
}

TEST(TomlTable, RefusesDeepNesting) {
  std::string dotted = "rate";
  for (int depth = 0; depth < 10'000; ++depth) dotted += ".a";
  EXPECT_THROW(table_of(dotted + " = 1").at("rate").text(), Error);
  EXPECT_THROW(table_of("[" + dotted + "]").at("rate").text(), Error);
  for (int doubling = 0; doubling < 5; ++doubling) dotted += "." + dotted;
  EXPECT_THAT([&] { table_of(dotted + " = 1"); }, ThrowsMessage<Error>(HasSubstr("at most 16")));
  EXPECT_THROW(table_of("rate = " + std::string(200'000, '[')), Error);
}

}  // namespace
}  // namespace seamgrid
