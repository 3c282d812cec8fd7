#include "log/sim/checker.testing.h"

#include <cstring>

namespace seamgrid::roundlog::sim {
namespace {

Blob numbered(size_t serial, size_t size) {
  Bytes bytes(sizeof(serial) + size, static_cast<uint8_t>(serial + 1));
  std::memcpy(bytes.data(), &serial, sizeof(serial));
  return Blob(std::move(bytes));
}

size_t number_of(const Blob& blob) {
  size_t serial = 0;
  if (blob.size() >= sizeof(serial)) std::memcpy(&serial, blob.view().data(), sizeof(serial));
  return serial;
}

}  // namespace

RoundBatch Checker::make_batch(Endpoint producer, const Extent& extent, size_t bytes) {
  offers_.push_back({producer, {extent, numbered(offers_.size(), bytes)}});
  return offers_.back().batch;
}

void Checker::saved(const RoundBatch& batch) {
  const Position& at = batch.extent.first;
  if (batch.extent.rounds > 0) {
    const size_t serial = number_of(batch.defects);
    require(serial < offers_.size() && offers_[serial].batch == batch, "round {} was never offered",
            at.round);
    require(!offers_[serial].abandoned, "round {} was abandoned, and turned up later", at.round);
    const auto fence = fenced_at_.find(offers_[serial].producer);
    require(fence == fenced_at_.end() || at < fence->second, "a fenced producer wrote round {}", at.round);
  }
  require(saved_.try_emplace(at, batch).first->second == batch, "round {} has two values", at.round);
  end_ = std::max(end_, batch.extent.end());
}

void Checker::abandoned(const RoundBatch& batch) {
  const auto found = saved_.find(batch.extent.first);
  require(found == saved_.end() || found->second != batch, "a saved round was reported as abandoned");
  offers_[number_of(batch.defects)].abandoned = true;
}

void Checker::producer_opened(Endpoint producer, const Position& at, const Known& before) {
  require(at >= before.end, "a producer resumed at round {}, but {} were saved", at.round, before.end.round);
  for (const Endpoint earlier : before.producers) fenced_at_.try_emplace(earlier, at);
  producers_.push_back(producer);
}

SavedCursor Checker::make_cursor(const SavedCursor& parent, const Progress& progress) {
  const size_t serial = cursors_.size();
  SavedCursor cursor{progress, numbered(serial, serial % 7 * 40)};
  cursors_.push_back({cursor, serial_of(parent)});
  return cursor;
}

size_t Checker::serial_of(const SavedCursor& cursor) const {
  const size_t serial = number_of(cursor.state);
  require(serial < cursors_.size() && cursors_[serial].cursor == cursor, "a cursor that nobody saved");
  return serial;
}

bool Checker::descends(size_t cursor, size_t ancestor) const {
  while (cursor > ancestor) cursor = cursors_[cursor].parent;
  return cursor == ancestor;
}

void Checker::cursor_saved(const SavedCursor& cursor) {
  const size_t serial = serial_of(cursor);
  require(descends(std::max(serial, latest_cursor_), std::min(serial, latest_cursor_)),
          "two consumers both saved their own tally");
  latest_cursor_ = std::max(latest_cursor_, serial);
}

void Checker::cursor_opened(const SavedCursor& found, const Known& before) const {
  require(descends(serial_of(found), serial_of(before.cursor)), "a saved cursor was lost");
  require(found.progress.first_needed >= before.discarded_until,
          "rounds that the cursor needs were discarded");
}

}  // namespace seamgrid::roundlog::sim
