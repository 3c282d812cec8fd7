#pragma once

#include <string>

#include "base/file.h"

namespace seamgrid {

// Other programs append to stats.csv at any time, and what they write to a file that has been replaced is
// lost. So the file keeps its inode: it is appended to, or rewritten in place while nobody else can open it.

/// Its text, as it is once a rewrite that was cut short has been finished.
std::string read_stats_file(const Path& path);

/// Finishes a rewrite that was cut short. Only the directory's holder may call this and those below.
void mend_stats_file(const Path& path);

/// Durably changes the text from `old_text` to `text`. False, with nothing changed, if the file has other
/// text by now, or another program may have it open.
bool rewrite_stats_file(const Path& path, std::string_view old_text, std::string_view text);

/// Durably adds whole rows, or none.
void append_to_stats_file(const Path& path, std::string rows);

}  // namespace seamgrid
