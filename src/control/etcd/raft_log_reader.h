#pragma once

#include <functional>

#include "base/file.h"
#include "control/etcd/report.h"

namespace seamgrid {

/// Reads a member's Raft log from etcd's write-ahead files, since etcd answers nothing until it has
/// a quorum. They have one format from etcd 3.4 on.
class RaftLogReader {
 public:
  /// An entry replaces any from its index on. One that changes the members has no request.
  using OnEntry = std::function<void(uint64_t index, std::string_view request)>;

  explicit RaftLogReader(Path folder, OnEntry on_entry = nullptr)
      : folder_(std::move(folder)), on_entry_(std::move(on_entry)) {}

  /// Reads on from the last call, up to the first record that isn't whole. That is where etcd would cut the
  /// log, so the reader may also follow a running etcd.
  RaftPosition end();
  /// An index, as of the last `end`. A member notes it only with its next write.
  uint64_t committed() const { return committed_; }

 private:
  bool take(ByteView record);

  Path folder_;
  OnEntry on_entry_;
  Path file_;
  uint64_t offset_ = 0;
  uint32_t checksum_ = 0;  ///< Each record's covers all those before it.
  RaftPosition end_;
  uint64_t committed_ = 0;
};

}  // namespace seamgrid
