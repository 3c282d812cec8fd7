#include "base/process.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/wait.h>

#include "base/error.h"

namespace seamgrid {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class Spawn : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(log_); }

  std::string output_of(SpawnOptions options) const {
    options.log = log_;
    EXPECT_EQ(reap_child(spawn(options), 0).value().status, 0);
    return std::string(text_of(read_file(log_)));
  }

  const Path log_ = Path(testing::TempDir()) / fmt::format("spawn-{}.log", getpid());
};

TEST_F(Spawn, PassesTheGivenDescriptorsInOrderAndNoOthers) {
  const Fd zero(open("/dev/zero", O_RDONLY));  // Without O_CLOEXEC, so they could leak.
  const Fd full(open("/dev/full", O_RDONLY));
  const Fd leaked(fcntl(zero.get(), F_DUPFD, 50));
  EXPECT_EQ(output_of({.program = "sh",
                       .arguments = {"-c", "cd /proc/$$/fd; readlink 0 3 4 5 50; true"},
                       .descriptors = {full.get(), zero.get()}}),
            "/dev/null\n/dev/full\n/dev/zero\n");
}

TEST_F(Spawn, SetsTheNameTheEnvironmentAndTheDirectory) {
  EXPECT_EQ(output_of({.program = "/bin/sh",
                       .name = "child",
                       .arguments = {"-c", "echo $0 $A $HOME; pwd"},
                       .environment = std::vector<std::string>{"A=1"},
                       .directory = "/"}),
            "child 1\n/\n");
}

TEST_F(Spawn, SaysWhyAProgramCantBeRun) {
  EXPECT_THAT([&] { spawn({.program = "/no/such", .log = log_}); },
              ThrowsMessage<Error>(HasSubstr("can't run /no/such: No such file")));
  EXPECT_EQ(waitpid(-1, nullptr, WNOHANG), -1);  // It leaves no zombie.
}

}  // namespace
}  // namespace seamgrid
