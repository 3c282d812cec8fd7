#include "client/stored_stream.h"

#include "client/change_signal.h"
#include "client/core/striped_consumer.h"
#include "rounds/named_model.h"

namespace seamgrid {
namespace {

using Response = Requests::Response;

/// A replica hears late that rounds are committed. A stream that stays unsettled for so long is in use.
constexpr Duration kLongestSettling = std::chrono::seconds(3);

Response ask(ClientState& state, const Requests::Request& request) {
  const Call<Response> call(state.first_thread(), [&](ClientCore& core, Callback<Response> done) {
    return core.requests().ask_any(request, std::move(done));
  });
  return call.get(state.options().check_interrupt);
}

wire::Response look_up(ClientState& state, const StreamName& name, const Timeout& timeout) {
  const wire::Find find{name.user, name.name, /*knows_stripes=*/true};
  return ask(state, {find, timeout, std::hash<std::string>()(name.name)}).answer;
}

std::optional<StreamRecord> find_record(ClientState& state, const StreamName& name, const Timeout& timeout) {
  return look_up(state, name, timeout).stream;
}

/// Those with the most acknowledged rounds come first, going by a majority if one answers soon.
std::vector<NodeId> fullest_replicas(ClientState& state, const StreamRecord& stream, const Timeout& timeout) {
  using Responses = std::vector<Response>;
  const Call<Responses> call(state.first_thread(), [&](ClientCore& core, Callback<Responses> done) {
    const Time now = core.loop().now();
    const Time deadline = now + std::min<Duration>(std::chrono::seconds(2), (timeout.deadline - now) / 2);
    return core.requests().ask_each(stream.replicas,
                                    wire::HasModel{.stream = stream.id, .wants_rounds = true}, deadline,
                                    std::move(done), stream.replicas.size() / 2 + 1);
  });
  Responses responses = call.get(state.options().check_interrupt);
  std::ranges::stable_sort(responses, std::greater(),
                           [](const Response& each) { return each.answer.rounds; });
  std::vector<NodeId> nodes;
  for (const Response& response : responses) nodes.push_back(response.from);
  return nodes;
}

/// The furthest cursor and the furthest end among a majority.
std::optional<wire::Glance> glance_at(ClientState& state, const StreamRecord& stream) {
  const size_t majority = stream.replicas.size() / 2 + 1;
  for (const size_t enough : {majority, stream.replicas.size()}) {
    std::vector<wire::Glance> all;
    for (const Response& response :
         ask_replicas(state.first_thread(), stream.replicas,
                      wire::HasModel{.stream = stream.id, .wants_rounds = true, .wants_glance = true}, enough,
                      state.options().check_interrupt)) {
      if (response.answer.glance) all.push_back(*response.answer.glance);
    }
    if (all.size() < majority) continue;
    wire::Glance found = std::ranges::max(all, {}, [](const wire::Glance& each) {
      return std::pair(each.last ? each.last->end() : Position{}, each.notes.has_value());
    });
    found.cursor = std::ranges::max(all, {}, [](const wire::Glance& each) {
                     return each.cursor.progress.position;
                   }).cursor;
    if (stream.substreams != 0) found.cursor = cursor_in_head(found.cursor);
    found.is_settled = std::ranges::all_of(all, &wire::Glance::is_settled);
    return found;
  }
  return std::nullopt;
}

void discard(ClientState& state, const StreamRecord& stream, const Timeout& timeout) {
  // The node that deletes it adds its own copy's rounds to the cluster's count.
  ask(state,
      {wire::Delete{stream.id, stream.token}, timeout, stream.id, fullest_replicas(state, stream, timeout)});
}

bool may_have_side_streams(const StreamRecord& stream) {
  try {
    check_name("name", side_stream_name(stream.name, 0));
  } catch (const Error&) {
    return false;
  }
  return suits_programs(stream.rule_version);
}

void pause(ClientState& state, Duration time) {
  ChangeSignal never;
  never.wait(
      time, [] { return false; }, state.options().check_interrupt);
}

}  // namespace

std::optional<StreamRecord> StoredStream::find(const Timeout& timeout) const {
  return find_record(*client_, name_, timeout);
}

ClusterVersion StoredStream::cluster_version(const Timeout& timeout) const {
  return look_up(*client_, name_, timeout).version;
}

bool StoredStream::check(const std::function<void(const wire::Glance&)>& check) const {
  const std::optional<StreamRecord> stream = find();
  if (!stream) return false;
  const Time deadline = Clock::now() + kLongestSettling;
  while (const std::optional<wire::Glance> glance = glance_at(*client_, *stream)) {
    const bool is_sure = glance->is_settled || Clock::now() > deadline;
    try {
      check(*glance);
      if (is_sure || glance->notes || !glance->last) break;
    } catch (const Error&) {
      if (is_sure) throw;
    }
    pause(*client_, std::chrono::milliseconds(20));
  }
  return true;
}

std::optional<std::vector<Blob>> StoredStream::notes_up_to(const wire::Glance& glance) const {
  const std::optional<StreamRecord> stream = find();
  if (!stream) return std::nullopt;
  std::vector<Blob> notes;
  Round from = glance.cursor.progress.first_needed;
  for (Time last_page = Clock::now(); glance.last && from < glance.last->end().round;) {
    const std::vector<Response> responses = ask_replicas(
        client_->first_thread(), stream->replicas, wire::HasModel{stream->id, wire::NotesWanted{from}},
        stream->replicas.size() / 2 + 1, client_->options().check_interrupt);
    const auto page =
        std::ranges::find_if(responses, [](const Response& each) { return each.answer.notes.has_value(); });
    if (page != responses.end()) {
      std::ranges::copy(page->answer.notes->notes, std::back_inserter(notes));
      from = page->answer.notes->until;
      last_page = Clock::now();
      continue;
    }
    // The replicas have discarded those rounds, or are loading them from their disks.
    const std::optional<wire::Glance> later = glance_at(*client_, *stream);
    if (!later || later->cursor.progress.first_needed > from || Clock::now() - last_page > kLongestSettling)
      return std::nullopt;
    pause(*client_, std::chrono::milliseconds(1));
  }
  return notes;
}

void StoredStream::remove(Duration timeout) const {
  const Timeout in_all(Clock::now(), timeout);
  const std::optional<StreamRecord> stream = find(in_all);
  if (!stream) return;
  // Its side streams go first, so that trying again finds any that are left.
  for (uint32_t side = 0; side < kSideStreams && may_have_side_streams(*stream); side++) {
    if (const auto kept = find_record(*client_, {name_.user, side_stream_name(name_.name, side)}, in_all))
      discard(*client_, *kept, in_all);
  }
  discard(*client_, *stream, in_all);
}

std::optional<StreamRecord> StoredStream::find_side(uint32_t side) const {
  return StoredStream(client_, {name_.user, side_stream_name(name_.name, side)}).find();
}

/// The side stream only names the model in the catalog, so none of its own replicas needs to answer.
void StoredStream::create_side(uint32_t side, const Model& model) const {
  const std::function<void()>& check_interrupt = client_->options().check_interrupt;
  const StreamRecord wanted{.user = name_.user,
                            .name = side_stream_name(name_.name, side),
                            .model_id = model.id(),
                            .rule_version = model.version(),
                            .background = true};
  const Call<StreamRecord> creation(
      client_->first_thread(), [&](ClientCore& core, Callback<StreamRecord> done) {
        return core.catalog().create(wanted, model.bytes(), {core.loop().now(), Client::kCatalogTimeout},
                                     std::move(done));
      });
  const StreamRecord created = creation.get(check_interrupt);
  const Timeout timeout(Clock::now(), Client::kCatalogTimeout);
  const std::optional<StreamRecord> program = find(timeout);
  if (!program) throw Error("the stream was deleted");
  const Call<std::monostate> call(
      client_->first_thread(), [&](ClientCore& core, Callback<std::monostate> done) {
        return core.catalog().spread_model(*program, created, model.bytes(), timeout, std::move(done));
      });
  call.get(check_interrupt);
}

void StoredStream::remove_side(const StreamRecord& found) const {
  discard(*client_, found, {Clock::now(), Client::kCatalogTimeout});
}

}  // namespace seamgrid
