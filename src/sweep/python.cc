#include "sweep/python.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <sstream>

#include "base/error.h"
#include "base/file.h"
#include "base/log.h"
#include "base/process.h"

namespace seamgrid {
namespace {

Path interpreter() {
  if (const char* chosen = std::getenv("SEAMGRID_PYTHON")) return chosen;
  Path checkout = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  while (checkout.has_relative_path() && !std::filesystem::exists(checkout / "python/seamgrid")) {
    checkout = checkout.parent_path();
  }
  if (!checkout.has_relative_path()) {
    throw Error("this program is outside its checkout; set SEAMGRID_PYTHON to a Python that has seamgrid");
  }
  return checkout / ".venv/bin/python";
}

std::string contents(const Fd& file) {
  return std::string(text_of(read_file(fmt::format("/proc/self/fd/{}", file.get()))));
}

}  // namespace

std::string run_python(const std::string& module, const std::vector<std::string>& arguments, ByteView input) {
  SpawnOptions python{.program = interpreter(), .arguments = {"-P", "-m", module}};
  python.arguments.insert(python.arguments.end(), arguments.begin(), arguments.end());

  const Fd given(memfd_create("stdin", MFD_CLOEXEC));
  const Fd complaints(memfd_create("stderr", MFD_CLOEXEC));
  // The output is large, and a limit on the size of files doesn't hold for a pipe.
  std::array<int, 2> ends{};
  if (given.get() < 0 || complaints.get() < 0 || pipe2(ends.data(), O_CLOEXEC) != 0)
    throw_errno("can't make files for Python");
  const Fd from_python(ends[0]);
  Fd output(ends[1]);
  write_all(given, input, "Python's input");
  lseek(given.get(), 0, SEEK_SET);
  python.descriptors = {given.get(), output.get(), complaints.get()};
  int status = 0;
  std::string printed;
  try {
    const auto child = spawn(python);
    output = Fd();
    printed = contents(from_python);
    status = reap_child(child, 0).value().status;
  } catch (const Error& error) {
    throw Error("{}. Run scripts/setup, or set SEAMGRID_PYTHON to a Python that has seamgrid", error.what());
  }
  if (WIFSIGNALED(status)) throw Error("{} was ended by a signal: {}", module, strsignal(WTERMSIG(status)));
  if (WEXITSTATUS(status) != 0) {
    const std::string text = contents(complaints);
    throw Error("{}", text.substr(0, text.find_last_not_of('\n') + 1));
  }
  std::istringstream lines(contents(complaints));
  for (std::string line; std::getline(lines, line);) {
    if (constexpr std::string_view kOurs = "warning: "; line.starts_with(kOurs))
      log_warning("{}", line.substr(kOurs.size()));
  }
  return printed;
}

}  // namespace seamgrid
