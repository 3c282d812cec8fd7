#pragma once

#include <map>

#include "base/clock.h"
#include "log/types.h"

namespace seamgrid::roundlog {

/// Which nodes keep answering appends late. One client's writers share it, so that each needn't find out for
/// itself. Thin entries are answered too, so a node needn't be tried as a holder to clear its name.
class Punctuality {
 public:
  void note_answer(NodeId node, bool is_late, Time now);
  bool is_unsteady(NodeId node) const { return contains(unsteady_, node); }
  /// Grows whenever a node becomes unsteady, or ceases to be.
  uint64_t changes() const { return changes_; }

 private:
  /// Both fade.
  struct Answers {
    double all = 0;
    double late = 0;
  };

  void judge();

  std::map<NodeId, Answers> answers_;
  std::vector<NodeId> unsteady_;
  uint64_t changes_ = 0;
  Time next_judgement_;
};

}  // namespace seamgrid::roundlog
