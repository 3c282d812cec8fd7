#include "log/replication/voter.h"

#include "base/error.h"
#include "log/replication/extend.h"
#include "rounds/named_model.h"

namespace seamgrid::roundlog {
namespace {

Refused slow_disk() { return {.bound = "bytes waiting for a node's disk", .retry_after_ms = 50}; }

/// Honest epochs grow by one. Without a bound, one request could take the last epoch and block its stream for
/// ever. A replica that is really so far behind learns the promise from its peers.
bool is_within_reach(const Epoch& epoch, const Epoch& promised) {
  constexpr uint64_t kLongestStep = 1024;
  const uint64_t attempt = epoch.same_owner(promised) ? promised.attempt : 0;
  return epoch <= promised ||
         (epoch.generation <= promised.generation + kLongestStep && epoch.attempt <= attempt + kLongestStep);
}

Vote lacks_read(const Epoch& epoch) {
  return {.reply = NotHere{epoch, /*lacks_read=*/true}, .lacks_read_rounds = true};
}

struct Voter {
  Store& store;
  Host& host;
  Replica& replica;

  /// Nothing if `epoch` now has the promise, or else the answer.
  std::optional<Vote> promise(Epoch& promised, const Epoch& accepted, const Epoch& epoch,
                              bool is_opening = false) const {
    // Only an opening brings a new owner, or one from before a restore would evict its successor. If this
    // replica has only missed the opening, its peers know.
    const bool is_coordinators = epoch.proposer != 0;
    const bool is_stranger =
        !is_opening && !is_coordinators && epoch.owner != promised.owner && epoch.owner != accepted.owner;
    if (!is_stranger && !is_within_reach(epoch, promised)) return Vote{.needs_repair = true};
    if (!is_opening && epoch.owner != promised.owner &&
        promised.generation > uint64_t{epoch.generation} + kGenerationLeap / 2 &&
        std::ranges::count(replica.votes.leapt_owners, epoch.owner) == 0)
      return Vote{NotHere{epoch}};
    const bool too_late =
        is_opening && epoch.generation == accepted.generation && !epoch.same_owner(accepted);
    if (epoch < promised || too_late) return Vote{Fenced{epoch, promised, accepted}};
    if (is_stranger) return Vote{NotHere{.stranger = epoch, .accepted = accepted}, true};
    if (epoch > promised) {
      promised = epoch;
      store.save_state(replica);
      store.note_change(replica);
    }
    return std::nullopt;
  }

  Vote operator()(const Prepare& prepare) const {
    Votes& votes = replica.votes;
    if (auto denial = promise(votes.promised, votes.accepted, prepare.epoch, prepare.is_opening))
      return *denial;
    if (prepare.is_opening) votes.opened_under = votes.resumption.value_or(0);
    Promise reply{prepare.epoch, votes.accepted, replica.checkpoint_at(replica.commit())};
    for (Index index = replica.commit(); index < replica.end(); ++index) {
      SG_CHECK(!replica.slot(index).omitted);
      reply.tail.push_back(replica.slot(index).entry());
    }
    reply.end_hash = replica.mark_at(replica.end()).hash;
    reply.resumption = votes.resumption.value_or(0);
    return {std::move(reply)};
  }

  bool has_model_of(const Entry& entry) const {
    if (entry.omitted) return true;
    const std::optional<NamedModel> named = named_model(entry.batch);
    return !named || host.has_named_model(replica.id, named->id);
  }

  std::optional<Refused> refusal_of(const Entry& entry) const {
    if (store.backlogged()) return slow_disk();
    if (has_model_of(entry)) return host.admit(replica.id, entry.batch);
    return Refused{.bound = "the new noise, which the nodes lack; set it again if this lasts",
                   .retry_after_ms = 50};
  }

  Vote operator()(const Append& append) const {
    Votes& votes = replica.votes;
    const auto is_thin = [](const Entry& entry) { return entry.omitted.has_value(); };
    if (std::ranges::any_of(append.entries, is_thin) && !host.takes_thin_entries(replica.id)) return {};
    if (auto denial = promise(votes.promised, votes.accepted, append.epoch)) return *denial;
    // A slow disk can't refuse what is committed, so it plays deaf and is repaired later.
    if (store.backlogged() && std::max(append.base, append.commit) > replica.end()) return {};

    // A writer knows that its entries are committed before anyone releases them. So these are stale, or the
    // discarded ones were another history's. Writers of release 0.2.0 would take a count of those for their
    // own.
    if (const Index last = append.after.index + append.entries.size();
        append.commit < last && last < replica.first())
      return {Appended{.epoch = append.epoch, .pass = append.pass, .missing = true}};

    Appended reply{append.epoch, append.pass};
    const auto admit = [&](const Entry& entry) {
      if (entry.batch.extent.rounds == 0) return true;
      reply.refused = refusal_of(entry);
      if (reply.refused) reply.refused->first_round = entry.batch.extent.first.round;
      return !reply.refused;
    };
    const auto trust = [&](uint64_t bytes) {
      return std::ranges::all_of(append.entries, std::bind_front(&Voter::has_model_of, this)) &&
             host.take_on_trust(replica.id, bytes);
    };
    // The tail may have been acknowledged, and then lost by the disks that the stream resumed from.
    bool must_rejoin = false;
    const auto may_truncate = [&] {
      must_rejoin = append.resumption > std::max(votes.resumption.value_or(0), replica.resumption_asked_for);
      if (must_rejoin) replica.resumption_asked_for = append.resumption;
      return !must_rejoin;
    };
    const Mark known[] = {{append.after.index + append.entries.size(), append.end_hash}};
    const Extended extended =
        extend(store, replica,
               {append.epoch, append.base, append.commit, append.after, append.entries, known,
                append.is_checked ? std::optional(append.end_hash) : std::nullopt},
               {std::cref(trust), std::cref(admit), std::cref(may_truncate)});
    if (must_rejoin) return {.must_rejoin = true};
    if (extended == Extended::kInvalid) return {};
    if (extended == Extended::kForked)
      return {Appended{.epoch = append.epoch, .pass = append.pass, .missing = true}};
    // If a quorum did take them, a peer has them. An answer would only make the writer send them again.
    if (extended == Extended::kDoubted) return {.needs_repair = true};
    reply.counts = votes.accepted == append.epoch;
    reply.held = reply.counts ? replica.end() : replica.commit();
    reply.held_hash = replica.mark_at(reply.held).hash;
    reply.missing = extended == Extended::kGap || !reply.counts;
    reply.lacks_bytes = !votes.placement.moving_to.empty() && replica.lacks_bytes();
    if (replica.holds(replica.early_commit)) store.commit(replica, replica.early_commit.index);
    if (!reply.missing && !reply.refused) reply.full = lack_of_room(store, host, replica.id);
    if (reply.full) reply.full->first_round = replica.checkpoint_at(replica.end()).position().round;
    const bool needs_repair = reply.missing && reply.held < append.oldest;
    // Entries that it copied from a peer may have come before their models.
    if (reply.counts && reply.held != 0 && !has_all_models(host, replica))
      return {.needs_repair = needs_repair};
    return {std::move(reply), needs_repair};
  }

  Vote operator()(const Commit& commit) const {
    if (replica.holds(commit.mark)) store.commit(replica, commit.mark.index);
    if (commit.mark.index > replica.end()) replica.early_commit = commit.mark;
    return {};
  }

  /// A position is taken only with its rounds. Or the replica might yet copy another history's, which it
  /// would hide. Its peers pass on what it leaves.
  bool must_copy_first(const Progress& progress) const {
    const Votes& votes = replica.votes;
    const Checkpoint end = replica.checkpoint_at(replica.commit());
    return votes.placement.replicas.size() > 1 && progress > votes.cursor.cursor.progress &&
           (end.closed ? progress.position.round > end.position().round : progress.position > end.position());
  }

  /// A majority had the cursor that was released, so one that goes back from there is stale or false.
  bool undoes_release(const Progress& progress) const {
    return !replica.has_outrun_cursor() &&
           (progress < replica.votes.released || progress.first_needed < replica.start().position().round);
  }

  Vote operator()(const ClaimCursor& claim) const {
    CursorCopy& copy = replica.votes.cursor;
    if (auto denial = promise(copy.promised, copy.version.epoch, claim.epoch, claim.is_opening))
      return *denial;
    if (claim.is_opening) replica.votes.claimed_under = replica.votes.resumption.value_or(0);
    if (!replica.reaches(claim.read)) return lacks_read(claim.epoch);
    const Mark read = replica.mark_covering(copy.cursor.progress.position.round);
    return {CursorClaimed{claim.epoch, copy.version, copy.cursor, read}};
  }

  Vote operator()(const SaveCursor& save) const {
    CursorCopy& copy = replica.votes.cursor;
    if (save.cursor.state.size() > kMaxCursorBytes) return {};
    if (auto denial = promise(copy.promised, copy.version.epoch, save.version.epoch)) return *denial;
    if (!replica.reaches(save.read)) return lacks_read(save.version.epoch);
    if (save.version > copy.version) {
      if (must_copy_first(save.cursor.progress)) return {.lacks_read_rounds = true};
      if (undoes_release(save.cursor.progress)) return {};
      copy = {save.version.epoch, save.version, save.cursor};
      store.save_state(replica);
      store.note_change(replica);
    }
    if (save.read.index != 0) store.trust_releases(replica, save.cursor.progress);
    return {CursorSaved{save.version}};
  }

  Vote operator()(const Release& release) const {
    if (must_copy_first(release.progress)) return {.lacks_read_rounds = true};
    // Only a saved cursor shows that these rounds were read, and whose they were. A copy brings that cursor.
    const Progress& saved = replica.votes.cursor.cursor.progress;
    if (release.progress > saved || release.progress.first_needed > saved.first_needed)
      return {.needs_repair = true};
    store.release(replica, release.progress);
    return {};
  }
};

}  // namespace

std::optional<Refused> lack_of_room(const Store& store, Host& host, StreamId stream) {
  return store.backlogged() ? slow_disk() : host.lack_of_room(stream);
}

bool has_all_models(const Host& host, const Replica& replica) {
  return host.has_model(replica.id) &&
         std::ranges::all_of(replica.named_models(),
                             [&](const std::string& id) { return host.has_named_model(replica.id, id); });
}

Vote vote(Store& store, Host& host, Replica& replica, const Request& request) {
  const Votes& votes = replica.votes;
  SG_CHECK(replica.standing == Standing::kVoter && request.placement == votes.placement.version);
  const auto [promised, accepted, cursor, commit] =
      std::tuple(votes.promised, votes.accepted, votes.cursor.version, replica.commit());
  Vote cast = std::visit(Voter{store, host, replica}, request.body);
  SG_CHECK(votes.promised >= promised && votes.cursor.version >= cursor && replica.commit() >= commit);
  SG_CHECK(votes.accepted == accepted || (votes.accepted > accepted && votes.accepted == votes.promised));
  return cast;
}

}  // namespace seamgrid::roundlog
