#pragma once

namespace seamgrid {

/// From now on, SIGTERM first saves this process's streams, and then ends it as it would have. It needs no
/// GIL, so it works whatever Python is doing. It does nothing if the program handles or ignores that signal.
void save_streams_on_sigterm();
/// Python knows nothing of that handler, so a program that puts back "the old one" removes it. Call this
/// before taking anything that must be saved.
void keep_saving_on_sigterm();

}  // namespace seamgrid
