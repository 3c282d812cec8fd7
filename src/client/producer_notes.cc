// How a producer reads back the notes that earlier ones saved.

#include "client/producer.h"

namespace seamgrid {

std::vector<Blob> ProducerHandle::read_notes(Round from) {
  std::vector<Blob> notes;
  const Round end = next().round;
  size_t replicas = 1;
  for (size_t unable = 0; from < end;) {
    // Each is asked twice, since a busy one's turn may go to the next.
    if (unable >= 2 * replicas)
      throw Error("{}: a device can resume it only once one of its replicas is upgraded", title());
    const Call<Requests::Response> call(thread_, [&](ClientCore&, Callback<Requests::Response> done) {
      replicas = core_->replicas().size();
      return core_->ask_for_notes(from, unable, std::move(done));
    });
    const std::optional<wire::Notes> page = call.get(client_->options().check_interrupt).answer.notes;
    if (!page) {
      unable++;
      continue;
    }
    notes.insert(notes.end(), page->notes.begin(), page->notes.end());
    from = page->until;
    unable %= replicas;
  }
  return notes;
}

}  // namespace seamgrid
