// How a producer reads back the notes that earlier ones saved.

#include "client/producer.h"

namespace seamgrid {

std::vector<Blob> ProducerHandle::read_notes(Round from) {
  std::vector<Blob> notes;
  for (const Round end = next().round; from < end;) {
    const Call<Requests::Response> call(thread_, [&](ClientCore&, Callback<Requests::Response> done) {
      return core_->ask_for_notes(from, std::move(done));
    });
    const wire::Notes page = call.get(client_->options().check_interrupt).answer.notes.value();
    notes.insert(notes.end(), page.notes.begin(), page.notes.end());
    from = page.until;
  }
  return notes;
}

}  // namespace seamgrid
