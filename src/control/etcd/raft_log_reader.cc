#include "control/etcd/raft_log_reader.h"

#include <fstream>
#include <set>

#include "control/etcd/proto.h"

namespace seamgrid {
namespace {

// A record follows 8 bytes, of which the low seven hold its size. It is padded to a multiple of 8.
constexpr uint64_t kSizeMask = (uint64_t{1} << 56) - 1;
constexpr uint64_t kLargestRecord = 64 << 20;

enum RecordType : uint8_t { kEntry = 2, kState = 3, kChecksumSoFar = 4, kSnapshot = 5 };

uint32_t extend_crc32c(uint32_t crc, ByteView bytes) {
  constexpr uint32_t kPolynomial = 0x82f63b78;
  crc = ~crc;
  for (const uint8_t byte : bytes) {
    crc ^= byte;
    for (int bit = 0; bit < 8; ++bit) crc = (crc >> 1) ^ ((crc & 1) * kPolynomial);
  }
  return ~crc;
}

}  // namespace

RaftPosition RaftLogReader::end() {
  std::set<Path> files;  // Their names sort in the order of writing.
  std::error_code missing;
  for (const auto& entry : std::filesystem::directory_iterator(folder_, missing)) {
    if (entry.path().extension() == ".wal" && entry.path() >= file_) files.insert(entry.path());
  }
  for (const Path& path : files) {
    if (std::exchange(file_, path) != path) offset_ = 0;
    std::ifstream in(path, std::ios::binary);
    in.seekg(offset_);
    for (uint64_t header = 0; in.read(reinterpret_cast<char*>(&header), sizeof header);) {
      const uint64_t size = header & kSizeMask;
      if (size == 0 || size > kLargestRecord) break;
      Bytes padded((size + 7) / 8 * 8);
      if (!in.read(reinterpret_cast<char*>(padded.data()), padded.size())) break;
      if (!take(ByteView(padded).first(size))) break;
      offset_ += sizeof header + padded.size();
    }
  }
  return end_;
}

bool RaftLogReader::take(ByteView record) {
  const Proto fields(text_of(record));
  const uint64_t type = fields.number(1);
  const uint64_t checksum = fields.number(2);
  if (type != kChecksumSoFar && checksum != extend_crc32c(checksum_, bytes_of(fields.bytes(3)))) return false;
  checksum_ = checksum;
  const Proto data(fields.bytes(3));
  if (type == kEntry) {
    end_ = {.term = data.number(2), .index = data.number(3)};
    const bool changes_members = data.number(1) != 0;
    if (on_entry_) on_entry_(end_.index, changes_members ? "" : data.bytes(4));
  } else if (type == kState) {
    committed_ = data.number(3);
  } else if (type == kSnapshot) {  // A member's own is within its log, and a leader's is past it.
    end_ = std::max(end_, {.term = data.number(2), .index = data.number(1)});
  }
  return true;
}

}  // namespace seamgrid
