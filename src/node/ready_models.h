#pragma once

#include <asio/thread_pool.hpp>
#include <functional>
#include <map>
#include <memory>

#include "node/model_files.h"
#include "pool/pool.h"

namespace seamgrid {

/// A model that is on this node's disk, and that its units can use.
struct ReadyModel {
  Model model;
  std::shared_ptr<const PoolModel> prepared;
  Round window_rounds = 0;    ///< A core and its buffers, or a whole shot.
  uint64_t window_bytes = 0;  ///< A generous estimate of their code.
};

/// The models that a node has in memory. All slow work is on threads of its own. Use it from the thread that
/// runs `io`, on which it also calls back, never from inside one of its own methods.
class ReadyModels {
 public:
  struct Result {
    std::shared_ptr<const ReadyModel> model;  ///< Null if it is absent or something went wrong.
    std::string refusal;                      ///< If the bytes that were given are no model.
  };
  using Done = std::function<void(const Result&)>;
  /// Gets a model's bytes from elsewhere, or nothing. It is called on another thread, and may block.
  using Source = std::function<std::optional<Blob>()>;

  ReadyModels(asio::io_context& io, Pool& pool, const Path& directory);
  ~ReadyModels();

  /// Null unless it is in memory.
  std::shared_ptr<const ReadyModel> find(const std::string& id);
  /// Looks in memory, then on disk, then asks `source` if there is one, and saves what that gives.
  void get(const std::string& id, Source source, Done done);
  /// Gives the bytes if they are in memory or on disk. It never waits for a fetch, so nodes that ask each
  /// other can't deadlock.
  void read(const std::string& id, std::function<void(const std::optional<Blob>&)> done);
  /// Whether so many models are being worked on that uploads should wait.
  bool busy() const;
  /// Frees the memory of models that nobody has referred to for a while, and the files of those that no
  /// stream has needed for a while. A needed model whose file has gone is saved again from memory, or else
  /// given to `on_lost`.
  void clean(std::set<std::string> needed_on_disk, Time now,
             std::function<void(const std::string& id)> on_lost);

 private:
  struct Waiter {
    Source source;
    Done done;
  };
  struct Entry {
    std::shared_ptr<const ReadyModel> model;
    Time last_used;
    /// In order of arrival. While there are any, one job is under way, for the first.
    std::vector<Waiter> waiters;
  };

  void start_job(const std::string& id);
  /// On a worker's thread.
  Result make_ready(const std::string& id, const Source& source);
  void bound_unused_memory();
  void finish_job(const std::string& id, const Result& result);

  asio::io_context& io_;
  Pool& pool_;
  ModelFiles files_;
  std::map<std::string, Entry> entries_;
  size_t jobs_ = 0;
  asio::thread_pool reader_{1};
  asio::thread_pool workers_;
};

}  // namespace seamgrid
