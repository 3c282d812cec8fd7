#include "log/storage/journal_format.h"

#include <bit>
#include <cstring>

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

using RecordSize = uint32_t;

size_t padded(size_t size) { return (size + kDiskBlock - 1) / kDiskBlock * kDiskBlock; }

}  // namespace

void begin_frame(Bytes& frame) { frame.assign(sizeof(FrameHeader), 0); }

size_t add_record(Bytes& frame, const Record& record, ByteView payload) {
  const size_t start = frame.size();
  frame.resize(start + sizeof(RecordSize));
  pack(record, frame);
  const size_t payload_offset = frame.size();
  const RecordSize size = payload_offset - start - sizeof(RecordSize);
  std::memcpy(&frame[start], &size, sizeof(size));
  frame.insert(frame.end(), payload.begin(), payload.end());
  return payload_offset;
}

void finish_frame(Bytes& frame, uint64_t segment, uint64_t number, uint64_t first_live) {
  FrameHeader header{kMagic, kJournalVersion, 0, frame.size(), number, first_live};
  std::memcpy(frame.data(), &header, sizeof(header));
  header.checksum = checksum(ByteView(frame).subspan(kChecksummedFrom), kJournalVersion + segment);
  std::memcpy(frame.data(), &header, sizeof(header));
  frame.resize(padded(frame.size()));
}

std::vector<Frame> find_frames(uint64_t segment, ByteView bytes) {
  std::vector<Frame> frames;
  for (size_t offset = 0; offset + sizeof(FrameHeader) <= bytes.size();) {
    const ByteView rest = bytes.subspan(offset);
    FrameHeader header{};
    std::memcpy(&header, rest.data(), sizeof(header));
    if (header.magic != kMagic || header.size < sizeof(header) || header.size > rest.size() ||
        header.checksum !=
            checksum(rest.first(header.size).subspan(kChecksummedFrom), header.version + segment)) {
      offset += kDiskBlock;
      continue;
    }
    if (header.version != kJournalVersion) {
      throw Error(
          "the journal has format version {}, but this program reads version {}; run the release that "
          "wrote it, or empty the data directory and let the other nodes refill it",
          header.version, kJournalVersion);
    }
    frames.push_back({header.number, header.first_live, rest.first(header.size).subspan(sizeof(header))});
    offset += padded(header.size);
  }
  return frames;
}

void for_each_record(const Frame& frame, const std::function<void(Record&, ByteView payload)>& visit) {
  ByteView rest = frame.records;
  const auto take = [&](size_t size) {
    if (size > rest.size()) throw Error("a record runs past the end of journal frame {}", frame.number);
    return std::exchange(rest, rest.subspan(size)).first(size);
  };
  while (!rest.empty()) {
    RecordSize size = 0;
    std::memcpy(&size, take(sizeof(size)).data(), sizeof(size));
    auto record = unpack<Record>(take(size));
    const auto* entry = std::get_if<EntryRecord>(&record);
    visit(record, take(entry != nullptr ? entry->payload_size : 0));
  }
}

}  // namespace seamgrid::roundlog
