#include "log/storage/journal_format.h"

#include <bit>
#include <cstring>
#include <map>

#include "base/hash.h"
#include "base/pack.h"

namespace seamgrid::roundlog {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr uint32_t kMagic = 0x4c4a4753;  // "SGJL"

/// The first four fields mean the same in every version, so that a newer frame is told from a damaged one.
struct FrameHeader {
  uint32_t magic;
  uint32_t version;
  uint64_t checksum;  ///< From `size` to the end of the records, seeded with the version plus the segment.
  uint64_t size;      ///< With this header, without the padding.
  uint64_t number;
  uint64_t first_live;
};
constexpr size_t kChecksummedFrom = offsetof(FrameHeader, size);

constexpr uint32_t kTrailerMagic = 0x544a4753;  // "SGJT"

/// Follows the repeated records, and ends the frame's last block. A copy of both goes just before the next
/// frame's. The first release wrote none.
struct FrameTrailer {
  FrameHeader header;
  uint32_t magic;
  uint32_t repeated_size;
  uint64_t frame_size;  ///< With the padding and the trailers.
  uint64_t checksum;    ///< From the repeated records up to here, seeded as the header's.
};

using RecordSize = uint32_t;

size_t padded(size_t size) { return (size + kDiskBlock - 1) / kDiskBlock * kDiskBlock; }

template <class Plain>
Plain read_plain(ByteView bytes) {
  Plain value{};
  std::memcpy(&value, bytes.data(), sizeof(value));
  return value;
}

bool checks_out(const FrameHeader& header, uint64_t segment, ByteView frame) {
  return header.magic == kMagic && header.size >= sizeof(header) && header.size <= frame.size() &&
         header.checksum ==
             checksum(frame.first(header.size).subspan(kChecksummedFrom), header.version + segment);
}

/// Of the frame that ends with these bytes.
uint64_t trailer_checksum(uint64_t segment, ByteView bytes, size_t repeated_size) {
  const ByteView covered = bytes.last(repeated_size + sizeof(FrameTrailer));
  return checksum(covered.first(covered.size() - sizeof(FrameTrailer::checksum)), kJournalVersion + segment);
}

ByteView take(ByteView& rest, size_t size) {
  if (size > rest.size()) throw Error("a record runs past the end of its journal frame");
  return std::exchange(rest, rest.subspan(size)).first(size);
}

Record take_record(ByteView& rest) {
  const auto size = read_plain<RecordSize>(take(rest, sizeof(RecordSize)));
  return unpack<Record>(take(rest, size));
}

size_t payload_size(const Record& record) {
  const auto* entry = std::get_if<EntryRecord>(&record);
  return entry != nullptr ? entry->payload_size : 0;
}

/// The trailer that `bytes` end with, with its repeated records. Empty unless it is sound.
ByteView find_trailer(uint64_t segment, ByteView bytes) {
  if (bytes.size() < sizeof(FrameTrailer)) return {};
  const auto trailer = read_plain<FrameTrailer>(bytes.last(sizeof(FrameTrailer)));
  const size_t size = trailer.repeated_size + sizeof(trailer);
  const bool is_sound = trailer.magic == kTrailerMagic && size <= bytes.size() &&
                        trailer.checksum == trailer_checksum(segment, bytes, trailer.repeated_size);
  return is_sound ? bytes.last(size) : ByteView();
}

/// Adds the frame that `bytes` end with, unless it is there, with all that its trailer repeats put back.
/// Returns where it starts.
size_t restore_frame(uint64_t segment, ByteView bytes, ByteView whole_trailer,
                     std::map<size_t, Frame>& frames) {
  const auto trailer = read_plain<FrameTrailer>(whole_trailer.last(sizeof(FrameTrailer)));
  const FrameHeader& header = trailer.header;
  if (trailer.frame_size > bytes.size() || header.size > trailer.frame_size || header.size < sizeof(header))
    return 0;  // The file has lost its start.
  const size_t offset = bytes.size() - trailer.frame_size;
  if (const auto sound = frames.find(offset); sound != frames.end()) {
    sound->second.has_trailer = true;
    return offset;
  }

  const ByteView damaged = bytes.subspan(offset, header.size);
  Bytes frame(damaged.begin(), damaged.end());
  std::memcpy(frame.data(), &header, sizeof(header));
  ByteView repeated = whole_trailer.first(trailer.repeated_size);
  for (ByteView rest = ByteView(frame).subspan(sizeof(header)); !repeated.empty();) {
    const ByteView before = repeated;
    const size_t payload = payload_size(take_record(repeated));
    const ByteView record = before.first(before.size() - repeated.size());
    std::ranges::copy(record, frame.begin() + (take(rest, record.size() + payload).data() - frame.data()));
  }
  const auto condition =
      checks_out(header, segment, frame) ? Frame::Condition::kRestored : Frame::Condition::kBadPayloads;
  frames[offset] = {header.number, header.first_live, offset, Blob(std::move(frame)), condition, true};
  return offset;
}

}  // namespace

void FrameBuffer::begin() { size_ = content_size_ = std::max(content_size_, sizeof(FrameHeader)); }

size_t FrameBuffer::add(const Record& record, const Blob& payload) {
  begin();
  const size_t start = records_.size();
  records_.resize(start + sizeof(RecordSize));
  pack(record, records_);
  const RecordSize size = records_.size() - start - sizeof(RecordSize);
  std::memcpy(&records_[start], &size, sizeof(size));
  if (payload.size() != 0) payloads_.push_back({records_.size(), payload});
  const size_t payload_offset = content_size_ + records_.size() - start;
  size_ = content_size_ = payload_offset + payload.size();
  return payload_offset;
}

void FrameBuffer::finish(uint64_t segment, uint64_t number, uint64_t first_live,
                         const FrameBuffer* previous) {
  begin();
  std::tie(segment_, number_, first_live_) = std::tie(segment, number, first_live);
  if (previous != nullptr) {
    SG_CHECK(!previous->trailer_.empty());
    earlier_ = previous->records_;
    earlier_.insert(earlier_.end(), previous->trailer_.begin(), previous->trailer_.end());
  }
  size_ = padded(content_size_ + earlier_.size() + records_.size() + sizeof(FrameTrailer));
}

void FrameBuffer::lay_out(std::span<uint8_t> out) {
  SG_CHECK(out.size() == size_ && size_ > content_size_);
  FrameHeader header{kMagic, kJournalVersion, 0, content_size_, number_, first_live_};
  std::memcpy(out.data(), &header, sizeof(header));
  uint8_t* at = out.data() + sizeof(header);
  const auto put = [&](ByteView bytes) { at = std::copy_n(bytes.data(), bytes.size(), at); };
  size_t done = 0;
  for (const auto& [after, bytes] : payloads_) {
    put(ByteView(records_).first(after).subspan(std::exchange(done, after)));
    put(bytes.view());
  }
  put(ByteView(records_).subspan(done));
  header.checksum = checksum(out.first(content_size_).subspan(kChecksummedFrom), kJournalVersion + segment_);
  std::memcpy(out.data(), &header, sizeof(header));

  FrameTrailer trailer{header, kTrailerMagic, static_cast<uint32_t>(records_.size()), size_, 0};
  at = std::fill_n(at, size_ - content_size_ - earlier_.size() - records_.size() - sizeof(trailer), 0);
  put(earlier_);
  put(records_);
  std::memcpy(at, &trailer, sizeof(trailer));
  trailer.checksum = trailer_checksum(segment_, out, records_.size());
  std::memcpy(at, &trailer, sizeof(trailer));
  trailer_.assign(at, at + sizeof(trailer));
}

void FrameBuffer::clear() {
  for (Bytes* const bytes : {&records_, &earlier_, &trailer_}) bytes->clear();
  payloads_.clear();
  size_ = content_size_ = 0;
}

std::vector<Frame> find_frames(uint64_t segment, const Blob& bytes) {
  std::map<size_t, Frame> frames;  // By offset.
  for (size_t offset = 0; offset + sizeof(FrameHeader) <= bytes.size();) {
    const ByteView rest = bytes.view().subspan(offset);
    const auto header = read_plain<FrameHeader>(rest);
    const bool is_sound = checks_out(header, segment, rest);
    if (is_sound && header.version != kJournalVersion) {
      throw Error(
          "the journal has format version {}, but this program reads version {}; run the release that "
          "wrote it, or empty the data directory and let the other nodes refill it",
          header.version, kJournalVersion);
    }
    if (is_sound)
      frames[offset] = {header.number, header.first_live, offset, bytes.slice(offset, header.size)};
    offset += is_sound ? padded(header.size) : kDiskBlock;
    if (offset > bytes.size()) break;

    const ByteView so_far = bytes.view().first(offset);
    const ByteView own = find_trailer(segment, so_far);
    if (own.empty()) continue;
    const size_t start = restore_frame(segment, so_far, own, frames);
    const ByteView earlier = find_trailer(segment, so_far.first(offset - own.size()));
    if (!earlier.empty()) restore_frame(segment, so_far.first(start), earlier, frames);
  }
  std::vector<Frame> in_order;
  in_order.reserve(frames.size());
  for (auto& [offset, frame] : frames) {
    // A trailer's copy that happens to end a block makes its frame seem to lie there too.
    if (in_order.empty() || frame.number > in_order.back().number) in_order.push_back(std::move(frame));
  }
  return in_order;
}

void for_each_record(const Frame& frame,
                     const std::function<void(Record&, size_t offset, size_t size)>& visit) {
  for (ByteView rest = frame.bytes.view().subspan(sizeof(FrameHeader)); !rest.empty();) {
    Record record = take_record(rest);
    const ByteView payload = take(rest, payload_size(record));
    visit(record, payload.data() - frame.bytes.view().data(), payload.size());
  }
}

}  // namespace seamgrid::roundlog
