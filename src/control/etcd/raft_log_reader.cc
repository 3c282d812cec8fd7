#include "control/etcd/raft_log_reader.h"

#include <array>
#include <fstream>
#include <set>

namespace seamgrid {
namespace {

// A record follows 8 bytes, of which the low seven hold its size. It is padded to a multiple of 8.
constexpr uint64_t kSizeMask = (uint64_t{1} << 56) - 1;
constexpr uint64_t kLargestRecord = 64 << 20;

enum RecordType : uint8_t { kEntry = 2, kChecksumSoFar = 4, kSnapshot = 5 };

/// The fields 1 to 3 of a protocol buffer, which are all that we need of any.
struct Message {
  std::array<uint64_t, 4> numbers{};
  ByteView bytes;  ///< Field 3, if it isn't a number.
};

uint64_t take_varint(ByteView& rest) {
  uint64_t value = 0;
  for (int shift = 0; shift < 64 && !rest.empty(); shift += 7) {
    const uint8_t byte = rest.front();
    rest = rest.subspan(1);
    value |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) break;
  }
  return value;
}

Message parse(ByteView rest) {
  constexpr uint64_t kHasLength = 2;
  Message message;
  while (!rest.empty()) {
    const uint64_t key = take_varint(rest);
    const uint64_t field = key >> 3;
    const uint64_t value = take_varint(rest);
    if ((key & 7) == kHasLength) {
      const ByteView bytes = rest.first(std::min<uint64_t>(value, rest.size()));
      rest = rest.subspan(bytes.size());
      if (field == 3) message.bytes = bytes;
    } else if (field < message.numbers.size()) {
      message.numbers[field] = value;
    }
  }
  return message;
}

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
  const auto [numbers, data] = parse(record);
  const uint64_t type = numbers[1];
  const uint64_t checksum = numbers[2];
  if (type != kChecksumSoFar && checksum != extend_crc32c(checksum_, data)) return false;
  checksum_ = checksum;
  if (type == kEntry) {  // It replaces any from its index on.
    const Message entry = parse(data);
    end_ = {.term = entry.numbers[2], .index = entry.numbers[3]};
  } else if (type == kSnapshot) {  // A member's own is within its log, and a leader's is past it.
    const Message snapshot = parse(data);
    end_ = std::max(end_, {.term = snapshot.numbers[2], .index = snapshot.numbers[1]});
  }
  return true;
}

}  // namespace seamgrid
