#include "net/framing.h"

#include <bit>
#include <cstring>

#include "base/error.h"
#include "base/hash.h"
#include "base/log.h"
#include "net/connection.h"

namespace seamgrid {
namespace {

static_assert(std::endian::native == std::endian::little);
constexpr std::string_view kMagic = "SEAMGR";
constexpr size_t kUsualBuffer = size_t{256} << 10;
constexpr size_t kLargestIdleBuffer = size_t{8} << 20;

template <class Integer>
void append(Integer value, Bytes& out) {
  out.resize(out.size() + sizeof value);
  std::memcpy(out.data() + out.size() - sizeof value, &value, sizeof value);
}

template <class Integer>
Integer load(const uint8_t* at) {
  Integer value = 0;
  std::memcpy(&value, at, sizeof value);
  return value;
}

bool is_sound(ByteView frame) {
  return frame.size() >= sizeof(uint64_t) && checksum(frame.first(frame.size() - sizeof(uint64_t))) ==
                                                 load<uint64_t>(frame.last(sizeof(uint64_t)).data());
}

ByteView verified(ByteView frame) {
  if (!is_sound(frame))
    throw Error("a frame was damaged on its way, or the peer runs version 0.1.0 and must be upgraded");
  return frame.first(frame.size() - sizeof(uint64_t));
}

}  // namespace

void append_greeting(Bytes& out) {
  for (const char letter : kMagic) out.push_back(letter);
  append(kWireVersion, out);
}

size_t begin_frame(Bytes& out) {
  append<uint32_t>(0, out);
  return out.size() - sizeof(uint32_t);
}

size_t finish_frame(Bytes& out, size_t offset, std::vector<SharedBlob>& shared, size_t shared_before) {
  const std::span<const SharedBlob> left_out = std::span(shared).subspan(shared_before);
  size_t from = offset + sizeof(uint32_t);
  size_t size = out.size() - from + sizeof(uint64_t);
  if (left_out.empty()) {
    append(checksum(ByteView(out).subspan(from)), out);
  } else {
    std::vector<ByteView> pieces;
    pieces.reserve(2 * left_out.size() + 1);
    for (const auto& [before, blob] : left_out) {
      pieces.push_back(ByteView(out).subspan(from, before - from));
      pieces.push_back(blob.view());
      from = before;
      size += blob.size();
    }
    pieces.push_back(ByteView(out).subspan(from));
    append(checksum(pieces), out);
  }
  const uint32_t length = std::min(size, kMaxFrameBytes + 1);
  if (size > kMaxFrameBytes) {
    log_error("a message of {} bytes is over the limit of {}, so its connection ends", size, kMaxFrameBytes);
    out.resize(offset + sizeof length);
    shared.erase(shared.begin() + shared_before, shared.end());
    size = 0;
  }
  std::memcpy(out.data() + offset, &length, sizeof length);
  return sizeof length + size;
}

std::span<uint8_t> FrameReader::space() {
  if (begin_ != 0) {
    std::memmove(buffer_.data(), buffer_.data() + begin_, end_ - begin_);
    end_ -= begin_;
    begin_ = 0;
  }
  if (end_ == 0 && buffer_.size() > kLargestIdleBuffer) buffer_ = Bytes();
  const size_t usual = 2 * std::min(longest_, kUsualBuffer / 2);
  if (buffer_.size() - end_ < usual / 2) buffer_.resize(std::max(2 * end_, usual));
  return std::span(buffer_).subspan(end_);
}

bool FrameReader::has_next() const {
  if (end_ - begin_ < sizeof(uint32_t)) return false;
  return load<uint32_t>(buffer_.data() + begin_) <= std::min(longest_, end_ - begin_ - sizeof(uint32_t));
}

/// A length that damage has raised might not be reached for hours. So when a read starts with a sound frame,
/// it looks back for the true end of the one that should still be arriving.
void FrameReader::check_length_of_unfinished() {
  constexpr size_t kLength = sizeof(uint32_t);
  // If more is damaged, that end has no checksum. But no long frame comes in many pieces of under a packet.
  constexpr size_t kShortRead = 500;
  constexpr uint32_t kMostShortReads = 8;
  static constexpr char kDamaged[] = "a frame's length was damaged on its way";
  const ByteView bytes(buffer_.data() + begin_ + kLength, buffer_.data() + end_);
  if (last_read_ < kLength || last_read_ >= bytes.size()) return;
  size_t end = bytes.size() - last_read_;
  const size_t size = load<uint32_t>(&bytes[end]);
  if (size > last_read_ - kLength || !is_sound(bytes.subspan(end + kLength, size))) return;
  if (last_read_ < kShortRead && ++short_reads_ == kMostShortReads) throw Error(kDamaged);
  if (std::exchange(has_doubted_length_, true)) return;
  for (size_t at = end; at-- != 0;) {
    if (end - at > kLength + sizeof(uint64_t) && load<uint32_t>(&bytes[at]) == end - at - kLength) end = at;
  }
  if (is_sound(bytes.first(end))) throw Error(kDamaged);
}

std::optional<ByteView> FrameReader::next() {
  if (!greeted_) {
    if (end_ - begin_ < kMagic.size() + sizeof kWireVersion) return std::nullopt;
    if (text_of({buffer_.data() + begin_, kMagic.size()}) != kMagic) {
      throw Error("the peer doesn't speak Seamgrid's protocol, or only one end uses TLS");
    }
    const auto version = load<uint16_t>(buffer_.data() + begin_ + kMagic.size());
    if (version != kWireVersion) {
      throw Error("the peer speaks wire version {}, and this program speaks {}: upgrade the older one",
                  version, kWireVersion);
    }
    begin_ += kMagic.size() + sizeof kWireVersion;
    greeted_ = true;
  }
  size_t size = 0;
  do {
    const size_t skipped = std::min(to_skip_, end_ - begin_);
    begin_ += skipped;
    to_skip_ -= skipped;
    if (end_ - begin_ < sizeof(uint32_t)) return std::nullopt;
    size = load<uint32_t>(buffer_.data() + begin_);
    if (size > kMaxFrameBytes)
      throw Error("a frame of {} bytes is over the limit of {}", size, kMaxFrameBytes);
    if (size > longest_) to_skip_ = sizeof(uint32_t) + size;
  } while (to_skip_ != 0);
  if (end_ - begin_ < sizeof(uint32_t) + size) {
    check_length_of_unfinished();
    return std::nullopt;
  }
  has_doubted_length_ = false;
  short_reads_ = 0;
  begin_ += sizeof(uint32_t) + size;
  return verified({buffer_.data() + begin_ - size, size});
}

}  // namespace seamgrid
