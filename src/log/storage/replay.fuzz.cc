#include "log/storage/replay.h"

#include "base/error.h"

namespace seamgrid::roundlog {
namespace {

/// One segment, for reading only.
class OneSegment final : public Disk {
 public:
  explicit OneSegment(Bytes bytes) : bytes_(std::move(bytes)) {}

  std::vector<uint64_t> segments() override { return {1}; }
  Blob read_now(const Location& location) override {
    SG_CHECK(location.segment == 1 && location.offset <= bytes_.size());
    return bytes_.slice(location.offset, std::min<size_t>(location.size, bytes_.size() - location.offset));
  }
  void write(const Location&, Fill, std::function<void(std::string)>) override { SG_CHECK(false); }
  void set_aside() override { SG_CHECK(false); }
  void read(std::vector<Location>, ReadFrom, std::function<void(std::vector<Blob>)>) override {
    SG_CHECK(false);
  }
  void remove(uint64_t) override {}

 private:
  Blob bytes_;
};

void replay(Bytes segment) {
  OneSegment disk(std::move(segment));
  try {
    for (const auto& [stream, replica] : replay_journal(disk).replicas) {
      SG_CHECK(replica.full_summary().commit.index == replica.commit());
      for (Index index = replica.commit(); index < replica.end(); ++index)
        SG_CHECK(replica.slot(index).payload);
    }
  } catch (const Error&) {  // Another version.
  }
}

}  // namespace
}  // namespace seamgrid::roundlog

/// The input is read as a segment, and then, to get past the checksum, as the records of a sound frame.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace seamgrid;
  roundlog::replay({data, data + size});
  roundlog::FrameBuffer frame;
  frame.add(roundlog::StateRecord{}, Blob(nullptr, {data, size}));
  frame.finish(1, 1 + size % 2, 1);
  Bytes bytes(frame.size());
  frame.lay_out(bytes);
  roundlog::replay(std::move(bytes));
  return 0;
}
