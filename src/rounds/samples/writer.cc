#include "rounds/samples/writer.h"

#include "base/error.h"
#include "rounds/samples/bits.h"

namespace seamgrid {

SampleWriter::SampleWriter(const Path& path, SampleFormat format, SampleShape shape)
    : file_(path), format_(format), shape_(shape) {}

void SampleWriter::write(ByteView bits) {
  SG_CHECK(bits.size() >= shape_.bytes());
  const uint64_t in_group = shots_++ % kPtb64Shots;
  switch (format_) {
    case SampleFormat::k01:
      for (uint64_t bit = 0; bit < shape_.bits(); bit++) record_ += bit_at(bits, bit) ? '1' : '0';
      record_ += '\n';
      break;
    case SampleFormat::kB8:
      record_ = text_of(bits.first(shape_.bytes()));
      if (shape_.bits() % 8 != 0) record_.back() &= (1 << shape_.bits() % 8) - 1;
      break;
    case SampleFormat::kR8:
      add_r8(bits);
      break;
    case SampleFormat::kPtb64:
      record_.resize(shape_.bits() * kPtb64Shots / 8);
      for (uint64_t bit = 0; bit < shape_.bits(); bit++) {
        record_[(bit * kPtb64Shots + in_group) / 8] |= bit_at(bits, bit) << in_group % 8;
      }
      if (in_group + 1 < kPtb64Shots) return;
      break;
    case SampleFormat::kHits:
    case SampleFormat::kDets:
      add_indices(bits);
      break;
  }
  file_.write(record_);
  record_.clear();
}

void SampleWriter::add_r8(ByteView bits) {
  constexpr uint8_t kRunGoesOn = 255;
  uint8_t zeros = 0;
  for (uint64_t bit = 0; bit < shape_.bits(); bit++) {
    if (bit_at(bits, bit) || ++zeros == kRunGoesOn) record_ += static_cast<char>(std::exchange(zeros, 0));
  }
  record_ += static_cast<char>(zeros);
}

void SampleWriter::add_indices(ByteView bits) {
  if (format_ == SampleFormat::kDets) record_ = "shot";
  for (uint64_t bit = 0; bit < shape_.bits(); bit++) {
    if (!bit_at(bits, bit)) continue;
    if (format_ == SampleFormat::kHits) {
      record_ += fmt::format("{}{}", record_.empty() ? "" : ",", bit);
    } else {
      record_ +=
          bit < shape_.detectors ? fmt::format(" D{}", bit) : fmt::format(" L{}", bit - shape_.detectors);
    }
  }
  record_ += '\n';
}

void SampleWriter::finish() {
  flush();
  if (format_ == SampleFormat::kPtb64 && shots_ % kPtb64Shots != 0) {
    throw Error("{}: ptb64 holds groups of {} shots, but there are {}; choose another format", file_.name(),
                kPtb64Shots, shots_);
  }
}

}  // namespace seamgrid
