#pragma once

#include "control/control_plane.h"
#include "node/generator_port.h"
#include "node/held_streams.h"
#include "node/load_gauge.h"
#include "node/peers.h"
#include "node/waiting_moves.h"
#include "runtime/loop.h"

namespace seamgrid {

/// Counted since the node started.
struct Traffic {
  uint64_t rounds_decoded = 0;
  uint64_t defects_decoded = 0;
  uint64_t decoders_opened = 0;     ///< Each one past a stream's first was a hedge, a failover or a move.
  uint64_t bytes_from_clients = 0;  ///< Framing included.
  uint64_t bytes_to_clients = 0;
};

/// The parts of a node that its sessions use. All belong to the node's one thread, and outlive the sessions.
struct Parts {
  Loop& loop;
  const ClusterFile& cluster;
  NodeId self;
  ControlPlane& control;
  roundlog::Service& log;
  Decoders& pool;
  ReadyModels& models;
  Peers& peers;
  HeldStreams& streams;
  WaitingMoves& moves;
  Traffic& traffic;
  LoadGauge& gauge;
  GeneratorPort& generators;
  /// Asks for the catalog to be brought up to the present. Sessions hear of it through `retry_parked`.
  std::function<void()> refresh_catalog;
  std::function<double()> cpu_seconds;
  /// Has every session repeat its welcome, on which clients dial silent nodes again.
  std::function<void()> announce_return;
  /// Until the node has heard from etcd, its saved catalog may be another cluster's. A client takes one
  /// node's word that a stream has gone, so the node doesn't give it before then.
  const bool& catalog_was_current;
  /// Its loop turns slowly, since it is busy and all its streams `may_wait_long`.
  const bool& has_long_turns;

  /// The saved catalog may be from before a certificate was revoked, or issued. Clients try again.
  bool turns_clients_away() const { return !cluster.credentials.empty() && !catalog_was_current; }
  bool is_deleted(StreamId stream) const { return catalog_was_current && control.catalog().deleted(stream); }
};

}  // namespace seamgrid
