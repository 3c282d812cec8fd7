#pragma once

#include <list>

#include "client/core/client_core.h"
#include "sim/checker.testing.h"
#include "sim/cluster.testing.h"

namespace seamgrid::simulator {

struct StreamOptions {
  size_t model = 0;  ///< Below `Shots::kModels`.
  Rule rule = Rule::kPlain;
  uint32_t batch_rounds = 10;
  Duration batch_period = 10ms;
  Duration confirm_period = 500ms;
};

/// A stream as its user sees it, through any number of clients. The user opens it, feeds it on a clock and
/// reads it. Once `closing` is set, they close it, read it to the end, and delete it.
struct Stream {
  enum class Stage : uint8_t { kOpening, kRunning, kDeleting, kDeleted };

  Stream(std::string name, const StreamOptions& options)
      : options(options), checker(std::move(name), options.model, options.rule) {}

  const StreamOptions options;
  StreamChecker checker;
  bool closing = false;
  bool is_read = true;  ///< While it isn't, the stream has no consumer.

  Stage stage = Stage::kOpening;
  Time asked_at;
  Time opened_at;  ///< Round 0 was due then.
  /// From a correction's last round being due to its delivery, for each batch that was new. Anyone may clear
  /// it.
  std::vector<Duration> lags;
  uint64_t refused_rounds = 0;
  uint32_t openings = 0;  ///< By all its clients. Only with more than one may an end be fenced.
};

/// A user's machine, on which the real `ClientCore` may be running.
class Client {
 public:
  Client(Cluster& cluster, HostId host);
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  ~Client();

  HostId host() const { return host_; }
  /// It lasts as long as the client. Its name is new in the cluster.
  Stream& open(const StreamOptions& options = {});
  std::list<Stream>& streams() { return streams_; }

  /// Each run opens all the streams again, and goes on from their ends and their cursors.
  void start();
  void kill();
  void lose_power();
  bool is_up() const { return run_ != nullptr; }
  /// Until the result is dropped.
  std::shared_ptr<void> pause();
  /// Pauses the run and starts another. The first wakes after `span`, and goes on for a while as if it were
  /// the only one. Returns false, and does nothing, if the run is opening or deleting a stream.
  bool leave_zombie(Duration span);

 private:
  class Run;
  class Device;

  Cluster& cluster_;
  const HostId host_;
  std::list<Stream> streams_;
  std::unique_ptr<Run> run_;
  std::unique_ptr<Run> zombie_;
};

}  // namespace seamgrid::simulator
