#pragma once

#include <deque>

#include "log/service.h"
#include "log/storage/journal_format.h"

namespace seamgrid::roundlog {

struct JournalSegment {
  uint64_t number = 0;
  uint64_t first_frame = 0;
  uint64_t bytes = 0;
  /// Whose payloads were written here, wanted still or not.
  std::deque<std::pair<StreamId, Index>> entries;

  void renumber(StreamId from, StreamId to) {
    for (auto& [stream, index] : entries) stream = stream == from ? to : stream;
  }
};

/// Where a journal stands on its disk.
struct JournalExtent {
  std::deque<JournalSegment> segments;
  uint64_t last_segment = 0;
  uint64_t last_frame = 0;
  uint64_t last_damaged_segment = 0;
  /// The last frame, if its write was torn in the trailer alone. One flipped bit would then lose it whole.
  std::optional<Frame> bare_frame;
};

/// Group commit: while one frame is being synced, the next collects all records that come.
class Journal {
 public:
  struct Handlers {
    std::function<void()> on_synced;  ///< After those who waited for the frame.
    std::function<void(const std::string& reason)> on_failure;
    /// If it says so after a sync, a frame without records isn't started until the next `submit`, and may get
    /// some by then. It may be null.
    std::function<bool()> may_pause;
  };

  /// It goes on in a new segment, so that it never writes near a torn frame. That starts with the
  /// `bare_frame` again, under the same number.
  Journal(Disk& disk, JournalExtent extent, const ServiceOptions& options, Handlers handlers);

  /// Adds to the open frame, and says where the payload will be. Records added between two calls of `submit`
  /// are saved all or none.
  Location add(const Record& record, const Blob& payload = {});
  /// Starts to write the open frame, unless nothing needs it or the disk is busy.
  void submit();
  /// At once if the frame is synced. Never if a write fails.
  void when_synced(uint64_t frame, std::function<void()> action);
  /// Once the frame after it is synced too, which is written even if it has no record. Damage to the last
  /// frame looks like a torn write, so nobody may be told of what only that one holds.
  void when_followed(uint64_t frame, std::function<void()> action);

  uint64_t open_frame() const { return synced_frame_ + (writing_ ? 2 : 1); }
  uint64_t synced_frame() const { return synced_frame_; }
  /// 0 if the journal is empty.
  uint64_t last_written_segment() const { return segments_.empty() ? 0 : segments_.back().number; }
  /// Whether this journal is the one that got there.
  bool has_reached(const Milestone& milestone) const;
  /// With an allowance for each waiting action.
  size_t unsynced_bytes() const;
  uint64_t bytes() const { return bytes_; }
  bool is_writing() const { return writing_ || repeat_ == Repeat::kWriting; }
  bool failed() const { return failed_; }

  /// The segment has bad bytes, so it should go, after those before it. No further frame starts in it.
  void condemn(uint64_t segment) { condemned_through_ = std::max(condemned_through_, segment); }
  bool has_condemned_segment() const {
    return !segments_.empty() && segments_.front().number <= condemned_through_;
  }

  void renumber(StreamId from, StreamId to) {
    for (JournalSegment& segment : segments_) segment.renumber(from, to);
  }

  /// Null while that segment is still being written.
  JournalSegment* oldest_segment();
  /// The open frame, which must have a record, says that its frames are no longer needed.
  void retire_oldest_segment();
  /// Removes such a segment once the open frame is synced.
  void remove_retired(uint64_t segment);
  /// See `Disk::set_freeing`.
  void set_freeing(bool is_freeing) { disk_.set_freeing(is_freeing); }

 private:
  enum class Repeat : uint8_t { kNone, kReady, kWriting };

  void begin_frame();
  void start_segment();
  void prepare_repeat(const Frame& frame);
  void write_repeat();
  Fill written_bytes() const { return std::bind_front(&FrameBuffer::lay_out, written_); }
  void finish_write(const std::string& error);

  Disk& disk_;
  const ServiceOptions& options_;
  Handlers handlers_;
  std::deque<JournalSegment> segments_;
  uint64_t last_segment_;
  uint64_t condemned_through_;
  bool segment_is_full_ = true;  ///< The next frame starts a new one.
  uint64_t bytes_ = 0;           ///< Of `segments_`.
  uint64_t synced_frame_;
  uint64_t writing_to_ = 0;               ///< The segment of the frame in `written_`.
  std::optional<Milestone> last_synced_;  ///< By this run.
  // The two buffers take turns.
  std::shared_ptr<FrameBuffer> open_ = std::make_shared<FrameBuffer>();
  std::shared_ptr<FrameBuffer> written_ = std::make_shared<FrameBuffer>();
  std::vector<std::function<void()>> after_next_;  ///< The frame after the open one.
  std::vector<std::function<void()>> after_open_;
  std::vector<std::function<void()>> after_written_;
  std::optional<Frame> bare_frame_;  ///< Until the first segment starts.
  Repeat repeat_ = Repeat::kNone;    ///< Of that frame, which is in `written_`.
  bool writing_ = false;             ///< Stays true after a failure.
  bool failed_ = false;
};

}  // namespace seamgrid::roundlog
