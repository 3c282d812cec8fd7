#pragma once

#include <atomic>

#include "base/error.h"
#include "control/control_machine.h"

namespace seamgrid {

/// Saves the journal's stamp in `control/`, on a thread of its own. See `Service::stamp_to_note`.
class StampNote {
 public:
  explicit StampNote(ControlMachine& machine)
      : directory_(machine.directory()), saver_(machine.threads().repeat([this] { return save(); })) {}

  ~StampNote() {
    saver_.reset();
    save();
  }

  void set(uint64_t stamp) {
    if (stamp_.exchange(stamp) == 0 && stamp != 0) saver_->wake();
  }

 private:
  Duration save() {
    const uint64_t stamp = stamp_;
    try {
      if (stamp != saved_ && stamp != 0) directory_.save_journal_stamp(stamp);
      saved_ = stamp;
    } catch (const Error&) {
      return std::chrono::seconds(
          1);  // The last note stays true, and a sick disk is reported by the journal.
    }
    return std::chrono::milliseconds(500);
  }

  const DataDirectory& directory_;
  std::atomic<uint64_t> stamp_ = 0;
  uint64_t saved_ = 0;
  std::unique_ptr<Repeater> saver_;
};

}  // namespace seamgrid
