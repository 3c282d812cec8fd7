#pragma once

#include <deque>
#include <list>

#include "protocol/node_link.h"

namespace seamgrid {

/// Fetches models from other nodes. A replica holds back a stream's rounds until it has the model, so a node
/// that falls silent, even in mid-answer, must cost little.
class ModelSearch {
 public:
  struct Holder {
    Address address;
    wire::Hello hello;
  };
  using Done = std::function<void(std::optional<Blob>)>;

  /// Only nodes that are lively at their turn are asked. One that is silent for `timeout` is left for the
  /// next.
  ModelSearch(Loop& loop, Network& network, Duration timeout, std::function<bool(NodeId)> is_lively)
      : loop_(loop), network_(network), timeout_(timeout), is_lively_(std::move(is_lively)) {}

  /// Asks each in turn, and then with a longer timeout those that it left. It may call `done` at once.
  /// A few fetches run at a time, in order.
  void fetch(const wire::GetModel& request, const std::vector<Holder>& holders, Done done);

 private:
  struct Attempt {
    Holder holder;
    bool is_last = false;  ///< For this holder.
  };
  struct Fetch {
    wire::GetModel request;
    std::deque<Attempt> attempts;
    Done done;
    std::optional<ModelTransfer> transfer;
  };
  using Fetches = std::list<Fetch>;

  void start_waiting();
  void ask_next(Fetches::iterator fetch);
  void finish(Fetches::iterator fetch, std::optional<Blob> model);

  Loop& loop_;
  Network& network_;
  const Duration timeout_;
  const std::function<bool(NodeId)> is_lively_;
  Fetches fetches_;
  Fetches waiting_;
  bool is_starting_ = false;  ///< A fetch that ends at once mustn't start the next from inside.
};

}  // namespace seamgrid
