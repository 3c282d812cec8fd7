#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/file.h"

namespace seamgrid {

struct SpawnOptions {
  Path program;                        ///< A bare name is looked for on the PATH.
  std::string name;                    ///< What the child sees as its own name. Empty, it is `program`.
  std::vector<std::string> arguments;  ///< After the name.
  /// "NAME=value" entries. Unset, the parent's are inherited.
  std::optional<std::vector<std::string>> environment;
  /// Makes the child a daemon: it gets a process group of its own and no input, and its standard output and
  /// error are appended to this file. A new one is private. Only a daemon that outlives its parent gets its
  /// own session, since Linux shares cores among sessions first, whatever their threads' ranks.
  Path log;
  /// The child's descriptors from 0 on, or from 3 on if it has a `log`. It inherits no others.
  std::vector<int> descriptors;
  /// Where it runs. Empty, it is the parent's.
  Path directory;
  /// The child is killed when the thread that started it ends, however it ends.
  bool dies_with_parent = true;
};

/// Starts a program, or throws `Error` if it can't be run. It copies none of the parent's memory, so a busy
/// node may call it. A child that is stopped before it runs the program is continued.
pid_t spawn(const SpawnOptions& options);

struct EndedChild {
  int status = 0;  ///< As `wait` gives it.
  double cpu_seconds = 0;
};
/// Waits for a child to end. With `WNOHANG`, it gives nothing if the child still runs.
std::optional<EndedChild> reap_child(pid_t pid, int wait_options);

/// What a process has used so far, or 0 if it has gone.
double process_cpu_seconds(pid_t pid);

/// The running processes whose arguments, after the program's name, begin with `arguments`.
std::vector<pid_t> find_processes(const std::vector<std::string>& arguments);
/// Without the program's name. None if the process has gone.
std::vector<std::string> arguments_of(pid_t pid);

/// The last line of a log that holds more than white space, or nothing if there is none.
std::string last_log_line(const Path& log);

}  // namespace seamgrid
