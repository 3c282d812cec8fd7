#include "base/process.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <future>
#include <thread>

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

TEST_F(Spawn, OnlyADaemonThatOutlivesItsParentLeavesItsSession) {
  for (const bool dies : {true, false}) {
    const pid_t child = spawn({.program = "true", .log = log_, .dies_with_parent = dies});
    EXPECT_EQ(getpgid(child), child);
    EXPECT_EQ(getsid(child), dies ? getsid(0) : child);
    reap_child(child, 0);
  }
}

TEST_F(Spawn, SetsTheNameTheEnvironmentAndTheDirectory) {
  EXPECT_EQ(output_of({.program = "/bin/sh",
                       .name = "child",
                       .arguments = {"-c", "echo $0 $A $HOME; pwd"},
                       .environment = std::vector<std::string>{"A=1"},
                       .directory = "/"}),
            "child 1\n/\n");
}

TEST_F(Spawn, ReturnsThoughTheChildIsStoppedBeforeItRunsItsProgram) {
  // Looking through all these keeps the child from its program for a while.
  const std::string path = getenv("PATH");
  std::string long_path;
  for (int i = 0; i < 20'000; i++) long_path += "/n:";
  setenv("PATH", (long_path + path).c_str(), 1);
  const std::string children = fmt::format("/proc/self/task/{}/children", gettid());
  for (bool was_in_time = false; !was_in_time && !HasFailure();) {
    std::promise<void> returned;
    std::thread stopper([&, end = returned.get_future()] {
      pid_t child = 0;
      while (!(std::ifstream(children) >> child)) std::this_thread::yield();
      kill(child, SIGSTOP);
      std::error_code is_changing;
      was_in_time =
          std::filesystem::equivalent(fmt::format("/proc/{}/exe", child), "/proc/self/exe", is_changing);
      EXPECT_EQ(end.wait_for(std::chrono::minutes(1)), std::future_status::ready);
      kill(child, SIGKILL);
    });
    const pid_t child = spawn(
        {.program = "sleep", .arguments = {"1000"}, .environment = std::vector<std::string>(), .log = log_});
    returned.set_value();
    stopper.join();
    reap_child(child, 0);
  }
  setenv("PATH", path.c_str(), 1);
}

TEST_F(Spawn, SaysWhyAProgramCantBeRun) {
  EXPECT_THAT([&] { spawn({.program = "/no/such", .log = log_}); },
              ThrowsMessage<Error>(HasSubstr("can't run /no/such: No such file")));
  EXPECT_EQ(waitpid(-1, nullptr, WNOHANG), -1);  // It leaves no zombie.
}

}  // namespace
}  // namespace seamgrid
