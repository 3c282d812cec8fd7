#pragma once

#include <array>
#include <atomic>

#include "client/stored_stream.h"
#include "rounds/named_model.h"

namespace seamgrid::device {

/// Chooses, creates and replaces the side streams that keep a program's new noise (rounds/named_model.h).
///
/// Invariant: only the stream's latest device deletes one, and none that an unread round names.
class NoiseSides {
 public:
  NoiseSides(StoredStream stream, std::string name) : stream_(std::move(stream)), name_(std::move(name)) {}

  /// Before the device has fenced anybody: makes room for its first `keep`, or throws `Error`. `own` is the
  /// stream's model, and `notes` are those of its unread rounds.
  void reserve(const Model& noise, const Model& own, std::span<const Blob> notes);
  /// An earlier device's batch, which ends there, names it.
  void recall(const NamedModel& named, Round end);
  /// This device's does. Unlike the rest, it may be called during `keep`.
  void note_use(const NamedModel& named, Round end) { named_until_[named.side] = end; }

  /// What the device knows of its stream.
  struct Owner {
    const Model& model;
    std::optional<NamedModel> in_use;
    Round first_needed = 0;  ///< By its saved cursor.
    std::function<void()> prove_unfenced;
  };
  /// Sees that the cluster has this noise. Returns what batches must name, or nothing for the stream's own.
  std::optional<NamedModel> keep(const Model& noise, const Owner& owner);

 private:
  const Model& stored_form_of(const Model& noise, const Model& own) const;
  bool is_free(uint32_t side, const Owner& owner) const;
  /// The side stream that has the model, or else a free one.
  uint32_t side_for(const std::string& model_id, const Owner& owner) const;
  [[noreturn]] void throw_no_free_side() const;

  const StoredStream stream_;
  const std::string name_;
  /// By side stream: the end of the last batch that names it.
  std::array<std::atomic<Round>, kSideStreams> named_until_{};
  std::array<std::string, kSideStreams> model_ids_;  ///< Where they are known.
  /// Those that `reserve` found with other noise. The first `keep` deletes the free ones.
  std::map<uint32_t, StreamRecord> found_;
};

}  // namespace seamgrid::device
