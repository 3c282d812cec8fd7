#pragma once

#include "base/file.h"
#include "control/etcd/report.h"

namespace seamgrid {

/// Finds the end of a member's Raft log in etcd's write-ahead files, since etcd answers nothing until it has
/// a quorum. They have one format from etcd 3.4 on.
class RaftLogReader {
 public:
  explicit RaftLogReader(Path folder) : folder_(std::move(folder)) {}

  /// Reads on from the last call, up to the first record that isn't whole. That is where etcd would cut the
  /// log, so the reader may also follow a running etcd.
  RaftPosition end();

 private:
  bool take(ByteView record);

  Path folder_;
  Path file_;
  uint64_t offset_ = 0;
  uint32_t checksum_ = 0;  ///< Each record's covers all those before it.
  RaftPosition end_;
};

}  // namespace seamgrid
