#include "offline/commands.h"

#include "base/error.h"
#include "rounds/samples/bits.h"
#include "rounds/samples/writer.h"

namespace seamgrid {

FileTiming predict_file(const FileOptions& options, const Path& out, SampleFormat out_format) {
  FileDecoder decoder(options);
  SampleWriter writer(out, out_format, {.observables = decoder.model().observable_count()});
  uint64_t shots = 0;
  const Time start = Clock::now();
  try {
    decoder.run([&](std::span<const uint64_t> observables, ByteView) {
      writer.write(bits_of(observables));
      shots++;
    });
  } catch (const Error&) {
    writer.flush();
    throw;
  }
  writer.finish();
  return {shots, Clock::now() - start};
}

MistakeCount count_mistakes(const FileOptions& options, const Path& observables_in,
                            SampleFormat observables_format) {
  if (observables_in.empty() && !options.has_observables) {
    throw Error("the true observables are missing; give --in_includes_appended_observables or --obs_in");
  }
  FileDecoder decoder(options);
  const uint32_t observable_count = decoder.model().observable_count();
  std::optional<SampleReader> truths;
  // A file without observables can't show how many shots it has, in most formats.
  if (!observables_in.empty() && observable_count != 0) {
    truths.emplace(observables_in, observables_format, SampleShape{.observables = observable_count});
  }

  MistakeCount count;
  const Time start = Clock::now();
  decoder.run([&](std::span<const uint64_t> predicted, ByteView record) {
    const std::optional<ByteView> truth = truths ? truths->next() : record;
    if (!truth) throw Error("{}: the observables end before the shots do", truths->place());
    const uint64_t first = truths ? 0 : decoder.shape().detectors;
    bool is_wrong = false;
    for (uint32_t bit = 0; bit < observable_count; bit++)
      is_wrong |= bit_at(*truth, first + bit) != bit_at(bits_of(predicted), bit);
    count.mistakes += is_wrong;
    count.shots++;
  });
  count.elapsed = Clock::now() - start;
  if (truths && truths->next())
    throw Error("{}: there are more observables than the {} shots", truths->place(), count.shots);
  return count;
}

}  // namespace seamgrid
