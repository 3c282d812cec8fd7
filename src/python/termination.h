#pragma once

namespace seamgrid {

/// From now on, SIGTERM first saves this process's streams, and then ends it as it would have. It needs no
/// GIL, so it works whatever Python is doing. It does nothing if the program handles or ignores that signal.
void save_streams_on_sigterm();
/// Whether this process has asked for that.
bool saves_streams_on_sigterm();
/// Sets that handler in place of any other.
void take_over_sigterm();
/// Native code that puts back the default action removes that handler. Call this before taking anything that
/// must be saved.
void keep_saving_on_sigterm();
/// Call this with the GIL, after taking rounds. If the saving has begun, they may be left out, so this waits
/// for the process to end.
void halt_if_terminated();

}  // namespace seamgrid
