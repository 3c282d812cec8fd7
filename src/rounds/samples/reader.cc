#include "rounds/samples/reader.h"

#include <algorithm>
#include <cctype>
#include <charconv>

#include "base/error.h"
#include "rounds/samples/bits.h"

namespace seamgrid {
namespace {

constexpr std::string_view kBlanks = " \t";

std::string_view trimmed(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(kBlanks), text.size()));
  return text.substr(0, text.find_last_not_of(kBlanks) + 1);
}

/// Removes and returns the text before the first of `separators`.
std::string_view take_field(std::string_view& text, std::string_view separators) {
  const std::string_view field = text.substr(0, text.find_first_of(separators));
  text = trimmed(text.substr(std::min(field.size() + 1, text.size())));
  return trimmed(field);
}

/// The start of some text from a file, fit to print.
std::string quoted(std::string_view text) {
  std::string shown(text.substr(0, 20));
  std::ranges::replace_if(
      shown, [](char c) { return c < ' ' || c > '~'; }, '?');
  return "'" + shown + "'";
}

uint64_t parse_index(std::string_view text) {
  uint64_t index = 0;
  const auto [end, status] = std::from_chars(text.data(), text.data() + text.size(), index);
  if (status != std::errc() || end != text.data() + text.size()) {
    throw Error("expected an index, but found {}; check the format", quoted(text));
  }
  return index;
}

}  // namespace

SampleReader::SampleReader(const Path& path, SampleFormat format, SampleShape shape)
    : file_(path), format_(format), shape_(shape), bits_(format == SampleFormat::kB8 ? 0 : shape.bytes()) {}

std::string SampleReader::place_of(uint64_t position) const {
  const bool is_text =
      format_ == SampleFormat::k01 || format_ == SampleFormat::kHits || format_ == SampleFormat::kDets;
  return fmt::format("{}: {} {}", file_.name(), is_text ? "line" : "shot", position);
}

std::optional<ByteView> SampleReader::next() {
  try {
    return read();
  } catch (const Error& error) {
    throw Error("{}: {}", place(), error.what());
  }
}

std::optional<ByteView> SampleReader::read() {
  std::ranges::fill(bits_, 0);
  const auto if_read = [&](bool was_read) {
    return was_read ? std::optional<ByteView>(bits_) : std::nullopt;
  };
  switch (format_) {
    case SampleFormat::kB8:
      position_++;
      return take_record(shape_.bytes());
    case SampleFormat::k01:
      return if_read(read_01());
    case SampleFormat::kR8:
      return if_read(read_r8());
    case SampleFormat::kPtb64:
      return if_read(read_ptb64());
    case SampleFormat::kHits:
      return if_read(read_hits());
    case SampleFormat::kDets:
      return if_read(read_dets());
  }
  return std::nullopt;
}

void SampleReader::throw_wrong_size(std::string_view what) const {
  const std::string observables = fmt::format("{} observables", shape_.observables);
  const std::string detectors = fmt::format("{} detectors", shape_.detectors);
  throw Error("{}, but the model has {}; check the format, and whether observables are appended", what,
              shape_.observables == 0 ? detectors
              : shape_.detectors == 0 ? observables
                                      : detectors + " and " + observables);
}

std::optional<ByteView> SampleReader::take_record(size_t size) {
  const ByteView record = file_.take(std::max<size_t>(size, 1));
  if (record.empty()) return std::nullopt;
  if (size == 0) throw_wrong_size("the file holds bits");
  if (record.size() != size)
    throw_wrong_size(fmt::format("the file ends after {} of {} bytes", record.size(), size));
  return record;
}

std::optional<std::string_view> SampleReader::take_line() {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  constexpr size_t kLongestTarget = 16;
  const size_t longest = (format_ == SampleFormat::k01 ? 1 : kLongestTarget) * shape_.bits() + 4096;
  if (position_++ == 0) file_.skip(kByteOrderMark);
  std::optional<std::string_view> line = file_.take_line(longest);
  if (!line) return std::nullopt;
  if (line->size() >= longest) throw_wrong_size(fmt::format("the line has {} characters or more", longest));
  return trimmed(*line);
}

bool SampleReader::read_01() {
  std::optional<std::string_view> line = take_line();
  if (line && line->empty() && shape_.bits() != 0) {
    // Blank lines may end the file. Before a shot, one may be a shot that was lost.
    const uint64_t blank = position_;
    while (line && line->empty()) line = take_line();
    position_ = blank;
    if (line) throw_wrong_size("the line is blank");
  }
  if (!line) return false;
  if (line->size() == shape_.bits() && pack_bits(bytes_of(*line), '0', bits_)) return true;
  if (const size_t bad = line->find_first_not_of("01"); bad != std::string_view::npos) {
    throw Error("expected only 0 and 1, but found {}; check the format", quoted(line->substr(bad)));
  }
  throw_wrong_size(fmt::format("the shot has {} bits", line->size()));
}

bool SampleReader::read_r8() {
  constexpr uint8_t kRunGoesOn = 255;
  position_++;
  for (uint64_t bit = 0;;) {
    const ByteView run = file_.take(1);
    if (run.empty() && bit == 0) return false;
    if (run.empty()) throw_wrong_size(fmt::format("the file ends after {} bits of a shot", bit));
    bit += run[0];
    if (bit > shape_.bits()) throw_wrong_size(fmt::format("a run of zeros reaches bit {}", bit));
    if (run[0] == kRunGoesOn) continue;
    if (bit == shape_.bits()) return true;  // Each shot ends with an extra 1.
    flip_bit(bits_, bit++);
  }
}

bool SampleReader::read_ptb64() {
  const uint64_t shot = position_++ % kPtb64Shots;
  if (shot == 0) {
    const std::optional<ByteView> group = take_record(shape_.bits() * kPtb64Shots / 8);
    if (!group) return false;
    ptb64_group_ = *group;
  }
  for (uint64_t bit = 0; bit < shape_.bits(); bit++) {
    bits_[bit / 8] |= bit_at(ptb64_group_, bit * kPtb64Shots + shot) << bit % 8;
  }
  return true;
}

bool SampleReader::read_hits() {
  std::optional<std::string_view> line = take_line();
  if (!line) return false;
  while (!line->empty()) {
    const uint64_t bit = parse_index(take_field(*line, ","));
    if (bit >= shape_.bits()) throw_wrong_size(fmt::format("the shot names bit {}", bit));
    flip_bit(bits_, bit);
  }
  return true;
}

bool SampleReader::read_dets() {
  const auto lower = [](unsigned char c) { return std::tolower(c); };
  std::optional<std::string_view> line = take_line();
  while (line && line->empty()) line = take_line();
  if (!line) return false;
  if (const auto word = take_field(*line, kBlanks);
      !std::ranges::equal(word, std::string_view("shot"), {}, lower)) {
    throw Error("expected the word shot, but found {}; check the format", quoted(word));
  }
  while (!line->empty()) {
    const std::string_view target = take_field(*line, kBlanks);
    const bool is_detector = lower(target[0]) == 'd';
    if (!is_detector && lower(target[0]) != 'l')
      throw Error("expected a target such as D0 or L0, but found {}", quoted(target));
    const uint64_t index = parse_index(target.substr(1));
    if (index >= (is_detector ? shape_.detectors : shape_.observables)) {
      throw_wrong_size(fmt::format("the shot names {}", target));
    }
    const uint64_t bit = is_detector ? index : shape_.detectors + index;
    if (!bit_at(bits_, bit)) flip_bit(bits_, bit);  // In Stim, repeats cancel only in the hits format.
  }
  return true;
}

}  // namespace seamgrid
