#include "log/storage/journal.h"

#include <algorithm>

#include "base/error.h"
#include "base/hash.h"

namespace seamgrid::roundlog {

Journal::Journal(Disk& disk, JournalExtent extent, const ServiceOptions& options, Handlers handlers)
    : disk_(disk),
      options_(options),
      handlers_(std::move(handlers)),
      segments_(std::move(extent.segments)),
      last_segment_(extent.last_segment),
      condemned_through_(extent.last_damaged_segment),
      synced_frame_(extent.last_frame),
      bare_frame_(std::move(extent.bare_frame)) {
  for (const JournalSegment& segment : segments_) bytes_ += segment.bytes;
}

void Journal::begin_frame() {
  if (open_->size() != 0) return;
  if (std::exchange(segment_is_full_, false) || last_segment_ <= condemned_through_) start_segment();
  open_->begin();
}

Location Journal::add(const Record& record, const Blob& payload) {
  begin_frame();
  JournalSegment& segment = segments_.back();
  if (const auto* entry = std::get_if<EntryRecord>(&record)) {
    segment.entries.emplace_back(entry->stream, entry->mark.index - 1);
  }
  const uint64_t offset = segment.bytes + open_->add(record, payload);
  SG_CHECK(offset + payload.size() < UINT32_MAX - kDiskBlock);
  return {segment.number, static_cast<uint32_t>(offset), static_cast<uint32_t>(payload.size())};
}

/// Checksums depend on the segment's number, which clients can't guess. So nothing that is left in a reused
/// file passes for a frame: neither an old frame, nor a payload made to look like one.
void Journal::start_segment() {
  last_segment_ +=
      1 + static_cast<uint64_t>(static_cast<uint32_t>(checksum({}, options_.run + last_segment_)));
  segments_.push_back({last_segment_, open_frame()});
  if (bare_frame_) prepare_repeat(*std::exchange(bare_frame_, std::nullopt));
}

void Journal::prepare_repeat(const Frame& frame) {
  for_each_record(frame, [&](const Record& record, size_t offset, size_t size) {
    written_->add(record, frame.bytes.slice(offset, size));
  });
  written_->finish(last_segment_, frame.number, frame.first_live);
  bytes_ += segments_.back().bytes = written_->size();
  repeat_ = Repeat::kReady;
}

void Journal::write_repeat() {
  repeat_ = Repeat::kWriting;
  const Location location{segments_.back().number, 0, static_cast<uint32_t>(written_->size())};
  disk_.write(location, written_bytes(), [this](const std::string& error) {
    if (!error.empty()) return finish_write(error);
    repeat_ = Repeat::kNone;
    submit();
  });
}

void Journal::submit() {
  if (is_writing() || (open_->size() == 0 && after_open_.empty())) return;
  begin_frame();
  if (repeat_ == Repeat::kReady) return write_repeat();
  open_->finish(segments_.back().number, open_frame(), segments_.front().first_frame,
                segments_.back().bytes != 0 ? written_.get() : nullptr);
  std::swap(open_, written_);
  std::swap(after_open_, after_written_);
  std::swap(after_next_, after_open_);
  open_->clear();
  writing_ = true;

  JournalSegment& segment = segments_.back();
  const Location location{segment.number, static_cast<uint32_t>(segment.bytes),
                          static_cast<uint32_t>(written_->size())};
  writing_to_ = segment.number;
  segment.bytes += location.size;
  bytes_ += location.size;
  segment_is_full_ = segment.bytes >= options_.segment_bytes;
  disk_.write(location, written_bytes(), [this](const std::string& error) { finish_write(error); });
}

void Journal::finish_write(const std::string& error) {
  if (!error.empty()) {
    // After a failed sync the system may drop the data and report the next sync as a success.
    failed_ = true;
    return handlers_.on_failure(error);
  }
  writing_ = false;
  synced_frame_++;
  const Milestone synced{writing_to_, synced_frame_};
  const auto actions = std::exchange(after_written_, {});
  if (open_->size() != 0 || !handlers_.may_pause || !handlers_.may_pause()) submit();
  // Invariant: the witness has a frame before anyone is told what that holds, which is once it is followed.
  // It names no later one, since damage to the last frame is no rollback. A run's first stands for those of
  // earlier runs.
  disk_.witness(std::exchange(last_synced_, synced).value_or(synced));
  for (const auto& action : actions) action();
  handlers_.on_synced();
}

void Journal::when_synced(uint64_t frame, std::function<void()> action) {
  if (frame <= synced_frame_) return action();
  SG_CHECK(frame <= open_frame());
  (frame == open_frame() ? after_open_ : after_written_).push_back(std::move(action));
}

void Journal::when_followed(uint64_t frame, std::function<void()> action) {
  if (frame < open_frame()) return when_synced(frame + 1, std::move(action));
  SG_CHECK(frame == open_frame() && open_->size() != 0);
  after_next_.push_back(std::move(action));
}

bool Journal::has_reached(const Milestone& milestone) const {
  // A run may end just after it has freed the witness's segment, but only if that ends with the witness's
  // frame.
  if (!segments_.empty() && segments_.front().first_frame == milestone.frame + 1) return true;
  return milestone.frame <= synced_frame_ &&
         std::ranges::count(segments_, milestone.segment, &JournalSegment::number) != 0;
}

size_t Journal::unsynced_bytes() const {
  constexpr size_t kActionBytes = 256;
  return open_->size() + (writing_ ? written_->size() : 0) +
         kActionBytes * (after_next_.size() + after_open_.size() + after_written_.size());
}

JournalSegment* Journal::oldest_segment() {
  return segments_.size() > 1 && segments_[1].first_frame <= synced_frame_ ? &segments_.front() : nullptr;
}

void Journal::retire_oldest_segment() {
  SG_CHECK(oldest_segment() != nullptr && open_->size() != 0);
  bytes_ -= segments_.front().bytes;
  segments_.pop_front();
}

void Journal::remove_retired(uint64_t segment) {
  when_synced(open_frame(), [this, segment] { disk_.remove(segment); });
}

}  // namespace seamgrid::roundlog
