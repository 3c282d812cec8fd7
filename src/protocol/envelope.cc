#include "protocol/envelope.h"

#include <bit>

#include "base/blob_copy.h"

namespace seamgrid::wire {
namespace {

using namespace roundlog;

static_assert(std::endian::native == std::endian::little);

/// No MessagePack starts with this byte.
constexpr uint8_t kEnvelopeByte = 0xC1;

struct Heading {
  uint8_t first = kEnvelopeByte;
  std::array<uint8_t, 3> zeros{};
  uint32_t directory_bytes = 0;
};

/// A line for each of its entries follows it.
struct AppendLine {
  uint64_t stream, placement, token, owner;
  Mark after;
  uint64_t base, commit, oldest, end_hash, resumption;
  uint32_t generation, attempt, proposer, pass, entries, zero;
};

struct EntryLine {
  enum Flag : uint32_t { kSealed = 1, kResumable = 2, kCloses = 4, kThin = 8 };

  Position first;
  uint64_t shot_length;
  uint64_t link;  ///< See `Omitted`.
  uint32_t rounds;
  uint32_t flags;
  uint32_t bytes;  ///< After the directory.
  uint32_t omitted_bytes;
};

struct AnswerLine {
  uint64_t stream, owner, held, held_hash;
  uint32_t generation, attempt, proposer, pass, disk_ms;
  uint32_t incarnations;  ///< Their place in the list that follows the directory.
};

template <class Message>
constexpr size_t kFields = std::tuple_size_v<decltype(std::declval<Message&>().fields())>;
static_assert(kFields<roundlog::Request> == 4 && kFields<Append> == 9 && kFields<Entry> == 3 &&
                  kFields<Extent> == 5 && kFields<Reply> == 3 && kFields<Appended> == 11,
              "A message that sets a new field needs a new kind of line, or a frame of its own.");

template <class Line>
void put(const Line& line, Bytes& directory) {
  static_assert(std::has_unique_object_representations_v<Line>);
  const auto* const bytes = reinterpret_cast<const uint8_t*>(&line);
  directory.insert(directory.end(), bytes, bytes + sizeof line);
}

[[noreturn]] void refuse() { throw Error("malformed message: an envelope doesn't agree with its directory"); }

ByteView take_bytes(ByteView& rest, size_t size) {
  if (size > rest.size()) refuse();
  return std::exchange(rest, rest.subspan(size)).first(size);
}

template <class Line>
Line take_line(ByteView& rest) {
  Line line{};
  std::memcpy(&line, take_bytes(rest, sizeof line).data(), sizeof line);
  return line;
}

/// Leaves `frame` with what follows the directory.
ByteView take_directory(ByteView& frame) {
  const auto heading = take_line<Heading>(frame);
  if (heading.zeros != Heading().zeros) refuse();
  return take_bytes(frame, heading.directory_bytes);
}

void begin(Bytes& directory) {
  if (directory.empty()) put(Heading{}, directory);
}

void finish(Bytes& directory) {
  const Heading heading{.directory_bytes = static_cast<uint32_t>(directory.size() - sizeof(Heading))};
  std::memcpy(directory.data(), &heading, sizeof heading);
}

EntryLine line_of(const Entry& entry) {
  const Extent& extent = entry.batch.extent;
  const Omitted omitted = entry.omitted.value_or(Omitted{});
  const auto flag = [](bool is_set, EntryLine::Flag bit) -> uint32_t { return is_set ? bit : 0U; };
  return {.first = extent.first,
          .shot_length = extent.shot_length,
          .link = omitted.link,
          .rounds = extent.rounds,
          .flags = flag(extent.sealed, EntryLine::kSealed) | flag(extent.resumable, EntryLine::kResumable) |
                   flag(entry.closes, EntryLine::kCloses) | flag(entry.omitted.has_value(), EntryLine::kThin),
          .bytes = static_cast<uint32_t>(entry.batch.defects.size()),
          .omitted_bytes = omitted.bytes};
}

Entry entry_of(const EntryLine& line, Blob payload) {
  const auto has = [&](EntryLine::Flag bit) { return (line.flags & bit) != 0; };
  const Extent extent{line.first, line.rounds, line.shot_length, has(EntryLine::kSealed),
                      has(EntryLine::kResumable)};
  return {{extent, std::move(payload)},
          has(EntryLine::kCloses),
          has(EntryLine::kThin) ? std::optional(Omitted{line.omitted_bytes, line.link}) : std::nullopt};
}

}  // namespace

bool is_envelope(ByteView frame) { return !frame.empty() && frame.front() == kEnvelopeByte; }

void AppendEnvelope::add(const roundlog::Request& request, FrameQueue& out) {
  const auto& append = std::get<Append>(request.body);
  size_t size = sizeof(AppendLine);
  for (const Entry& entry : append.entries) size += sizeof(EntryLine) + entry.batch.defects.size();
  if (size_ + size > kMostBytes) seal(out);
  size_ += size;
  begin(directory_);
  const Epoch& epoch = append.epoch;
  put(AppendLine{request.stream, request.placement, request.token, epoch.owner, append.after, append.base,
                 append.commit, append.oldest, append.end_hash, append.resumption, epoch.generation,
                 epoch.attempt, epoch.proposer, append.pass, static_cast<uint32_t>(append.entries.size()), 0},
      directory_);
  for (const Entry& entry : append.entries) {
    put(line_of(entry), directory_);
    if (entry.batch.defects.size() != 0) payloads_.push_back(entry.batch.defects);
  }
}

void AppendEnvelope::seal(FrameQueue& out) {
  if (std::exchange(size_, 0) == 0) return;
  finish(directory_);
  out.push(directory_, payloads_);
  directory_.clear();
  payloads_.clear();
}

bool AnswerEnvelope::add(const Reply& reply) {
  const auto* const appended = std::get_if<Appended>(&reply.body);
  if (appended == nullptr || !appended->counts || appended->missing || appended->refused || appended->full ||
      appended->has_room || !appended->held_hash || appended->lacks_bytes)
    return false;
  if (incarnations_.empty() || incarnations_.back() != reply.incarnations)
    incarnations_.push_back(reply.incarnations);
  begin(directory_);
  const Epoch& epoch = appended->epoch;
  put(AnswerLine{reply.stream, epoch.owner, appended->held, *appended->held_hash, epoch.generation,
                 epoch.attempt, epoch.proposer, appended->pass, appended->disk_ms,
                 static_cast<uint32_t>(incarnations_.size() - 1)},
      directory_);
  return true;
}

void AnswerEnvelope::seal(FrameQueue& out) {
  if (directory_.empty()) return;
  finish(directory_);
  pack(incarnations_, directory_);
  out.push(directory_);
  directory_.clear();
  incarnations_.clear();
}

void read_frame_to_node(ByteView frame, const std::function<void(ToNode&&, size_t)>& take) {
  if (!is_envelope(frame)) return take(decode<ToNode>(frame), frame.size());
  ByteView rest = frame;
  ByteView directory = take_directory(rest);
  if (directory.empty()) refuse();
  for (size_t left = frame.size(); !directory.empty();) {
    const auto line = take_line<AppendLine>(directory);
    if (line.entries > directory.size() / sizeof(EntryLine)) refuse();
    Append append{{line.generation, line.owner, line.attempt, line.proposer},
                  line.pass,
                  line.after,
                  {},
                  line.base,
                  line.commit,
                  line.oldest,
                  line.end_hash,
                  line.resumption};
    append.entries.reserve(line.entries);
    while (append.entries.size() < line.entries) {
      const auto entry = take_line<EntryLine>(directory);
      append.entries.push_back(entry_of(entry, copy_to_blob(take_bytes(rest, entry.bytes))));
    }
    if (directory.empty() ? !rest.empty() : frame.size() > sizeof(Heading) + AppendEnvelope::kMostBytes)
      refuse();
    const size_t before = std::exchange(left, directory.size() + rest.size());
    take(roundlog::Request{line.stream, line.placement, std::move(append), line.token}, before - left);
  }
}

void read_frame_from_node(ByteView frame, const std::function<void(FromNode&)>& take) {
  if (!is_envelope(frame)) {
    auto message = decode<FromNode>(frame);
    return take(message);
  }
  ByteView directory = take_directory(frame);
  const auto incarnations = unpack<std::vector<Incarnations>>(frame);
  while (!directory.empty()) {
    const auto line = take_line<AnswerLine>(directory);
    if (line.incarnations >= incarnations.size()) refuse();
    FromNode message = Reply{line.stream, incarnations[line.incarnations],
                             Appended{.epoch = {line.generation, line.owner, line.attempt, line.proposer},
                                      .pass = line.pass,
                                      .held = line.held,
                                      .counts = true,
                                      .disk_ms = line.disk_ms,
                                      .held_hash = line.held_hash}};
    take(message);
  }
}

}  // namespace seamgrid::wire
