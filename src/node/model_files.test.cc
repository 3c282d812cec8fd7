#include "node/model_files.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "model/compile.h"
#include "model/fixtures.testing.h"
#include "system/asio_loop.h"
#include "system/directory.h"

namespace seamgrid {
namespace {

struct ModelFilesTest : testing::Test {
  ModelFilesTest() { files.save(id, model); }

  const TemporaryDirectory directory;
  const Model model = compile_model(surface_code_dem(), "test");
  const std::string id = model.id();
  AsioLoop clock;
  ModelFiles files{clock, std::make_unique<Directory>(directory.path())};
};

TEST_F(ModelFilesTest, ADamagedFileCountsAsAbsent) {
  EXPECT_EQ(ModelFiles(clock, std::make_unique<Directory>(directory.path())).load(id)->bytes(),
            model.bytes());
  Bytes bytes = read_file(directory.path() / id);
  bytes[bytes.size() / 2] ^= 1;
  replace_file(directory.path() / id, bytes);
  EXPECT_FALSE(files.load(id));
}

TEST_F(ModelFilesTest, KeepsWhatIsNeededOrRecent) {
  const Time before_use = Clock::now();
  files.load(id);
  files.remove_unused({}, before_use);
  files.remove_unused({id}, Clock::now());
  EXPECT_TRUE(files.load(id));
  files.remove_unused({}, Clock::now());
  EXPECT_FALSE(files.load(id));
}

TEST_F(ModelFilesTest, RemovesOnlyModelsAndTheirDrafts) {
  const std::string other_hash(64, 'a');
  const ByteView bytes = model.bytes().view();
  replace_file(directory.path() / "thesis.stim", bytes_of("H 0"));
  replace_file(directory.path() / other_hash, bytes_of("another program's"));
  replace_file(directory.path() / std::string(64, 'b'), {});
  replace_file(directory.path() / (id + ".backup"), bytes);
  replace_file(directory.path() / (id + ".a1B2c3"), bytes.first(100));
  std::filesystem::create_directory(directory.path() / std::string(64, 'c'));
  files.remove_unused({}, Clock::now());
  const std::set<std::string> names{
      "thesis.stim",  other_hash, std::string(64, 'b'), std::string(64, 'c'), id + ".backup",
      id + ".a1B2c3", id};
  EXPECT_EQ(files.missing(names), (std::set{id, id + ".a1B2c3"}));
}

TEST_F(ModelFilesTest, ANameIsNeverAPath) {
  EXPECT_THROW(files.load("../" + id.substr(3)), Error);
  EXPECT_THROW(checked_model(std::string(64, '0'), model.bytes()), Error);
}

}  // namespace
}  // namespace seamgrid
