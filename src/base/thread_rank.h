#pragma once

#include <cstdint>

namespace seamgrid {

/// When all cores are busy, a thread that wakes takes one at once from a thread of a later rank, and doesn't
/// wait out its time slice. A thread without a rank comes after `kAnswers`. See
/// journal/decisions/thread-ranks.md.
enum class ThreadRank : uint8_t {
  kAnswers,     ///< Runs briefly and often, while an acknowledgement waits: the loops and the journal.
  kComputes,    ///< Has a clock to keep up with, and gets a quarter of a core that a loop wants.
  kBackground,  ///< Gets a tenth of a core that a computing thread wants.
  kSpare,       ///< Gets only what all others leave.
};

/// For the calling thread. It needs no privilege, and so never lowers a niceness.
void set_thread_rank(ThreadRank rank);

}  // namespace seamgrid
