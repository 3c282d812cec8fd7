#pragma once

namespace seamgrid {

/// A `Connection` that receives many frames at once is this too, so its owner can handle them together.
class FramesAhead {
 public:
  virtual ~FramesAhead() = default;

  /// Inside `on_frame`: whether another call follows at once, unless the connection fails.
  virtual bool has_next_frame() const = 0;
};

}  // namespace seamgrid
