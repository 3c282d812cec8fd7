#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "catalog/catalog.h"

namespace seamgrid {

/// Counts of a replica's entries. Unlike rounds, they include seals and the close.
struct LogLengths {
  uint64_t taken = 0;
  uint64_t committed = 0;
  uint64_t saved = 0;  ///< Committed, and synced on this node's disk. 0 while it lacks the model.
  /// It has lost nothing that it acknowledged. Releases before 0.4.0 say neither this nor the next.
  bool is_whole = false;
  std::optional<uint64_t> cursor;  ///< The round of its own copy, which a majority may not have yet.
  SG_FIELDS(taken, committed, saved, is_whole, cursor)
};

/// One stream, as one of its replicas sees it.
struct StreamReport {
  StreamId id = 0;
  uint64_t acknowledged = 0;  ///< Rounds known to be on a majority.
  uint64_t delivered = 0;     ///< Rounds below this have been sent to a consumer, or confirmed.
  uint64_t confirmed = 0;     ///< The saved cursor's round.
  uint64_t unread_bytes = 0;
  uint64_t refusals = 0;  ///< Batches that this node refused since it started.
  /// From a correction's last round being known as saved to the correction's sending, lately, or for how long
  /// the consumer is known to have awaited one, if that is longer.
  double lag_ms = 0;
  bool closed = false;
  double cores = 0;               ///< That this node has lately spent on decoding it.
  std::optional<LogLengths> log;  ///< Earlier releases don't say.
  SG_FIELDS(id, acknowledged, delivered, confirmed, unread_bytes, refusals, lag_ms, closed, cores, log)

  uint64_t backlog() const { return acknowledged - std::min(delivered, acknowledged); }
};

/// Several streams together.
struct StreamTotals {
  uint64_t streams = 0;
  uint64_t backlog = 0;
  uint64_t unread_bytes = 0;
  uint64_t refusals = 0;
  double lag_ms = 0;  ///< The worst.
  double cores = 0;

  void add(const StreamReport& stream) {
    ++streams;
    cores += stream.cores;
    backlog += stream.backlog();
    unread_bytes += stream.unread_bytes;
    refusals += stream.refusals;
    lag_ms = std::max(lag_ms, stream.lag_ms);
  }
};

/// What a node says of itself, for `status`, the status page and the metrics. Counts are since it started.
struct NodeReport {
  /// Streams placed on this node of which it isn't yet a full, voting replica.
  uint32_t streams_catching_up = 0;
  /// Why it can't do its part, such as a full disk. Empty if it can.
  std::string trouble;
  std::vector<int> unit_pids;
  double cpu_seconds = 0;  ///< Units and etcd included.
  uint64_t journal_bytes = 0;
  uint64_t rounds_saved = 0;
  uint64_t rounds_decoded = 0;
  uint64_t refusals = 0;
  std::vector<StreamReport> streams;
  /// Further counts that only grow, by names in lower case with underscores.
  std::map<std::string, uint64_t> counters;
  /// The names of the clients that are connected and gave one. A sweep's run is alive while a node lists it.
  std::vector<std::string> clients;
  /// Streams that wait because too few whole copies of them answer, and so may have lost rounds.
  std::vector<StreamId> streams_in_doubt;
  /// In its journal, and not in its copy of the catalog, or there with a placement that missed a move. One
  /// that the first release saved last has only its id.
  std::vector<StreamRecord> unlisted_streams;
  /// Pieces of jobs' files that it should have, and can still hope to fetch.
  uint32_t job_pieces_awaited = 0;
  std::string jobs_problem;  ///< It keeps no stream from being served.
  /// See `JobMemory::unlisted`.
  std::vector<JobRecord> unlisted_jobs;
  /// Placed on other nodes, which have yet to show that they hold the rounds that it has.
  std::vector<StreamId> left_out_streams;
  /// Their rounds were set aside for another history's, and `recover` has yet to say so. One that the first
  /// release saved last has only its id and token.
  std::vector<StreamRecord> given_up_streams;
  uint64_t more_given_up = 0;  ///< Beyond those that it lists.
  /// The nodes whose answers it can't do without, each with one stream that waits.
  std::map<NodeId, StreamId> awaited_nodes;
  /// The runs whose results, as its copy of the catalog gives them, it doesn't hold.
  std::vector<RunTag> lacked_results;
  /// Its generator finds it much later than most machines, so work is kept away. Only while a job runs.
  bool is_slow = false;
  /// The most CPU time that a turn of its loop has taken in the last 15 s.
  uint64_t longest_turn_us = 0;
  /// Of `streams_catching_up`, those that only wait to hear a majority of their replicas.
  uint32_t streams_without_quorum = 0;
  CountsByRun counted;  ///< Of the jobs that run, for `recover`.
  SG_FIELDS(streams_catching_up, trouble, unit_pids, cpu_seconds, journal_bytes, rounds_saved, rounds_decoded,
            refusals, streams, counters, clients, streams_in_doubt, unlisted_streams, job_pieces_awaited,
            jobs_problem, unlisted_jobs, left_out_streams, given_up_streams, more_given_up, awaited_nodes,
            lacked_results, is_slow, longest_turn_us, streams_without_quorum, counted)
};

}  // namespace seamgrid
