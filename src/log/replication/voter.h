#pragma once

#include "log/storage/store.h"

namespace seamgrid::roundlog {

/// How a replica took a request.
struct Vote {
  /// Not to be sent before the replica's changes are on the disk.
  std::optional<decltype(Reply::body)> reply;
  bool needs_repair = false;       ///< It lacks entries that it can't get from the writer.
  bool must_rejoin = false;        ///< Only its peers can tell whether its tail may be dropped.
  bool lacks_read_rounds = false;  ///< A cursor is ahead of it, though the writer may yet send those rounds.
};

/// Why a replica would refuse any new batch just now.
std::optional<Refused> lack_of_room(const Store& store, Host& host, StreamId stream);
/// Whether the node has saved every model that decodes the replica's entries.
bool has_all_models(const Host& host, const Replica& replica);

/// A voting replica's answer to a writer or a cursor writer that has the same placement.
/// Invariant: no request lowers a promise, the cursor's version or the commit point, and the only epoch that
/// a request makes it accept is the one that it has promised.
Vote vote(Store& store, Host& host, Replica& replica, const Request& request);

}  // namespace seamgrid::roundlog
