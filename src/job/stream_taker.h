#pragma once

#include "job/generator_links.h"
#include "job/share.h"
#include "job/takeover.h"

namespace seamgrid {

/// The part of a generator that decides which of the jobs' streams it has. Use it on the generator's loop. It
/// speaks to its like under `Topic::kStreams`.
class StreamTaker {
 public:
  StreamTaker(NodeId self, Loop& loop, GeneratorLinks& links);

  /// `ready` are the runs whose streams it may take: their devices are loaded, they aren't being cancelled,
  /// and their start is known if they are running. The shares last until the next call.
  void follow(std::shared_ptr<const JobCatalog> catalog, std::map<RunTag, Share*> ready);
  void on_news(const NodeNews& news);

 private:
  struct Question {
    SG_FIELDS()
  };
  struct Answer {
    std::vector<StreamSighting> streams;
    std::vector<RunTag> ready;
    SG_FIELDS(streams, ready)
  };
  using Mail = std::variant<Question, Answer>;
  struct Replica {
    StreamSighting sighting;
    Time used_at;
  };

  void on_mail(NodeId from, ByteView mail);
  /// Nothing unless its node's news is whole and fresh.
  std::optional<Answer> answer() const;
  void step();

  const NodeId self_;
  Loop& loop_;
  GeneratorLinks& links_;
  std::shared_ptr<const JobCatalog> catalog_ = std::make_shared<const JobCatalog>();
  std::map<RunTag, Share*> ready_;
  std::map<StreamId, Replica> replicas_;
  std::optional<Time> news_at_;  ///< Of its node's latest, if that was whole.
  Takeover takeover_{self_};
  const std::unique_ptr<Timer> timer_;
};

}  // namespace seamgrid
