#pragma once

// What a `Leg` hands to the next: for each exchange at their cut, the earlier side's letter, and a digest of
// what the scout's meant.
//
// A slice is a function of its rounds and of the letters that it hears. So if the next leg, hearing the same
// letters, means what the scout did in every exchange, the earlier leg did just what it would have done
// beside it.

#include <map>

#include "grid/chain/news.h"
#include "grid/message.h"

namespace seamgrid::chain {

/// One side's letters of one exchange.
class Saying {
 public:
  enum class Topic : uint8_t { kClusters, kTrees, kEdges };

  void start(Topic topic);
  /// The letter, and then its sequel.
  void add(ByteView letter);

  /// One that stands for both.
  Bytes letter() const;
  /// Of all that the earlier slice makes of it. That leaves out the writer's order and numbering, and how its
  /// side is sliced. 0 if it says nothing.
  uint64_t digest() const;

 private:
  void describe_wakings(std::vector<uint32_t>& words) const;
  void describe_links(std::vector<uint32_t>& words) const;
  void describe_edges(std::vector<uint32_t>& words) const;

  Topic topic_ = Topic::kClusters;
  std::vector<Woken> woken_;
  std::vector<Link> links_;
  Bytes edges_;
};

class Transcript {
 public:
  /// One that was never added is empty.
  struct Exchange {
    ByteView letter;
    uint64_t digest = 0;
  };
  /// Exchanges are named by their turns, which rise.
  static void add(Bytes& transcript, uint64_t turn, const Saying& earlier, const Saying& later);

  /// The bytes must outlive it.
  explicit Transcript(ByteView transcript);

  Exchange at(uint64_t turn) const;
  /// From `begin` up to `end`.
  bool has_turns(uint64_t begin, uint64_t end) const {
    return exchanges_.lower_bound(begin) != exchanges_.lower_bound(end);
  }

 private:
  std::map<uint64_t, Exchange> exchanges_;
};

}  // namespace seamgrid::chain
