// How a producer reads back the notes that earlier ones saved.

#include <set>

#include "client/producer.h"

namespace seamgrid {

std::vector<Blob> ProducerHandle::read_notes(Round from) {
  const auto ask_for_page = [&] {
    const Time deadline = Clock::now() + Client::kCatalogTimeout;
    std::vector<NodeId> replicas;
    std::set<NodeId> older;  // They answer at once, while an upgraded one may need a moment for its disk.
    for (size_t turn = 0; true; turn++) {
      const Call<Requests::Response> call(thread_, [&](ClientCore&, Callback<Requests::Response> done) {
        replicas = core_->replicas();
        return core_->ask_for_notes(from, turn, std::move(done));
      });
      Requests::Response response = call.get(client_->options().check_interrupt);
      if (response.answer.notes) return *std::move(response.answer.notes);
      older.insert(response.from);
      if (Clock::now() > deadline ||
          std::ranges::all_of(replicas, [&](NodeId node) { return older.contains(node); }))
        throw Error("{}: a device can resume it only once one of its replicas is upgraded", title());
      wait(std::chrono::milliseconds(20), [] { return false; });
    }
  };
  std::vector<Blob> notes;
  for (const Round end = next().round; from < end;) {
    const wire::Notes page = ask_for_page();
    notes.insert(notes.end(), page.notes.begin(), page.notes.end());
    from = page.until;
  }
  return notes;
}

}  // namespace seamgrid
