#pragma once

#include <functional>
#include <map>
#include <memory>

#include "node/model_files.h"
#include "pool/pool.h"
#include "runtime/threads.h"

namespace seamgrid {

/// A model that is on this node's disk, and that its units can use.
struct ReadyModel {
  Model model;
  std::shared_ptr<const PoolModel> prepared;
  Round window_rounds = 0;    ///< A core and its buffers, or a whole shot.
  uint64_t window_bytes = 0;  ///< A generous estimate of their code.
};

/// The models that a node has in memory. All slow work is on threads of its own. Use it on `loop`, on which
/// it also calls back, never from inside one of its own methods.
class ReadyModels {
 public:
  struct Result {
    std::shared_ptr<const ReadyModel> model;  ///< Null if it is absent or something went wrong.
    std::string refusal;                      ///< If the bytes that were given are no model.
  };
  using Done = std::function<void(const Result&)>;
  /// Gets a model's bytes from elsewhere, and gives them or nothing, at once or later. All that is on the
  /// loop.
  using Source = std::function<void(std::function<void(std::optional<Blob>)> give)>;

  ReadyModels(Loop& loop, Threads& threads, Decoders& pool, std::unique_ptr<Files> files);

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
  /// stream has needed for a while. A needed model whose file has gone, or is damaged, is saved again from
  /// memory, or else given to `on_lost`.
  void clean(std::set<std::string> needed_on_disk, bool removes_others, Time now,
             std::function<void(const std::set<std::string>& ids)> on_lost);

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
  void work_on(const std::string& id, std::optional<Blob> bytes);
  void ask_source(const std::string& id);
  /// On a worker's thread. Without `bytes`, it looks on the disk, and gives nothing if they are needed.
  std::optional<Result> make_ready(const std::string& id, const std::optional<Blob>& bytes);
  void bound_unused_memory();
  void finish_job(const std::string& id, const Result& result);

  Loop& loop_;
  Decoders& pool_;
  ModelFiles files_;
  std::map<std::string, Entry> entries_;
  size_t jobs_ = 0;
  const std::unique_ptr<ThreadPool> reader_;
  const std::unique_ptr<ThreadPool> workers_;
};

}  // namespace seamgrid
