#include "node/request_handler.h"

#include "base/error.h"
#include "catalog/job_plans.h"
#include "catalog/stripe_sets.h"
#include "decode/rule.h"
#include "rounds/notes.h"
#include "rounds/window_size.h"

namespace seamgrid {
namespace {

using Outcome = wire::Response::Outcome;

/// A request under a move's placement would start that move, which may still wait for its model. So a client
/// is given a version before all others, to which each replica answers with the placement that it goes by.
std::optional<StreamRecord> for_opening(std::optional<StreamRecord> stream) {
  if (stream && !stream->moving_to.empty()) {
    stream->moving_to.clear();
    stream->placement = 0;
  }
  return stream;
}

wire::Response answer_of(const CatalogResult& result) {
  const Outcome outcome = result.outcome == CatalogResult::Outcome::kDone      ? Outcome::kDone
                          : result.outcome == CatalogResult::Outcome::kRefused ? Outcome::kRefused
                                                                               : Outcome::kUnavailable;
  return {.outcome = outcome, .reason = result.reason, .stream = for_opening(result.stream)};
}

/// What is wrong with the stripes that are wanted, if anything.
std::string why_not_as_asked(const StreamRecord& wanted, const Model& model) try {
  if (wanted.substreams != 0) Striping::of(model, model.source_length(), wanted.substreams);
  if (!wanted.place) return {};
  const Striping& given = wanted.place->striping;
  given.check();
  const bool fits =
      given == Striping::of(model, given.shot_length, given.substreams, given.start, given.width);
  return fits ? "" : "the stream's stripes don't fit its model";
} catch (const Error& error) {
  return error.what();
}

/// One method for each request. An `Error` thrown by one is a refusal. It is copied into its callbacks.
struct RequestHandler {
  const Parts& parts;
  Caller caller;
  std::function<void(wire::Response)> reply;

  void operator()(wire::Open& open) const {
    StreamRecord& wanted = open.wanted;
    wanted.user = owner(wanted.user);
    wanted.job_run = wanted.job_stream = wanted.expected_microcores = 0;
    wanted.model_source = parts.self;
    if (open.near.size() > kMaxNodeId + 1) throw Error("an opening names more nodes than a cluster can have");
    if (wanted.place) wanted.name = substream_name(*wanted.place);
    check_name("stream name", wanted.name);
    check_is_no_jobs(wanted.user, wanted.name);
    if (!has_rule(wanted.rule_version, static_cast<Rule>(wanted.rule))) {
      throw Error("the client asks for version {} of rule {}, which a node of rule version {} doesn't have",
                  wanted.rule_version, wanted.rule, kHighestModelVersion);
    }
    parts.models.get(wanted.model_id, nullptr, [*this, open](const ReadyModels::Result& result) {
      result.model ? create(open, result.model) : reply({.outcome = Outcome::kLacksModel});
    });
  }

  void create(const wire::Open& open, const std::shared_ptr<const ReadyModel>& ready,
              bool is_current = false) const {
    const ReadyModel& model = *ready;
    StreamRecord wanted = open.wanted;
    wanted.reserved_bytes = kReservedWindows * model.window_bytes;
    wanted.model_bytes = model.model.bytes().size();
    if (model.model.version() != wanted.rule_version ||
        !has_rule(model.model, static_cast<Rule>(wanted.rule)))
      return reply({.outcome = Outcome::kRefused,
                    .reason = "the model was compiled for another version of the rules"});
    if (const std::string cause = why_not_as_asked(wanted, model.model); !cause.empty())
      return reply({.outcome = Outcome::kRefused, .reason = cause});
    const Catalog& catalog = parts.control.catalog();
    const UserLimits limits = catalog.limits_of(wanted.user, parts.cluster.limits.user);
    const std::map<RunTag, uint64_t> promised = room_of_opening_runs(wanted.user);
    const std::optional<uint64_t> other_models = bytes_of_other_models(wanted);
    std::optional<NoRoom> no_room =
        other_models ? check_models(*other_models + wanted.model_bytes, limits) : std::nullopt;
    if (!no_room) no_room = parts.streams.check_room(wanted, limits, model, promised);
    OpeningRoom room = parts.streams.room_for(wanted, limits, promised);
    if (wanted.place && wanted.place->is_end) {
      no_room.reset();  // A stream can always be closed.
    } else if (wanted.place && !no_room &&
               size_of_set(*wanted.place) * wanted.reserved_bytes > room.unread_bytes) {
      no_room = {fmt::format(
          "no room for two windows of each of {} substreams, {} bytes in all: {} unread_bytes "
          "are left. Read or delete streams, or raise the limit",
          size_of_set(*wanted.place), size_of_set(*wanted.place) * wanted.reserved_bytes, room.unread_bytes)};
    }
    const bool is_new = parts.control.stream(wanted.user, wanted.name) == nullptr;
    // A node judges the room by its own streams, so one that is given none can't.
    if (const auto own = catalog.members.find(parts.self);
        is_new && own != catalog.members.end() && own->second.draining)
      return reply({.outcome = Outcome::kUnavailable, .reason = "this node is draining"});
    if (no_room && is_new) {
      if (no_room->on_this_disk) return reply({.outcome = Outcome::kUnavailable, .reason = no_room->reason});
      if (is_current) return reply({.outcome = Outcome::kRefused, .reason = no_room->reason});
      // Only a current catalog may refuse for good.
      return parts.control.refresh([*this, open, ready](const CatalogResult& result) {
        result.outcome == CatalogResult::Outcome::kDone ? create(open, ready, true)
                                                        : reply(answer_of(result));
      });
    }
    if (is_new && parts.streams.is_measuring(wanted.user))
      return reply({.outcome = Outcome::kUnavailable,
                    .reason = "this node is reading the models of streams that may take the user's room"});
    room.revision = catalog.revision;
    if (other_models)
      room.model_bytes =
          std::min(room.model_bytes, limits.model_bytes - std::min(limits.model_bytes, *other_models));
    for (const auto& [run, bytes] : promised) room.opening_runs.insert(run);
    const auto done = [*this, open, ready](const CatalogResult& result) {
      const bool is_overtaken = result.outcome == CatalogResult::Outcome::kDone && !result.stream &&
                                !parts.control.catalog().may_have_deleted(open.wanted, open.as_of);
      is_overtaken ? create(open, ready, true) : reply(answer_of(result));
    };
    parts.control.create_stream(wanted, done, open.as_of, open.near, caller, room);
  }

  /// Of its user's streams on all nodes. Nothing if one of those has its model, or if this node has them all.
  std::optional<uint64_t> bytes_of_other_models(const StreamRecord& wanted) const {
    if (parts.cluster.replicas == 0) return std::nullopt;
    std::set<std::string_view> counted;
    uint64_t bytes = 0;
    for (const StreamId id : parts.control.indexed_catalog().streams_of(wanted.user)) {
      const StreamRecord& other = *parts.control.catalog().stream(id);
      if (other.model_id == wanted.model_id) return std::nullopt;
      if (counted.insert(other.model_id).second) bytes += other.model_bytes;
    }
    return bytes;
  }

  std::map<RunTag, uint64_t> room_of_opening_runs(const std::string& user) const {
    const Catalog& catalog = parts.control.catalog();
    std::map<RunTag, uint64_t> rooms;
    for (const auto& [id, job] : catalog.jobs) {
      if (const JobRun& run = job.current(); run.awaits_room_of(user))
        rooms[run.tag] = run.room.of_user(user, share_of_streams(catalog, parts.cluster));
    }
    return rooms;
  }

  void operator()(const wire::Find& find) const {
    check_name("stream name", find.name);
    check_is_no_jobs(owner(find.user), find.name);
    parts.control.find_stream(owner(find.user), find.name, [*this, find](const CatalogResult& result) {
      const std::optional<StreamRecord>& stream = result.stream;
      const auto refuse = [&](const std::string& why) {
        reply({.outcome = Outcome::kRefused, .reason = fmt::format("stream \"{}\" is {}", find.name, why)});
      };
      if (stream && stream->place)
        return refuse(fmt::format("part of the striped stream \"{}\"; name that", stream->place->head_name));
      const bool is_head = stream && stream->substreams != 0;
      if (is_head && !find.knows_stripes) return refuse("striped, which this client can't use; upgrade it");
      wire::Response answer = answer_of(result);
      answer.version = parts.control.catalog().version;
      if (is_head) answer.sets = sets_of(parts.control.indexed_catalog(), *stream);
      for (StripeSet& set : answer.sets) {
        for (StreamRecord& substream : set) substream = *for_opening(substream);
      }
      reply(std::move(answer));
    });
  }

  void operator()(const wire::Delete& request) const {
    if (parts.is_deleted(request.stream)) return reply({});
    const StreamRecord* const stream = record(request.stream);
    if (!stream) return;
    // The caller's has gone. Clients of version 0.2.0 may give no token.
    if (request.token != 0 && request.token != stream->token) return reply({});
    DeleteStreams deletion{{{request.stream, acknowledged(request.stream)}}};
    const IndexedCatalog& catalog = parts.control.indexed_catalog();
    for (const StripeSet& set : sets_of(catalog, *stream)) {
      if (stream->place && stream->place->set < set.front().place->set) break;
      for (const StreamRecord& substream : set)
        deletion.acknowledged[substream.id] = acknowledged(substream.id);
    }
    parts.control.delete_streams(deletion, pass_on(), caller);
  }

  Round acknowledged(StreamId stream) const {
    const auto view = parts.log.view(stream);
    return view ? view->committed.round : 0;
  }

  void operator()(const wire::PutModel& put) const {
    if (parts.models.busy()) return reply({.outcome = Outcome::kUnavailable, .reason = "busy with models"});
    const auto done = [reply = reply](const ReadyModels::Result& result) {
      if (result.model) return reply({});
      if (!result.refusal.empty()) return reply({.outcome = Outcome::kRefused, .reason = result.refusal});
      reply({.outcome = Outcome::kUnavailable, .reason = "can't save the model"});
    };
    parts.models.get(
        put.id, [bytes = put.bytes](const auto& give) { give(bytes); }, done);
  }

  void give_notes(StreamId stream, const wire::NotesWanted& wanted) const {
    if (!record(stream)) return;
    constexpr size_t kMostSearched = size_t{1} << 20;
    wire::Notes page{.until = wanted.from};
    std::string obstacle = "this node doesn't have those rounds at hand";
    try {
      roundlog::ReadPoint point{stream, wanted.from};
      for (size_t searched = 0; searched < kMostSearched && parts.log.reaches(stream, wanted.end);) {
        const std::optional<RoundBatch> batch = parts.log.read(point);
        if (!batch) break;
        find_notes(batch->defects, page.notes);
        page.until = batch->extent.end().round;
        searched += batch->defects.size() + roundlog::kEntryOverhead;
      }
    } catch (const Error& error) {
      obstacle = error.what();
    }
    if (page.until == wanted.from) return reply({.outcome = Outcome::kUnavailable, .reason = obstacle});
    reply({.notes = std::move(page)});
  }

  std::optional<wire::Glance> glance_at(StreamId stream) const {
    const auto view = parts.log.view(stream);
    if (!view || view->catching_up) return std::nullopt;
    wire::Glance glance{.cursor = parts.log.cursor(stream),
                        .last = parts.log.last_committed(stream),
                        .is_settled = view->committed == view->end};
    if (view->committed.round <= view->first_round) return glance;
    try {
      roundlog::ReadPoint point{stream, view->committed.round - 1};
      if (const std::optional<RoundBatch> batch = parts.log.read(point))
        find_notes(batch->defects, glance.notes.emplace());
    } catch (const Error&) {
      return std::nullopt;
    }
    glance.is_settled &= glance.notes.has_value();
    return glance;
  }

  void operator()(const wire::HasModel& request) const {
    if (request.wants_rounds) {
      if (!record(request.stream)) return;
      return reply({.rounds = acknowledged(request.stream),
                    .glance = request.wants_glance ? glance_at(request.stream) : std::nullopt,
                    .no_room = request.room ? parts.streams.grant_room(request.stream, request.room->until,
                                                                       request.room->bytes)
                                            : std::nullopt});
    }
    if (request.notes) return give_notes(request.stream, *request.notes);
    with_model(request.stream, [reply = reply](const Blob&) { reply({}); });
  }

  void operator()(const wire::GetModel& request) const {
    if (request.named.empty())
      return with_model(request.stream, [reply = reply](const Blob& bytes) { reply({.model = bytes}); });
    if (caller.role != Caller::Role::kNode) throw Error("only a node may ask for a model by its name");
    check_model_id(request.named);
    parts.models.read(request.named, [reply = reply](const std::optional<Blob>& bytes) {
      bytes ? reply({.model = *bytes}) : reply({.outcome = Outcome::kLacksModel});
    });
  }

  void operator()(const wire::GetCpuTime&) const { reply({.cpu_seconds = parts.cpu_seconds()}); }

  void with_model(StreamId id, const std::function<void(const Blob&)>& use) const {
    const StreamRecord* const stream = record(id);
    if (!stream) return;
    parts.models.read(stream->model_id,
                      [reply = reply, use, stream = *stream](const std::optional<Blob>& bytes) {
                        bytes ? use(*bytes) : reply({.outcome = Outcome::kLacksModel, .stream = stream});
                      });
  }

  /// The record of a stream that the caller may touch. If it gives none, it has replied.
  const StreamRecord* record(StreamId id) const {
    const Catalog& catalog = parts.control.catalog();
    if (parts.is_deleted(id)) throw Error("the stream was deleted");
    const StreamRecord* const stream = parts.catalog_was_current ? catalog.stream(id) : nullptr;
    if (!stream) {
      parts.refresh_catalog();
      reply({.outcome = Outcome::kUnavailable, .reason = "this node doesn't know the stream yet"});
    } else if (!caller.may_touch(stream->user)) {
      throw Error("stream {} isn't one of user \"{}\"", id, caller.user);
    }
    return stream;
  }

  void check_is_no_jobs(const std::string& user, const std::string& name) const {
    const StreamRecord* const stream = parts.control.stream(user, name);
    if (caller.role == Caller::Role::kUser && stream && stream->job_run != 0)
      throw Error("stream \"{}\" is a job's, and only the job may use it", name);
  }

  /// The user whom a request names.
  std::string owner(const std::string& named) const {
    if (named.empty()) return caller.user;
    check_name("user name", named);
    if (caller.may_touch(named)) return named;
    throw Error("user \"{}\" can't touch the streams of \"{}\": only an administrator may name another user",
                caller.user, named);
  }

  ControlPlane::Done pass_on() const {
    return [reply = reply](const CatalogResult& result) { reply(answer_of(result)); };
  }
};

}  // namespace

void handle_request(const Parts& parts, const Caller& caller, wire::Request::Body request,
                    const std::function<void(wire::Response)>& reply) {
  const auto reply_with_revision = [&control = parts.control, reply](wire::Response response) {
    response.revision = control.catalog().revision;
    reply(std::move(response));
  };
  try {
    std::visit(RequestHandler{parts, caller, reply_with_revision}, request);
  } catch (const Error& error) {
    reply({.outcome = Outcome::kRefused, .reason = error.what()});
  }
}

}  // namespace seamgrid
