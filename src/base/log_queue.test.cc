#include "base/log_queue.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <sstream>

#include "base/error.h"
#include "base/file.h"
#include "base/log.h"
#include "base/process.h"

namespace seamgrid {
namespace {

/// A process whose standard error is a pipe that is full until `read_all`.
class StalledProcess {
 public:
  explicit StalledProcess(const std::function<void()>& program) {
    std::array<int, 2> ends{};
    SG_CHECK(pipe(ends.data()) == 0);
    log_ = Fd(ends[0]);
    const Fd writing(ends[1]);
    const std::string filler(fcntl(ends[1], F_GETPIPE_SZ), '\n');
    SG_CHECK(write(ends[1], filler.data(), filler.size()) > 0);
    pid_ = fork();
    if (pid_ != 0) return;
    alarm(60);
    const rlimit no_core{};
    setrlimit(RLIMIT_CORE, &no_core);
    dup2(ends[1], STDERR_FILENO);
    log_through_queue();
    flush_log_on_crash();
    [&]() noexcept { program(); }();
    _exit(0);
  }

  /// Until it stops itself, or ends.
  void wait_for_stop() const {
    waitpid(pid_, nullptr, WUNTRACED);
    kill(pid_, SIGCONT);
  }

  std::string read_all() const {
    std::string text;
    std::array<char, 4096> piece{};
    for (ssize_t count = 0; (count = read(log_.get(), piece.data(), piece.size())) > 0;)
      text.append(piece.data(), count);
    return text.erase(0, text.find_first_not_of('\n'));
  }

  int status() const { return reap_child(pid_, 0).value().status; }

 private:
  Fd log_;
  pid_t pid_ = 0;
};

TEST(LogQueue, KeepsTheLastLinesInOrderAndCountsTheRest) {
  constexpr int kLines = 50'000;
  const StalledProcess process([] {
    for (int line = 0; line < kLines; ++line) queue_for_log(fmt::format("{:<99}\n", line));
    std::ignore = std::raise(SIGSTOP);
    flush_log(Duration::max());
  });
  process.wait_for_stop();
  std::istringstream lines(process.read_all());
  int next = 0;
  int written = 0;
  for (std::string line; std::getline(lines, line); ++written) {
    if (const std::string_view note = "seamgrid: "; line.starts_with(note)) {
      next += std::stoi(line.substr(note.size()));
    } else {
      ASSERT_EQ(std::stoi(line), next++);
    }
  }
  EXPECT_EQ(next, kLines);
  EXPECT_LT(written, kLines / 4);
  EXPECT_EQ(process.status(), 0);
}

const std::array<std::function<void()>, 3> kCrashes{
    [] { invariant_broken("all is well", "here", 1); },
    [] { throw Error("all is well no more"); },
    [] {
      log_error("all is well so far");
      std::abort();
    },
};

TEST(LogQueue, ACrashEndsThoughNobodyReads) {
  std::vector<StalledProcess> processes(kCrashes.begin(), kCrashes.end());
  for (const StalledProcess& process : processes) EXPECT_EQ(WTERMSIG(process.status()), SIGABRT);
}

TEST(LogQueue, ACrashWritesItsLastLinesFirst) {
  for (const std::function<void()>& crash : kCrashes) {
    const StalledProcess process([&] {
      for (int line = 0; line < 500; ++line) log_info("earlier");
      crash();
    });
    EXPECT_NE(process.read_all().find("all is well"), std::string::npos);
    EXPECT_EQ(WTERMSIG(process.status()), SIGABRT);
  }
}

#ifndef __SANITIZE_THREAD__  // It lets no child of several threads start one.
TEST(LogQueue, AForkedChildLogsAndRepeatsNothing) {
  const StalledProcess process([] {
    queue_for_log("parent\n");
    flush_log(Duration::max());
    if (const pid_t child = fork(); child != 0) return void(reap_child(child, 0));
    queue_for_log("child\n");
    flush_log(Duration::max());
  });
  EXPECT_EQ(process.read_all(), "parent\nchild\n");
  EXPECT_EQ(process.status(), 0);
}
#endif

}  // namespace
}  // namespace seamgrid
